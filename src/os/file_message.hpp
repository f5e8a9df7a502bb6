// A message of one byte that carries open files over a local socket.
#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>

namespace gridcast::os {

template <std::size_t kFiles>
struct FileMessage {
  using Numbers = std::array<int, kFiles>;

  void pack(const Numbers& numbers) {
    cmsghdr* const header = CMSG_FIRSTHDR(&message);
    *header = {CMSG_LEN(sizeof numbers), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(header), numbers.data(), sizeof numbers);
  }
  // After recvmsg(). Files that did not come are -1.
  Numbers unpack() const {
    Numbers numbers;
    numbers.fill(-1);
    if (const cmsghdr* const header = CMSG_FIRSTHDR(&message)) {
      std::memcpy(numbers.data(), CMSG_DATA(header),
                  std::min(sizeof numbers, header->cmsg_len - CMSG_LEN(0)));
    }
    return numbers;
  }

  std::uint8_t byte = 0;
  iovec vector{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Numbers))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

}  // namespace gridcast::os

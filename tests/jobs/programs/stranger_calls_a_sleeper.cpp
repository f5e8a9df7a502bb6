// A job of one rank, on standby. A stranger calls it, and gets as far as it can without the key.
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <future>
#include <gridcast/gridcast.hpp>

namespace {

sockaddr_in own_listener() {
  for (int file = 0;; ++file) {
    sockaddr_in place{};
    socklen_t size = sizeof place;
    if (getsockname(file, reinterpret_cast<sockaddr*>(&place), &size) == 0 &&
        place.sin_family == AF_INET) {
      return place;
    }
  }
}

bool call_without_the_key(const sockaddr_in& place) {
  const int line = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(line, reinterpret_cast<const sockaddr*>(&place), sizeof place) != 0) return false;
  // Its own opening, and then a blank seal.
  std::array<char, 40 + 36> bytes{};
  if (recv(line, bytes.data(), 40, MSG_WAITALL) != 40) return false;
  send(line, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  while (recv(line, bytes.data(), bytes.size(), 0) > 0) {
  }
  return close(line) == 0;
}

}  // namespace

int main() {
  gridcast::Standby standby(
      {.settings = {{"grid", "1x1"}},
       .exchange = [](const std::string& mine) { return std::vector{mine}; }});
  const sockaddr_in place = own_listener();
  auto woken = std::async(std::launch::async, [&] { return bool(standby.join_when_woken()); });
  const bool called = call_without_the_key(place);
  standby.cancel();
  std::puts(woken.get() ? "woken" : called ? "asleep" : "the call went wrong");
}

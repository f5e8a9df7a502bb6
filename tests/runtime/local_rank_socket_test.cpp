#include "runtime/local_rank_socket.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <numeric>

namespace gridcast::runtime {
namespace {

// One thread holds both ends, so any wait would be for ever, as for a rank that is stopped.
TEST(LocalRankSocket, NeverWaitsForRoomOrForTheRestOfAMessage) {
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  std::optional<LocalRankSocket> sender(std::in_place, os::Descriptor(ends[0]),
                                        LocalRankSocket::Mode::nonblocking);
  LocalRankSocket receiver(os::Descriptor{ends[1]}, LocalRankSocket::Mode::nonblocking);
  using Message = std::vector<std::uint32_t>;
  Message longest(1 << 20);
  std::iota(longest.begin(), longest.end(), 0);
  const std::vector<Message> sent = {longest, {}, {7}, longest};
  for (const Message& message : sent) sender->send(message);
  EXPECT_FALSE(sender->flush());
  EXPECT_FALSE(receiver.receive<Message>());

  std::vector<Message> received;
  while (received.size() < sent.size() && !receiver.closed()) {
    sender->flush();
    if (auto message = receiver.receive<Message>()) received.push_back(*message);
  }
  EXPECT_TRUE(received == sent);
  sender.reset();
  EXPECT_FALSE(receiver.receive<Message>());
  EXPECT_TRUE(receiver.closed());
}

}  // namespace
}  // namespace gridcast::runtime

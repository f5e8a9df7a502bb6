#include "launch/cluster/channel.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

#include <asio/io_context.hpp>

namespace gridcast::launch {
namespace {

using asio::ip::tcp;

// Someone on the path lets two launchers prove themselves to each other, and then speaks for one.
TEST(LauncherChannel, ClosesAtAForgedLengthWithoutWaitingForItsBytes) {
  const config::Digest secret = config::random_digest();
  const config::Key key(std::as_bytes(std::span(secret)));
  asio::io_context io;
  tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  tcp::socket calling(io, tcp::v4());
  const int on_the_path = calling.native_handle();
  const auto caller = std::make_shared<LauncherChannel>(std::move(calling), key);
  const auto ignore = [](std::span<const std::byte> /*message*/) {};
  const auto nothing = [] { return std::nullopt; };
  caller->call(acceptor.local_endpoint(), ignore, nothing);
  const auto callee = std::make_shared<LauncherChannel>(acceptor.accept(), key);
  callee->accept(ignore, nothing);
  while (!caller->proven()) io.run_one();

  const std::string four_gigabytes(1000, '\xff');
  ASSERT_EQ(write(on_the_path, four_gigabytes.data(), four_gigabytes.size()), 1000);
  while (callee->open() && io.run_one_for(std::chrono::seconds(10)) > 0) {
  }
  EXPECT_FALSE(callee->open());
}

TEST(LauncherChannel, HoldsUnderFourKibibytesForAStranger) {
  constexpr std::size_t kStrangers = 32;
  const config::Digest secret = config::random_digest();
  const config::Key key(std::as_bytes(std::span(secret)));
  asio::io_context io;
  tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  std::vector<tcp::socket> strangers;
  strangers.reserve(kStrangers);
  const std::size_t before = mallinfo2().uordblks;
  while (strangers.size() < kStrangers) {
    strangers.emplace_back(io).connect(acceptor.local_endpoint());
    std::make_shared<LauncherChannel>(acceptor.accept(), key)
        ->accept([](auto /*message*/) {}, [] { return std::nullopt; });
  }
  io.poll();
  EXPECT_LT(mallinfo2().uordblks, before + kStrangers * 4096);
}

}  // namespace
}  // namespace gridcast::launch

#include "runtime/shared_heap.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <random>
#include <thread>

#include "os/bell.hpp"
#include "runtime/message_queue.hpp"

namespace gridcast::runtime {
namespace {

using Bytes = std::vector<std::byte>;

HeapView view_of(const SharedHeap& heap) {
  return HeapView(os::Descriptor(::dup(heap.file().get())));
}

std::size_t bytes_in_use(const SharedHeap& heap) {
  struct stat status {};
  ::fstat(heap.file().get(), &status);
  return status.st_blocks * 512;
}

TEST(SharedHeap, BlocksNeverOverlapAndAllRoomComesBack) {
  const auto heap = std::make_shared<SharedHeap>();
  HeapView view = view_of(*heap);
  std::mt19937 random(1);
  std::vector<std::shared_ptr<SharedBlock>> blocks(64);
  for (int round = 0; round < 2000; ++round) {
    const std::size_t place = random() % blocks.size();
    const auto mark = static_cast<std::byte>(place);
    if (const auto& old = blocks[place]) {
      const std::span seen(view.at(old->offset), old->bytes.size());
      ASSERT_EQ(std::ranges::count(seen, mark), std::ssize(seen));
    }
    blocks[place] = heap->allocate(random() % (2U << random() % 19));
    std::ranges::fill(blocks[place]->bytes, mark);
    ASSERT_EQ(heap->offset_of(blocks[place]->bytes.data()), blocks[place]->offset);
  }
  blocks.clear();
  EXPECT_EQ(heap->allocate(1 << 20)->offset, 0);
  EXPECT_EQ(heap->allocate(2 << 20)->offset, 1 << 20);
}

TEST(SharedHeap, ALongBlocksPagesAreReleased) {
  const auto heap = std::make_shared<SharedHeap>();
  std::shared_ptr<SharedBlock> block = heap->allocate(20 << 20);
  std::ranges::fill(block->bytes, std::byte{1});
  EXPECT_GE(bytes_in_use(*heap), 20 << 20);
  block.reset();
  EXPECT_LT(bytes_in_use(*heap), 4 << 20);
}

TEST(SharedHeap, GrowsBeyondTheLimitOnFiles) {
  rlimit before{};
  ::getrlimit(RLIMIT_FSIZE, &before);
  const rlimit least{64 << 20, before.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &least), 0);
  const auto heap = std::make_shared<SharedHeap>();
  ::setrlimit(RLIMIT_FSIZE, &before);
  HeapView view = view_of(*heap);
  std::vector<std::shared_ptr<SharedBlock>> blocks;
  for (const int megabytes : {30, 31, 32, 200}) {
    const auto& block = blocks.emplace_back(heap->allocate(megabytes << 20));
    block->bytes.back() = std::byte(megabytes);
    EXPECT_EQ(view.at(block->offset)[block->bytes.size() - 1], std::byte(megabytes));
  }
}

// One thread holds both ends, so any wait would be for ever, as for a rank that is stopped.
TEST(MessageQueue, NeverWaitsForRoom) {
  const auto heap = std::make_shared<SharedHeap>();
  HeapView view = view_of(*heap);
  QueueWriter writer(*heap);
  QueueReader reader(view, writer.start());
  const Bytes longest(4 << 20, std::byte{9});
  std::vector<Bytes> sent = {longest, {}, {std::byte{7}}, longest};
  for (std::size_t size = 0; size < 9000; size += 7) sent.emplace_back(size, std::byte(size));
  EXPECT_FALSE(reader.has_news());
  for (const Bytes& message : sent) writer.push(message);
  EXPECT_TRUE(reader.has_news());
  std::vector<Bytes> received;
  while (const auto message = reader.pop()) received.emplace_back(message->begin(), message->end());
  EXPECT_TRUE(received == sent);
}

TEST(MessageQueue, UsesItsMemoryAgainOnceThatIsRead) {
  const auto heap = std::make_shared<SharedHeap>();
  QueueWriter writer(*heap);
  QueueReader reader(*heap, writer.start());
  for (int round = 0; round < 100'000; ++round) {
    const Bytes message(round % 300, std::byte(round));
    writer.push(message);
    ASSERT_TRUE(std::ranges::equal(reader.pop().value(), message));
    ASSERT_FALSE(reader.pop());
  }
  EXPECT_LT(bytes_in_use(*heap), 4 << 20);
}

// A lost wake-up would hang it.
TEST(Bell, WakesEverySleeperForEveryTurn) {
  constexpr int kThreads = 3;
  constexpr int kTurns = 6000;
  os::Bell bell;
  std::atomic<int> turn = 0;
  const auto play = [&](int first) {
    for (int own = first; own < kTurns; own += kThreads) {
      while (turn != own) {
        const std::uint32_t ticket = bell.arm();
        if (turn != own) bell.sleep(ticket, kNever);
      }
      ++turn;
      bell.ring();
    }
  };
  {
    const std::array<std::jthread, kThreads> threads = {
        std::jthread(play, 0), std::jthread(play, 1), std::jthread(play, 2)};
  }
  EXPECT_EQ(turn, kTurns);
}

}  // namespace
}  // namespace gridcast::runtime

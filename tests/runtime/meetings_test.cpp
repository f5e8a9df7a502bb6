#include "runtime/meetings.hpp"

#include <gtest/gtest.h>

#include <barrier>
#include <numeric>
#include <random>
#include <thread>

#include "engine/local_view.hpp"

namespace gridcast::runtime {
namespace {

constexpr int kRanks = 3;

std::shared_ptr<MeetingRoom> open_room() {
  const auto block = std::make_shared<SharedHeap>()->allocate(MeetingRoom::bytes_for(kRanks));
  std::shared_ptr<MeetingRoom> room(block, new (block->bytes.data()) MeetingRoom{});
  return room;
}

// Nothing if the meeting did not hold.
std::optional<std::uint64_t> sum(Meetings& meetings, Rank rank, Sequence number,
                                 int incarnation = 0) {
  const engine::CollectiveArgs call{.sequence = number,
                                    .collective = Collective::allreduce,
                                    .type = Type::u64,
                                    .element = 8,
                                    .count = 1};
  std::array<std::uint64_t, 1> value = {number << rank};
  const std::span bytes = std::as_writable_bytes(std::span(value));
  const bool held = meetings.meet({call, bytes, bytes, incarnation, rank, kRanks, number});
  return held ? std::optional(value[0]) : std::nullopt;
}

TEST(Meetings, ARankThatComesAfterTheOthersHaveGivenUpIsRefused) {
  const auto room = open_room();
  for (Rank rank = 0; rank < kRanks; ++rank) {
    Meetings meetings(room);
    EXPECT_FALSE(sum(meetings, rank, 5));
    EXPECT_FALSE(meetings.has_news());
  }
}

// The others' marks stand for ranks that were stopped just after they had arrived.
TEST(Meetings, HoldsOnceAllHaveArrivedButNotInAnotherIncarnation) {
  const auto room = open_room();
  Meetings meetings(room);
  ASSERT_FALSE(sum(meetings, 0, 0));
  const MeetingRoom::Side side(*room, 0, kRanks);
  const auto arrive = [&](Sequence number) {
    for (Rank rank = 1; rank < kRanks; ++rank) {
      MeetingRoom::Place& place = side.input(rank);
      place.fingerprint = side.input(0).fingerprint;
      place.bytes()[0] = std::byte{10};
      place.mark = 2 * (number + 1);
    }
  };
  arrive(1);
  EXPECT_FALSE(sum(meetings, 0, 1, /*incarnation=*/1));
  EXPECT_EQ(sum(meetings, 0, 1), 21);
  EXPECT_EQ(meetings.take_news().at(0).next, 2);
}

// Rank 1 was stopped before it could show its slice. Rank 2's is of zeros, to tell that it was
// used.
TEST(Meetings, ARankTakesTheSlicesThatAreShownAndWorksOutTheRest) {
  constexpr std::size_t kCount = 2001;
  const auto room = open_room();
  const MeetingRoom::Side side(*room, 0, kRanks);
  const engine::CollectiveArgs call{
      .collective = Collective::allreduce, .type = Type::u64, .element = 8, .count = kCount};
  std::vector<std::uint64_t> values(kCount);
  std::iota(values.begin(), values.end(), 1);
  const std::span bytes = std::as_writable_bytes(std::span(values));
  for (Rank rank = 1; rank < kRanks; ++rank) {
    side.input(rank).fingerprint = engine::fingerprint(call);
    fabric::copy_bytes(bytes, side.input(rank).bytes());
    side.input(rank).mark = 2;
  }
  side.slice(2).mark = 2;
  ASSERT_TRUE(Meetings(room).meet({call, bytes, bytes, 0, 0, kRanks}));
  const std::size_t shown_from = 2 * MeetingRoom::Side::slice_of(bytes.size(), kRanks) / 8;
  for (std::size_t i = 0; i < kCount; ++i) ASSERT_EQ(values[i], i < shown_from ? 3 * (i + 1) : 0);
}

void expect_all_or_none(bool ranks_share_cores) {
  constexpr Sequence kCalls = 4000;
  const auto room = open_room();
  room->ranks_share_cores = ranks_share_cores;
  std::array<std::vector<std::optional<std::uint64_t>>, kRanks> results;
  std::array<std::atomic<Sequence>, kRanks> reached{};
  const auto play = [&](Rank rank) {
    Meetings meetings(room);
    std::mt19937 random(rank);
    for (Sequence number = 0; number < kCalls; ++number) {
      results[rank].push_back(random() % 50 == 0 ? std::nullopt : sum(meetings, rank, number));
      reached[rank] = number + 1;
      // The node mostly waits for all, but a deadline may let a rank go on alone.
      if (results[rank].back() || random() % 4 == 0) continue;
      for (const auto& other : reached) {
        while (other <= number) std::this_thread::yield();
      }
    }
  };
  {
    const std::array<std::jthread, kRanks> ranks = {std::jthread(play, 0), std::jthread(play, 1),
                                                    std::jthread(play, 2)};
  }
  EXPECT_TRUE(results[0] == results[1] && results[1] == results[2]);
  for (Sequence number = 0; number < kCalls; ++number)
    ASSERT_EQ(results[0][number].value_or(7 * number), 7 * number);
}

TEST(Meetings, HoldForAllRanksOrForNone) { expect_all_or_none(false); }
TEST(Meetings, OfRanksThatSleepHoldForAllOrForNone) { expect_all_or_none(true); }

// Now and then a rank is missing, or its wait is cut short by the others' use of its core.
TEST(Meetings, ALongAllToAllGoesInPiecesForAllRanksOrForNone) {
  constexpr Sequence kCalls = 60;
  constexpr std::size_t kCount = 20'001;
  const auto room = open_room();
  std::array<std::vector<bool>, kRanks> held;
  std::barrier node(kRanks);
  const auto play = [&](Rank rank) {
    Meetings meetings(room);
    std::vector<std::uint64_t> input(kRanks * kCount);
    std::vector<std::uint64_t> output(input.size());
    for (Sequence number = 0; number < kCalls; ++number) {
      const engine::CollectiveArgs call{
          .sequence = number, .collective = Collective::alltoall, .element = 8, .count = kCount};
      const auto first_of = [&](std::size_t sender) { return (number * kRanks + sender) << 32U; };
      std::iota(input.begin(), input.end(), first_of(rank));
      node.arrive_and_wait();
      held[rank].push_back((number % 7 != 6 || rank != 1) &&
                           meetings.meet({call, std::as_bytes(std::span(input)),
                                          std::as_writable_bytes(std::span(output)), 0, rank,
                                          kRanks, number, client::Pieces::only}));
      std::size_t wrong = 0;
      for (std::size_t at = 0; held[rank].back() && at < output.size(); ++at)
        wrong += output[at] != first_of(at / kCount) + rank * kCount + at % kCount ? 1 : 0;
      EXPECT_EQ(wrong, 0);
    }
  };
  {
    const std::array<std::jthread, kRanks> ranks = {std::jthread(play, 0), std::jthread(play, 1),
                                                    std::jthread(play, 2)};
  }
  EXPECT_TRUE(held[0] == held[1] && held[1] == held[2]);
}

}  // namespace
}  // namespace gridcast::runtime

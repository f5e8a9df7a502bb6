#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "observe/event_ring.hpp"
#include "observe/story.hpp"
#include "observe/trace.hpp"

namespace gridcast::observe {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

constexpr Time kBegan{1000s};
constexpr std::size_t kLength = 8;

EventRing ring_of(std::size_t node, Duration clock_ahead = {}) {
  EventRing ring({.shape = {2, 2},
                  .node = node_id(node),
                  .calendar_offset = -clock_ahead,
                  .began = kBegan + clock_ahead},
                 kLength);
  ring.opened({.path = "world"});
  return ring;
}

void make_call(EventRing& ring, const engine::Finished& outcome, Time at) {
  ring.issued(0, {.sequence = outcome.sequence, .collective = Collective::allreduce}, at);
  ring.observe({EventKind::started}, at);
  ring.transmitted(Direction::east, at, at + 1ms, 8);
  ring.finished(0, outcome, at + 1ms);
}

TEST(EventRing, StaysBoundedAndKeepsAFaultThroughAFloodOfOtherCalls) {
  EventRing ring = ring_of(0);
  ring.observe({EventKind::link_down, Epoch{1}, 1}, kBegan + 1s);
  make_call(ring, {.error = Error::membership_changed, .left = engine::RankList({1})}, kBegan + 2s);
  for (Sequence sequence = 1; sequence < 100'000; ++sequence) {
    const Error error = sequence % 2 == 0 ? Error::none : Error::evicted;
    make_call(ring, {.sequence = sequence, .error = error}, kBegan + 2s + sequence * 5ms);
  }
  const Recording recording = ring.recording(kBegan + 1h);
  EXPECT_LT(base::encode(recording).size(), 2000);
  EXPECT_THAT(tell_story({&recording, 1}),
              ElementsAre(EndsWith("+1.000 s  lost the link to node 1 at (0,1) [node 0]"),
                          HasSubstr("collective 0 (allreduce) of world failed with "
                                    "membership_changed; rank 1 on node 1 at (0,1) left")));
}

TEST(EventRing, NeedsNoMoreRoomForALaterRecordingThanItsFirstTook) {
  EventRing ring = ring_of(0);
  Recording recording = ring.recording(kBegan);
  const auto room = [&] {
    return std::tuple(recording.moments.data(), recording.calls.data(), recording.bursts.data());
  };
  const auto first = room();
  for (Sequence sequence = 0; sequence < 400; ++sequence) {
    const Time at = kBegan + sequence * 5ms;
    ring.observe({EventKind::installed}, at);
    const Error error = sequence % 2 == 0 ? Error::none : Error::membership_changed;
    make_call(ring, {.sequence = sequence, .error = error}, at + 1ms);
    recording = ring.recording(at + 3ms, std::move(recording));
    ASSERT_EQ(room(), first);
  }
  EXPECT_EQ(base::encode(recording), base::encode(ring.recording(recording.taken)));
  EXPECT_TRUE(std::ranges::is_sorted(recording.moments, {}, &TimedEvent::at));
  EXPECT_TRUE(std::ranges::is_sorted(recording.calls, {}, &RecordedCall::called));
}

TEST(Story, TellsOnceWhatSeveralMachinesSawAndAgainWhenItHappensAgain) {
  std::vector<Recording> recordings;
  for (const std::size_t node : {0, 3}) {
    const Duration ahead = node * 1h;
    EventRing ring = ring_of(node, ahead);
    ring.observe({EventKind::link_down, Epoch{1}, 1}, kBegan + ahead + 1s + node * 1ms);
    if (node == 3) ring.observe({EventKind::link_down, Epoch{2}, 1}, kBegan + ahead + 9s);
    ring.observe({EventKind::leaving}, kBegan + ahead + 10s);
    ring.observe({EventKind::link_down, Epoch{2}, 2}, kBegan + ahead + 11s);
    recordings.push_back(ring.recording(kBegan + ahead + 11s));
  }
  EXPECT_THAT(tell_story(recordings),
              ElementsAre(EndsWith("[nodes 0, 3, within 3 ms]"), EndsWith("(0,1) [node 3]")));
}

TEST(Story, SaysWhatWasWrongWithALink) {
  EventRing ring = ring_of(0);
  const auto detail = [](LinkHealth health) { return static_cast<std::uint32_t>(health); };
  ring.observe({EventKind::link_down, Epoch{1}, 1, 0, detail(LinkHealth::silent)}, kBegan + 1s);
  ring.observe({EventKind::link_distrusted, Epoch{2}, 2, 0, detail(LinkHealth::slow)}, kBegan + 2s);
  EXPECT_THAT(tell_story(std::array{ring.recording(kBegan + 3s)}),
              ElementsAre(HasSubstr("lost the link to node 1 at (0,1), which fell silent"),
                          HasSubstr("found the link to node 2 at (1,0) slow")));
}

TEST(Recording, KeepsAFewIncarnationsAndSetsADamagedFileAside) {
  const std::filesystem::path folder = testing::TempDir() + "flights-" + std::to_string(getpid());
  Recording recording = ring_of(2).recording(kBegan);
  for (int incarnation = 0; incarnation < 9; ++incarnation) {
    recording.began += 1s;
    save(recording, folder / "node-2");
  }
  const std::filesystem::path file = *std::filesystem::directory_iterator(folder / "node-2");
  std::filesystem::resize_file(file, std::filesystem::file_size(file) - 1);
  const Recordings found = load_recordings({&folder, 1});
  EXPECT_EQ(found.readable.size(), 3);
  EXPECT_THAT(found.unreadable, ElementsAre(file));
  std::filesystem::remove_all(folder);
}

TEST(Recording, DropsEarlierIncarnationsOnceItsOwnIncidentsComeRound) {
  const std::filesystem::path folder = testing::TempDir() + "aged-" + std::to_string(getpid());
  EventRing ring = ring_of(2);
  Recording earlier = ring.recording(kBegan);
  earlier.began -= 1s;
  save(earlier, folder);
  for (int map = 0; map < 2000; ++map) ring.observe({.kind = EventKind::installed}, kBegan);
  save(ring.recording(kBegan), folder);
  const Recordings found = load_recordings({&folder, 1});
  ASSERT_EQ(found.readable.size(), 1);
  EXPECT_EQ(found.readable[0].began, kBegan);
  std::filesystem::remove_all(folder);
}

TEST(Story, NamesASpareByTheRankThatItTookOver) {
  EventRing ring({.shape = {2, 2}, .node = node_id(0), .spares = {node_id(0)}}, kLength);
  ring.observe({EventKind::took_ranks, Epoch{2}, 3}, kBegan);
  make_call(ring, {.error = Error::mismatch}, kBegan + 1s);
  const Recording recording = ring.recording(kBegan + 2s);
  EXPECT_THAT(tell_story({&recording, 1}),
              ElementsAre(EndsWith("took over rank 2 [node 0]"), EndsWith("[rank 2]")));
}

TEST(Trace, PutsCallsThatOverlapOnTracksOfTheirOwn) {
  EventRing ring = ring_of(0);
  ring.issued(0, {.sequence = 0}, kBegan);
  ring.issued(0, {.sequence = 1}, kBegan + 1ms);
  ring.finished(0, {.sequence = 0}, kBegan + 2ms);
  const Recording recording = ring.recording(kBegan + 3ms);
  std::stringstream text;
  write_trace({&recording, 1}, text);
  const nlohmann::json trace = nlohmann::json::parse(text);
  std::set<int> tracks;
  for (const nlohmann::json& event : trace["traceEvents"]) {
    if (event["ph"] != "X") continue;
    tracks.insert(event["tid"].get<int>());
    EXPECT_EQ(event["dur"], 2000);
  }
  EXPECT_EQ(tracks.size(), 2);
}

}  // namespace
}  // namespace gridcast::observe

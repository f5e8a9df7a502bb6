#include "runtime/meetings.hpp"

#include <algorithm>

#include "engine/local_view.hpp"
#include "os/library_thread.hpp"

namespace gridcast::runtime {
namespace {

using Place = MeetingRoom::Place;

// A mark only grows. The next one up says `refused`, and so does any later call's.
std::uint64_t arrived_at(Sequence call) { return 2 * (call + 1); }

void decide(Place& place, std::uint64_t arrived, std::uint64_t mark) {
  std::uint64_t before = place.mark.load(std::memory_order_relaxed);
  while (before < arrived && !place.mark.compare_exchange_weak(before, mark)) {
  }
}

// Some rank may never come, as one that makes requests does not, and each try then costs it a wait.
// All ranks count the same failures, and so choose the same calls.
bool is_worth_trying(int failures, Sequence call) {
  constexpr int kFewFailures = 8;
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  return failures < kFewFailures || call * kGoldenRatio >> 60U == 0;
}

void work_out(const client::Meeting& meeting, std::span<const Place> places) {
  const engine::CollectiveArgs& call = meeting.call;
  const auto input_of = [&](const Place& place) {
    return std::span(place.input).first(meeting.output.size());
  };
  if (meeting.output.empty()) return;
  const bool is_broadcast = call.collective == Collective::broadcast;
  fabric::copy_bytes(input_of(places[is_broadcast ? call.root : 0]), meeting.output.data());
  if (is_broadcast) return;
  const os::StandardArithmetic arithmetic;
  for (const Place& place : places.subspan(1))
    engine::combine_built_in(call.type, call.op, meeting.output, meeting.output.data(),
                             place.input.data());
}

}  // namespace

// A new incarnation may use old numbers again, so it has a table of its own.
std::optional<std::size_t> Meetings::table_for(const client::Meeting& meeting) {
  const std::uint64_t user = (static_cast<std::uint64_t>(meeting.call.communicator) << 8U ^
                              static_cast<std::uint64_t>(meeting.incarnation) << 1U) |
                             1U;
  for (std::size_t table = 0; table < MeetingRoom::kTables; ++table) {
    std::uint64_t found = room_->users[table];
    if (found == 0 && room_->users[table].compare_exchange_strong(found, user)) found = user;
    if (found == user) return table;
  }
  return std::nullopt;
}

bool Meetings::all_arrive(std::span<Place> places, std::uint64_t arrived) {
  // All marks are read in each round, so that their lines travel at once.
  spinner_.spin(kNever, [&] {
    bool all = true;
    for (const Place& place : places) {
      const std::uint64_t mark = place.mark.load(std::memory_order_relaxed);
      if (mark > arrived) return true;
      all = all && mark == arrived;
    }
    return all;
  });
  return std::ranges::all_of(places, [&](Place& place) {
    decide(place, arrived, arrived + 1);
    return place.mark.load(std::memory_order_acquire) == arrived;
  });
}

bool Meetings::meet(const client::Meeting& meeting) noexcept {
  const engine::CollectiveArgs& call = meeting.call;
  const std::optional<std::size_t> number = table_for(meeting);
  if (!number || !room_->is_open) return false;
  Table& table = tables_[*number];
  const std::span<Place> places = room_->side(*number, table.second_side, meeting.ranks);
  const std::uint64_t arrived = arrived_at(call.sequence);
  Place& own = places[meeting.rank];
  if (!is_worth_trying(table.failures, call.sequence)) {
    decide(own, arrived, arrived + 1);
    return false;
  }
  const std::uint64_t fingerprint = engine::fingerprint(call);
  own.fingerprint = fingerprint;
  fabric::copy_bytes(meeting.input, own.input.data());
  decide(own, arrived, arrived);
  if (!all_arrive(places, arrived)) {
    table.failures += table.failures < INT_MAX ? 1 : 0;
    return false;
  }
  table.failures = 0;
  table.second_side = !table.second_side;
  if (std::ranges::count(places, fingerprint, &Place::fingerprint) != std::ssize(places))
    return false;
  work_out(meeting, places);
  table.news = {call.communicator, call.sequence + 1};
  ++untold_;
  return true;
}

std::vector<engine::Met> Meetings::take_news() {
  std::vector<engine::Met> news;
  for (Table& table : tables_) {
    if (table.news) news.push_back(*std::exchange(table.news, std::nullopt));
  }
  untold_ = 0;
  return news;
}

}  // namespace gridcast::runtime

#include "runtime/meetings.hpp"

#include <algorithm>

#include "base/working_set.hpp"
#include "engine/local_view.hpp"
#include "os/library_thread.hpp"
#include "os/touched_buffers.hpp"

namespace gridcast::runtime {
namespace {

using Place = MeetingRoom::Place;
using Side = MeetingRoom::Side;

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

// All marks are read each time, so that their lines travel at once.
bool is_decided(const Side& side, std::uint64_t arrived) {
  bool all = true;
  for (std::size_t rank = 0; rank < side.ranks(); ++rank) {
    const std::uint64_t mark = side.input(rank).mark.load(std::memory_order_relaxed);
    if (mark > arrived) return true;
    all = all && mark == arrived;
  }
  return all;
}

// One system call wakes them all, where the node would need one for each rank.
void sleep_until_decided(const Side& side, std::uint64_t arrived, os::Bell& bell) {
  constexpr Duration kPatience = std::chrono::milliseconds(1);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (is_decided(side, arrived)) return bell.ring();
  for (const Time latest = os::clock_now() + kPatience; os::clock_now() < latest;) {
    const std::uint32_t ticket = bell.arm();
    if (is_decided(side, arrived)) return;
    bell.sleep(ticket, latest);
    if (is_decided(side, arrived)) return;
  }
}

// It refuses those that have not.
bool have_all_arrived(const Side& side, std::uint64_t arrived) {
  for (std::size_t rank = 0; rank < side.ranks(); ++rank) {
    decide(side.input(rank), arrived, arrived + 1);
    if (side.input(rank).mark.load(std::memory_order_acquire) != arrived) return false;
  }
  return true;
}

void combine(const Side& side, const engine::CollectiveArgs& call, std::size_t offset,
             std::span<std::byte> result) {
  for (std::size_t rank = 0; rank < side.ranks(); ++rank)
    base::prefetch_start(side.input(rank).bytes() + offset, result.size());
  fabric::copy_bytes({side.input(0).bytes() + offset, result.size()}, result.data());
  for (std::size_t rank = 1; rank < side.ranks(); ++rank)
    engine::combine_built_in(call.type, call.op, result, result.data(),
                             side.input(rank).bytes() + offset);
}

void combine_by_slices(const client::Meeting& meeting, const Side& side, os::Spinner& spinner) {
  const std::uint64_t arrived = arrived_at(meeting.call.sequence);
  const std::size_t whole = meeting.input.size();
  const std::size_t step = Side::slice_of(whole, side.ranks());
  const std::size_t slices = (whole + step - 1) / step;
  const auto size_of = [&](std::size_t slice) { return std::min(step, whole - slice * step); };
  const auto is_shown = [&](std::size_t slice) {
    return side.slice(slice).mark.load(std::memory_order_acquire) == arrived;
  };
  if (const auto own = static_cast<std::size_t>(meeting.rank); own < slices) {
    combine(side, meeting.call, own * step, {side.slice(own).bytes(), size_of(own)});
    side.slice(own).mark.store(arrived, std::memory_order_release);
  }
  if (meeting.output.empty()) return;
  spinner.spin(kNever, [&] {
    bool all = true;
    for (std::size_t slice = 0; slice < slices; ++slice) all = is_shown(slice) && all;
    return all;
  });
  for (std::size_t slice = 0; slice < slices; ++slice)
    base::prefetch_start(side.slice(slice).bytes(), step);
  for (std::size_t slice = 0; slice < slices; ++slice) {
    const std::span<std::byte> part = meeting.output.subspan(slice * step, size_of(slice));
    if (is_shown(slice)) {
      fabric::copy_bytes({side.slice(slice).bytes(), part.size()}, part.data());
    } else {
      combine(side, meeting.call, slice * step, part);
    }
  }
}

void work_out(const client::Meeting& meeting, const Side& side, os::Spinner* spinner) {
  constexpr std::size_t kMostToReadAlone = 8 << 10;  // About the cost of a second wait.
  const engine::CollectiveArgs& call = meeting.call;
  if (call.count == 0) return;
  if (call.collective == Collective::broadcast) {
    fabric::copy_bytes({side.input(call.root).bytes(), meeting.output.size()},
                       meeting.output.data());
    return;
  }
  const os::StandardArithmetic arithmetic;
  if (spinner != nullptr && meeting.input.size() * (side.ranks() - 2) > kMostToReadAlone)
    return combine_by_slices(meeting, side, *spinner);
  combine(side, call, 0, meeting.output);
}

}  // namespace

std::size_t MeetingRoom::bytes_for(engine::Slot ranks) {
  return sizeof(MeetingRoom) + kTables * 2 * Side::bytes_for(ranks);
}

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

bool Meetings::meet(const client::Meeting& meeting) noexcept {
  const engine::CollectiveArgs& call = meeting.call;
  constexpr std::size_t kMostOnSharedCores = 64 << 10;  // Of all ranks, since each reads all.
  const std::size_t bytes = call.count * call.element;
  const bool sleeps = room_->ranks_share_cores;
  if (bytes > Side::longest_input(meeting.ranks) ||
      (sleeps && bytes * meeting.ranks > kMostOnSharedCores))
    return false;
  const std::optional<std::size_t> number = table_for(meeting);
  if (!number || !room_->is_open) return false;
  Table& table = tables_[*number];
  const Side side(*room_, 2 * *number + (table.second_side ? 1 : 0), meeting.ranks);
  const std::uint64_t arrived = arrived_at(call.sequence);
  Place& own = side.input(meeting.rank);
  if (!is_worth_trying(table.failures, call.sequence)) {
    decide(own, arrived, arrived + 1);
    return false;
  }
  const std::uint64_t fingerprint = engine::fingerprint(call);
  own.fingerprint = fingerprint;
  const os::TouchedBuffers touched(meeting.input, meeting.output);
  fabric::copy_bytes(meeting.input, own.bytes());
  decide(own, arrived, arrived);
  if (sleeps) {
    sleep_until_decided(side, arrived, room_->bells[*number]);
  } else {
    spinner_.spin(kNever, [&] { return is_decided(side, arrived); });
  }
  if (!have_all_arrived(side, arrived)) {
    if (sleeps) room_->bells[*number].ring();
    table.failures += table.failures < INT_MAX ? 1 : 0;
    return false;
  }
  table.failures = 0;
  table.second_side = !table.second_side;
  for (std::size_t rank = 0; rank < side.ranks(); ++rank) {
    if (side.input(rank).fingerprint != fingerprint) return false;
  }
  work_out(meeting, side, sleeps ? nullptr : &spinner_);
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

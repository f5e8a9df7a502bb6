#include "runtime/meetings.hpp"

#include <algorithm>
#include <numeric>

#include "base/working_set.hpp"
#include "engine/local_view.hpp"
#include "engine/roles.hpp"
#include "os/library_thread.hpp"
#include "os/touched_buffers.hpp"
#include "runtime/meeting_messages.hpp"

namespace gridcast::runtime {
namespace {

using Place = MeetingRoom::Place;
using Side = MeetingRoom::Side;

// A mark only grows. The next one up says `refused`, and so does any later call's.
std::uint64_t arrived_at(std::uint64_t turn) { return 2 * (turn + 1); }

void decide(Place& place, std::uint64_t arrived, std::uint64_t mark) {
  std::uint64_t before = place.mark.load(std::memory_order_relaxed);
  while (before < arrived && !place.mark.compare_exchange_weak(before, mark)) {
  }
}

// Some rank may never come, as one that makes requests does not, and each try then costs it a wait.
// All ranks choose the same calls for that.
bool is_worth_trying(int failures, std::uint64_t turn) {
  constexpr int kFewFailures = 8;
  constexpr std::uint64_t kOneIn = 16;
  return failures < kFewFailures || base::checksum_of_numbers(turn) % kOneIn == 0;
}

// All marks are read each time, so that their lines travel at once.
bool is_decided(const Side& side, Side::Marks marks, std::uint64_t arrived) {
  bool all = true;
  for (std::size_t rank = 0; rank < side.ranks(); ++rank) {
    const std::uint64_t mark = (side.*marks)(rank).mark.load(std::memory_order_relaxed);
    if (mark > arrived) return true;
    all = all && mark == arrived;
  }
  return all;
}

// One system call wakes them all, where the node would need one for each rank.
bool sleep_until_decided(const Side& side, Side::Marks marks, std::uint64_t arrived,
                         os::Bell& bell) {
  constexpr Duration kPatience = std::chrono::milliseconds(1);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (is_decided(side, marks, arrived)) return bell.ring(), true;
  for (const Time latest = os::clock_now() + kPatience; os::clock_now() < latest;) {
    const std::uint32_t ticket = bell.arm();
    if (is_decided(side, marks, arrived)) return true;
    bell.sleep(ticket, latest);
    if (is_decided(side, marks, arrived)) return true;
  }
  return false;
}

// It refuses those that have not.
bool have_all_arrived(const Side& side, Side::Marks marks, std::uint64_t arrived) {
  for (std::size_t rank = 0; rank < side.ranks(); ++rank) {
    decide((side.*marks)(rank), arrived, arrived + 1);
    if ((side.*marks)(rank).mark.load(std::memory_order_acquire) != arrived) return false;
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
  const std::uint64_t arrived = arrived_at(meeting.turn);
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

// Where a rank's block begins in the whole vector, in bytes.
std::size_t start_of_block(const engine::CollectiveArgs& call, std::size_t rank) {
  if (call.counts.empty()) return rank * call.count * call.element;
  const auto before = std::span(call.counts).first(rank);
  return std::reduce(before.begin(), before.end()) * call.element;
}

// Of any rank, but for those whose ranks list their own messages.
std::size_t longest_input_of(const engine::CollectiveArgs& call, std::size_t ranks) {
  const bool gives_all_blocks = call.collective == Collective::alltoall ||
                                call.collective == Collective::scatter ||
                                call.collective == Collective::reduce_scatter;
  if (gives_all_blocks) return start_of_block(call, ranks);
  return (call.counts.empty() ? call.count : std::ranges::max(call.counts)) * call.element;
}

void collect_blocks(const client::Meeting& meeting, const Side& side) {
  const engine::CollectiveArgs& call = meeting.call;
  const std::size_t from =
      call.collective == Collective::alltoall ? start_of_block(call, meeting.rank) : 0;
  std::byte* to = meeting.output.data();
  for (std::size_t rank = 0; rank < side.ranks(); ++rank) {
    const std::size_t size = (call.counts.empty() ? call.count : call.counts[rank]) * call.element;
    fabric::copy_bytes({side.input(rank).bytes() + from, size}, to);
    to += size;
  }
}

// The bytes of each block in one piece, or 0 if the call should not go in pieces. The session's
// lock is held throughout, which other threads and exit() wait for.
std::size_t width_of_pieces(const client::Meeting& meeting, std::size_t longest_input) {
  constexpr std::size_t kMostInPieces = 4 << 20;
  constexpr std::size_t kNarrowest = 4 << 10;
  const std::size_t block = start_of_block(meeting.call, 1);
  const std::size_t width = Side::longest_input(meeting.ranks) / (longest_input / block);
  return block * meeting.ranks > kMostInPieces || width < kNarrowest ? 0 : width / kApart * kApart;
}

// A rank's own block need not pass through shared memory.
void show_piece(const client::Meeting& meeting, std::size_t from, std::size_t width, Place& own) {
  const std::size_t block = start_of_block(meeting.call, 1);
  const std::size_t blocks = meeting.input.size() / block;
  for (std::size_t at = 0; at < blocks; ++at) {
    if (blocks > 1 && std::cmp_equal(at, meeting.rank)) continue;
    fabric::copy_bytes(meeting.input.subspan(at * block + from, std::min(width, block - from)),
                       own.bytes() + at * width);
  }
}

void take_piece(const client::Meeting& meeting, std::size_t from, std::size_t width,
                const Side& side) {
  const engine::CollectiveArgs& call = meeting.call;
  const std::size_t block = start_of_block(call, 1);
  const bool has_one_sender = call.collective == Collective::scatter;
  const std::size_t own =
      has_one_sender || call.collective == Collective::alltoall ? meeting.rank : 0;
  for (std::size_t at = 0; at < meeting.output.size() / block; ++at) {
    const std::size_t sender = has_one_sender ? call.root : at;
    const std::byte* const piece = std::cmp_equal(sender, meeting.rank)
                                       ? &meeting.input[own * block + from]
                                       : side.input(sender).bytes() + own * width;
    fabric::copy_bytes({piece, std::min(width, block - from)}, &meeting.output[at * block + from]);
  }
}

void work_out(const client::Meeting& meeting, const Side& side, os::Spinner* spinner) {
  using enum Collective;
  constexpr std::size_t kMostToReadAlone = 8 << 10;  // About the cost of a second wait.
  const engine::CollectiveArgs& call = meeting.call;
  if (meeting.output.empty() && call.collective != reduce) return;
  if (engine::has_messages(call.collective)) return take_messages(meeting, side);
  const std::size_t own =
      engine::has_blocks(call.collective) ? start_of_block(call, meeting.rank) : 0;
  if (call.collective == broadcast || call.collective == scatter) {
    fabric::copy_bytes({side.input(call.root).bytes() + own, meeting.output.size()},
                       meeting.output.data());
    return;
  }
  if (!engine::reduces(call.collective)) return collect_blocks(meeting, side);
  const os::StandardArithmetic arithmetic;
  if (spinner != nullptr && call.collective != reduce_scatter &&
      meeting.input.size() * (side.ranks() - 2) > kMostToReadAlone)
    return combine_by_slices(meeting, side, *spinner);
  combine(side, call, own, meeting.output);
}

}  // namespace

std::size_t MeetingRoom::bytes_for(engine::Slot ranks) {
  return sizeof(MeetingRoom) + kTables * 2 * Side::bytes_for(ranks);
}

// A new incarnation may use old numbers again, and inner calls bear those of their batch. So each
// has a table of its own.
std::optional<std::size_t> Meetings::table_for(const client::Meeting& meeting) {
  const engine::CollectiveArgs& call = meeting.call;
  const engine::CommunicatorId numbers =
      call.outer_batch ? call.outer_batch->outer : call.communicator;
  const std::uint64_t user =
      base::checksum_of_numbers(call.communicator, numbers, meeting.incarnation) | 1U;
  for (std::size_t table = 0; table < MeetingRoom::kTables; ++table) {
    std::uint64_t found = room_->users[table];
    if (found == 0 && room_->users[table].compare_exchange_strong(found, user)) found = user;
    if (found == user) return table;
  }
  return std::nullopt;
}

Side Meetings::side_of(std::size_t table, std::size_t ranks) const {
  return {*room_, 2 * table + (tables_[table].second_side ? 1 : 0), ranks};
}

bool Meetings::holds(std::size_t number, const Side& side, Side::Marks marks,
                     std::uint64_t arrived) {
  const bool sleeps = room_->ranks_share_cores;
  os::Bell& bell = room_->bells[number];
  Table& table = tables_[number];
  const bool was_decided =
      sleeps ? sleep_until_decided(side, marks, arrived, bell)
             : spinner_.spin(kNever, [&] { return is_decided(side, marks, arrived); });
  if (!have_all_arrived(side, marks, arrived)) {
    if (sleeps) bell.ring();
    if (!was_decided && table.failures < INT_MAX) ++table.failures;
    return false;
  }
  table.second_side = !table.second_side;
  return true;
}

// All ranks try the same ones, since each meeting holds for all or for none.
bool Meetings::meet_for_later_pieces(const client::Meeting& meeting, std::size_t table,
                                     std::size_t width) {
  for (std::size_t from = width; from < start_of_block(meeting.call, 1); from += width) {
    const Side side = side_of(table, meeting.ranks);
    const std::uint64_t arrived = arrived_at(tables_[table].later_pieces++);
    show_piece(meeting, from, width, side.input(meeting.rank));
    decide(side.later_piece(meeting.rank), arrived, arrived);
    if (!holds(table, side, &Side::later_piece, arrived)) return false;
    take_piece(meeting, from, width, side);
  }
  return true;
}

bool Meetings::meet(const client::Meeting& meeting) noexcept {
  const engine::CollectiveArgs& call = meeting.call;
  constexpr std::size_t kMostOnSharedCores = 64 << 10;  // Of all ranks, since each reads all.
  const bool sleeps = room_->ranks_share_cores;
  const std::size_t most = std::min(Side::longest_input(meeting.ranks),
                                    sleeps ? kMostOnSharedCores / meeting.ranks : SIZE_MAX);
  const std::size_t longest = longest_input_of(call, meeting.ranks);
  const bool in_pieces = meeting.pieces == client::Pieces::only;
  if ((longest > most) != in_pieces) return false;
  const std::size_t width = in_pieces && !sleeps ? width_of_pieces(meeting, longest) : 0;
  if (in_pieces && width == 0) return false;
  const std::optional<std::size_t> number = table_for(meeting);
  if (!number) return false;
  Table& table = tables_[*number];
  const Side side = side_of(*number, meeting.ranks);
  const std::uint64_t arrived = arrived_at(meeting.turn);
  Place& own = side.input(meeting.rank);
  const bool has_messages = engine::has_messages(call.collective);
  if (!is_worth_trying(table.failures, meeting.turn) ||
      (has_messages && !messages_fit(meeting, most))) {
    decide(own, arrived, arrived + 1);
    if (sleeps) room_->bells[*number].ring();
    return false;
  }
  const std::uint64_t fingerprint = engine::fingerprint(call);
  own.fingerprint = fingerprint;
  const os::TouchedBuffers touched(meeting.input, meeting.output);
  if (in_pieces) {
    show_piece(meeting, 0, width, own);
  } else if (has_messages) {
    show_messages(meeting, own);
  } else {
    fabric::copy_bytes(meeting.input, own.bytes());
  }
  decide(own, arrived, arrived);
  if (!holds(*number, side, &Side::input, arrived)) return false;
  for (std::size_t rank = 0; rank < side.ranks(); ++rank) {
    if (side.input(rank).fingerprint != fingerprint) return false;
  }
  if (has_messages && !messages_pair_off(side)) return false;
  if (in_pieces) {
    take_piece(meeting, 0, width, side);
    if (!meet_for_later_pieces(meeting, *number, width)) return false;
  } else {
    work_out(meeting, side, sleeps ? nullptr : &spinner_);
  }
  table.failures = 0;
  if (!call.outer_batch && call.is_last_of_its_number()) {
    table.news = {call.communicator, call.sequence + 1};
    ++untold_;
  }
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

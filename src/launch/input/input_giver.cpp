#include "launch/input/input_giver.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "launch/host/named_run.hpp"
#include "transport/shared_window.hpp"

namespace gridcast::launch {
namespace {

using bootstrap::InputNote;
using State = InputFacts::State;

constexpr const char* kFoundRank0s =
    "gridcast: a spare has read standard input before it had a rank, and found what only rank 0 "
    "has. Read it after join()\n";

NoInput read_early() {
  return NoInput(
      "it has gone to a spare, which read that before it had a rank. Read it after join()");
}

// A launcher's spares share 1 GiB. A node that is restarted has left its ranks to one of them.
off_t room_for_each_copy(const JobSpec& job, const JobLayout& layout) {
  const auto ranks = job.ranks();
  const auto spares = std::ranges::count_if(
      layout.ranks, [&](Rank process) { return !ranks.rank_of(ranks.process(process)); });
  return (off_t{1} << 30) / std::max<off_t>(spares, 1);
}

std::string too_long_to_copy(off_t room) {
  return fmt::format("A spare can have no file over {} MiB or `ulimit -f`. Open it by its name",
                     room >> 20);
}

}  // namespace

InputGiver::InputGiver(const JobSpec& job, const JobLayout& layout,
                       const std::filesystem::path& mailbox)
    : mailbox_(mailbox),
      has_spares_(job.map.holders().has_spares()),
      room_(room_for_each_copy(job, layout)),
      is_first_host_((layout.pool.empty() ? layout.self : layout.self_in_pool) == 0) {
  if (job.named) mark_.emplace(job.named);
}

bool InputGiver::awaits_first_host() const {
  return !is_first_host_ && input_.learn().state == State::unknown && !input_.has_bytes();
}

std::uint64_t InputGiver::checksum() const {
  const InputFacts own = input_.as_offered();
  return own.file != 0 && own.head_size != 0 ? own.file : own.head;
}

InputSupply InputGiver::supply(const InputFacts& known) const {
  if (!has_waited_in_vain_ && !input_.is_another(known)) return InputSupply::will_do;
  return was_asked_ ? InputSupply::refused : InputSupply::lacking;
}

os::Descriptor InputGiver::open_afresh() {
  was_asked_ = true;
  if (awaits_first_host()) {
    if (!std::exchange(rank_0_waits_, true)) {
      std::fputs(
          "gridcast: rank 0 starts on a machine that has no standard input. If it reads any, it "
          "waits for the first host\n",
          stderr);
    }
    if (input_.is_empty()) {
      std::array<int, 2> ends{};
      os::checked(::pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
      silence_ = os::Descriptor(ends[1]);
      return os::Descriptor(ends[0]);
    }
  }
  if (input_.learn().state != State::empty) return input_.open_afresh();
  if (is_first_host_ && !input_.is_empty()) {
    std::fputs(
        "gridcast: rank 0 gets no standard input, since it began with none. A named run takes one "
        "after `gridcast create --from-checkpoint`\n",
        stderr);
  }
  // Whatever this machine has inherited, as from ssh, was never meant for rank 0.
  return os::Descriptor(os::checked(::open("/dev/null", O_RDONLY | O_CLOEXEC), "/dev/null"));
}

void InputGiver::end_the_wait(State known) {
  rank_0_waits_ = false;
  if (known == State::empty && input_.is_empty()) {
    silence_ = {};
  } else if (!input_.has_bytes()) {
    has_waited_in_vain_ = true;
    mailbox_.order_stop({1, "rank 0 began without the standard input that the first host has"});
  }
}

InputGiver::Start InputGiver::for_start(const ProcessInfo& process) try {
  has_started_ = true;
  if (is_first_host_) input_.offer();
  files_.erase(process.number);
  if (process.rank == 0) {
    if (has_spares_) InputNote::leave_as_given(mailbox_, process.number);
    os::Descriptor input = open_afresh();
    if (mark_) mark_->tend(input_.learn());  // A checkpoint may come before the next tick.
    return {input ? std::move(input) : bootstrap::unreadable_input()};
  }
  const bool has_none =
      input_.learn().state == State::empty || (input_.is_empty() && !awaits_first_host());
  if (process.rank != ProcessInfo::kNoRank || has_none) return {};
  const Files& files =
      files_[process.number] = {{input_.file_size(), input_.first_offset(), room_, watch_}};
  if (files.copy.lacks_the_file() && !std::exchange(has_warned_of_length_, true)) {
    fmt::print(stderr, "gridcast: warning: no spare here can take rank 0 with its input. {}\n",
               too_long_to_copy(room_));
  }
  if (files.copy.has_bytes()) InputNote::leave_as_copied(mailbox_, process.number);
  return {os::Descriptor(os::checked(::dup(files.copy.file().get()), "dup"))};
} catch (const NoInput& refusal) {
  return {.refusal = refusal.what()};
}

InputNote InputGiver::answer(const InputNote::Request& request) try {
  Files& files = files_[request.process];
  const SpareInput& copy = files.copy;
  if (!request.is_rank_0) copy.empty();  // First, so that no reader can slip in behind the check.
  const bool was_read = request.may_have_read || copy.was_read(watch_);
  if (!request.is_rank_0) return {.refusal = was_read ? kFoundRank0s : ""};
  const State known = input_.learn().state;
  if (copy.lacks_the_file() && known != State::empty)
    throw NoInput("it has gone to a spare, which has no copy of it. " + too_long_to_copy(room_));
  const bool has_missed_some = known == State::unknown || known >= State::unread ||
                               (known != State::empty && input_.has_bytes());
  const bool is_the_input = copy.has_bytes() && known != State::empty && input_.has_bytes();
  if (!is_the_input && was_read && (has_missed_some || copy.has_bytes())) throw read_early();
  files.input = open_afresh();
  if (is_the_input && files.input) return {};
  if (is_the_input && was_read) throw read_early();  // This machine's is another.
  return {.copy = copy.path(),
          .input = files.input ? transport::WindowTable::path_of(files.input) : "",
          .offset = input_.first_offset()};
} catch (const NoInput& refusal) {
  return {.refusal = refusal.what()};
} catch (const std::system_error& error) {
  return {.refusal = NoInput(error.what()).what()};
}

InputFacts InputGiver::tick(const InputFacts& heard) {
  const InputFacts known = input_.learn(heard);
  if (mark_ && has_started_) mark_->tend(known);
  if (rank_0_waits_ && known.state >= State::empty) end_the_wait(known.state);
  if (known.state == State::read && input_.has_failed())
    mailbox_.order_stop({1, "its standard input broke off"});
  const bool may_have_any =
      known.state == State::may_come || known.state >= State::unread || awaits_first_host();
  if (has_spares_ && !has_announced_input_ && (may_have_any || !input_.is_empty()))
    has_announced_input_ = InputNote::announce(mailbox_);
  if (!has_spares_) return known;
  const auto serve = [this](std::optional<int> other) {
    if (const auto request = InputNote::take_request(mailbox_, other))
      answer(*request).leave(mailbox_, request->process);
  };
  serve(std::nullopt);
  for (const auto& [process, files] : files_) {
    if (files.copy.has_bytes()) serve(process);
  }
  return known;
}

}  // namespace gridcast::launch

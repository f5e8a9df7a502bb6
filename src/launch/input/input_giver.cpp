#include "launch/input/input_giver.hpp"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/stat.h>

#include <array>

#include "launch/host/named_run.hpp"
#include "transport/shared_window.hpp"

namespace gridcast::launch {
namespace {

using bootstrap::InputNote;
using State = InputFacts::State;

// Every read of it fails, and so does opening it anew as /dev/stdin.
os::Descriptor unreadable_input() {
  return os::Descriptor(os::checked(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
}

// An earlier holder of rank 0 may be only paused, and read on when it wakes.
os::Descriptor with_own_offset(os::Descriptor input, off_t offset) {
  struct stat status {};
  if (::fstat(input.get(), &status) != 0 || !S_ISREG(status.st_mode)) return input;
  os::Descriptor own(::open(transport::WindowTable::path_of(input).c_str(), O_RDONLY | O_CLOEXEC));
  if (!own && errno == EACCES) throw NoInput("this user may not open that file. Give it by a pipe");
  os::checked(::lseek(os::checked(own.get(), "standard input"), offset, SEEK_SET), "lseek");
  return own;
}

}  // namespace

InputGiver::InputGiver(const JobSpec& job, const JobLayout& layout,
                       const std::filesystem::path& mailbox)
    : mailbox_(mailbox),
      has_spares_(job.map.holders().has_spares()),
      is_first_host_((layout.pool.empty() ? layout.self : layout.self_in_pool) == 0) {
  if (job.named) mark_.emplace(job.named);
}

bool InputGiver::awaits_first_host() const {
  return !is_first_host_ && input_.learn().state == State::unknown && !input_.has_bytes();
}

std::uint64_t InputGiver::checksum() const {
  const InputFacts own = input_.as_offered();
  return own.file != 0 && own.head_size != 0
             ? base::checksum_of_numbers(own.file, own.prefix.checksum)
             : own.head;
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

InputGiver::Start InputGiver::for_start(bool is_rank_0) try {
  has_started_ = true;
  if (is_first_host_) input_.offer();
  const bool kinds_differ = has_spares_ && input_.learn().state != State::empty;
  if (!is_rank_0) return {.kind = kinds_differ ? InputNote::kNone : ""};
  os::Descriptor input = open_afresh();
  if (mark_) mark_->tend(input_.learn());  // A checkpoint may come before the next tick.
  return {input ? std::move(input) : unreadable_input(), kinds_differ ? InputNote::kRank0s : ""};
} catch (const NoInput& refusal) {
  return {.refusal = refusal.what()};
}

std::optional<InputGiver::Start> InputGiver::answer(const InputNote& note, ProcessNumber process) {
  if (note.is_rank_0 && input_.learn().state == State::empty)
    return InputNote::waive(mailbox_, process), std::nullopt;
  Start start = for_start(note.is_rank_0);
  try {
    start.input = with_own_offset(std::move(start.input), input_.first_offset());
  } catch (const NoInput& refusal) {
    start.refusal = refusal.what();
  }
  if (start.refusal.empty()) return start;
  // A process that failed would only pass the rank on, until no spare is left.
  if (!std::exchange(has_refused_, true)) std::fputs(start.refusal.c_str(), stderr);
  return std::nullopt;
}

InputFacts InputGiver::tick(const InputFacts& heard) {
  const InputFacts known = input_.learn(heard);
  if (mark_ && has_started_) mark_->tend(known);
  if (rank_0_waits_ && known.state >= State::empty) end_the_wait(known.state);
  // Only now, so that supply() is told before the job ends.
  if (input_.has_differed() && !std::exchange(has_refused_, true))
    std::fputs(NoInput(NoInput::kNotAsBefore).what(), stderr);
  if (has_refused_) mailbox_.order_stop({1, "rank 0 lacks its input"});
  if (known.state == State::read && input_.has_failed())
    mailbox_.order_stop({1, "its standard input broke off"});
  return known;
}

}  // namespace gridcast::launch

#include "launch/input_giver.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>

#include "launch/named_run.hpp"
#include "transport/shared_window.hpp"

namespace gridcast::launch {
namespace {

using bootstrap::InputNote;
using State = InputFacts::State;

// Even a read that finds nothing sets a file's time of access.
os::Descriptor make_placeholder() {
  os::Descriptor file(os::checked(::memfd_create("no-input", MFD_CLOEXEC), "memfd_create"));
  const std::array<timespec, 2> never{};
  os::checked(::futimens(file.get(), never.data()), "futimens");
  return file;
}

bool was_read(const os::Descriptor& placeholder) {
  struct stat status {};
  return ::fstat(placeholder.get(), &status) == 0 && status.st_atime != 0;
}

}  // namespace

InputGiver::InputGiver(const JobSpec& job, const JobLayout& layout,
                       const std::filesystem::path& mailbox)
    : mailbox_(mailbox),
      has_spares_(job.map.holders().has_spares()),
      is_first_host_((layout.pool.empty() ? layout.self : layout.self_in_pool) == 0) {
  if (job.named && layout.machines.size() > 1) mark_.emplace(job.named->folder);
}

bool InputGiver::lacks_marked_input() const {
  return mark_ && mark_->was_found() && !is_first_host_ && input_.learn().state == State::unknown &&
         !input_.has_bytes();
}

InputSupply InputGiver::supply() const {
  if (!lacks_marked_input() && !input_.is_another()) return InputSupply::will_do;
  return was_asked_ ? InputSupply::refused : InputSupply::lacking;
}

os::Descriptor InputGiver::open_afresh() {
  was_asked_ = true;
  if (lacks_marked_input())
    throw NoInput(
        "this machine has none, but it has read some before. Give every machine the same");
  // Whatever this machine has inherited, as from ssh, was never meant for rank 0.
  if (!is_first_host_ && input_.learn().state == State::empty)
    return os::Descriptor(os::checked(::open("/dev/null", O_RDONLY | O_CLOEXEC), "/dev/null"));
  return input_.open_afresh();
}

InputGiver::Start InputGiver::for_start(const ProcessInfo& process) try {
  files_.erase(process.number);
  if (process.rank == 0) {
    if (has_spares_) InputNote::leave_as_given(mailbox_, process.number);
    os::Descriptor input = open_afresh();
    return {input ? std::move(input) : bootstrap::unreadable_input()};
  }
  if (process.rank != ProcessInfo::kNoRank || input_.is_empty()) return {};
  const Files& files = files_[process.number] = {make_placeholder()};
  return {os::Descriptor(os::checked(::dup(files.placeholder.get()), "dup"))};
} catch (const NoInput& refusal) {
  return {.refusal = refusal.what()};
}

InputNote InputGiver::answer(ProcessNumber process) try {
  Files& files = files_[process];
  if (was_read(files.placeholder) && input_.learn().state >= State::unread) {
    throw NoInput(
        "it has gone to a spare, which read that before it had a rank. Read it after join()");
  }
  files.input = open_afresh();
  const auto path_of = transport::WindowTable::path_of;
  return {.placeholder = files.placeholder ? path_of(files.placeholder) : "/dev/null",
          .input = files.input ? path_of(files.input) : "",
          .offset = input_.first_offset()};
} catch (const NoInput& refusal) {
  return {.refusal = refusal.what()};
} catch (const std::system_error& error) {
  return {.refusal = NoInput(error.what()).what()};
}

InputFacts InputGiver::tick(const InputFacts& heard) {
  const InputFacts known = input_.learn(heard);
  if (mark_) mark_->tend(known.state);
  if (known.state == State::read && input_.has_failed())
    mailbox_.order_stop({1, "its standard input broke off"});
  const bool may_have_any = known.state == State::may_come || known.state >= State::unread ||
                            (mark_ && mark_->was_found());
  if (has_spares_ && !has_announced_input_ && (may_have_any || !input_.is_empty()))
    has_announced_input_ = InputNote::announce(mailbox_);
  if (!has_announced_input_) return known;
  if (const auto process = InputNote::take_request(mailbox_))
    answer(*process).leave(mailbox_, *process);
  return known;
}

}  // namespace gridcast::launch

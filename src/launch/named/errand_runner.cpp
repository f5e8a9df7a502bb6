#include "launch/named/errand_runner.hpp"

#include "base/printable.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

using storage::DiskErrand;
using storage::DiskReply;
using State = DiskReply::State;

constexpr std::size_t kSlowTicks = 40;
// An errand may be the last for days. To repeat it shows a disk that has since failed or been
// emptied, and keeps its files from a purge.
constexpr std::size_t kRepeatTicks = 100;

}  // namespace

void ErrandRunner::begin() {
  const JobLayout& layout = launcher_.layout;
  if (layout.machines.size() == 1) return;
  folder_ = given_settings(launcher_.job).checkpoint_folder;
  if (folder_.empty()) return;
  launcher_.mailbox.take(DiskErrand::kNote);  // An earlier attempt's.
  const storage::MachinesNote note{folder_, layout.self,
                                   launcher_.machines_that([](const auto&, auto) { return true; }),
                                   layout.machine_of_node};
  if (!launcher_.mailbox.leave(storage::MachinesNote::kNote, base::to_printable(note)))
    throw os::Unavailable("cannot write in " + launcher_.mailbox.place_of("").string());
}

bool ErrandRunner::is_away(std::size_t machine) const {
  const GossipLog& gossip = launcher_.gossip;
  return gossip.lost(machine) || gossip.vacant(machine) || gossip.port_is_closed(machine);
}

// Null unless it has one for this machine.
const DiskErrand* ErrandRunner::errand_of(std::size_t sender) const {
  const DiskErrand& errand = launcher_.statuses()[sender].errand;
  const bool is_due = std::ranges::binary_search(errand.machines, launcher_.layout.self);
  return is_due && !is_away(sender) ? &errand : nullptr;
}

DiskReply ErrandRunner::reply_of(std::size_t machine) const {
  const std::uint64_t errand = launcher_.own.errand.name;
  const LauncherStatus& status = launcher_.statuses().at(machine);
  if (is_away(machine)) {
    return {errand, State::away, status.named.disk.listing, status.named.disk.last_fruitful};
  }
  const auto found = status.replies.find(launcher_.layout.self);
  if (found == status.replies.end()) return {errand, State::awaited};
  const DiskReply& last = found->second;
  if (last.errand == errand) return last;
  return {errand, last.state == State::slow ? State::slow : State::awaited, last.listing};
}

void ErrandRunner::pass_on() {
  if (const std::optional<std::string> note = launcher_.mailbox.read(DiskErrand::kNote))
    launcher_.own.errand = base::from_printable<DiskErrand>(*note).value_or(DiskErrand());
  std::vector<DiskReply> replies;
  replies.reserve(launcher_.own.errand.machines.size());
  for (const std::uint64_t at : launcher_.own.errand.machines) replies.push_back(reply_of(at));
  if (replies != noted_ &&
      launcher_.mailbox.leave(storage::kRepliesNote, base::to_printable(replies))) {
    noted_ = std::move(replies);
  }
}

void ErrandRunner::begin_task(std::size_t sender, bool is_repeated) {
  DiskErrand errand = *errand_of(sender);
  if (is_repeated) errand.is_awaited = false;
  const bool has_succeeded = is_repeated && launcher_.own.replies[sender].state == State::done;
  task_ = {sender, ticks_, errand.name,
           std::make_shared<DiskReply>(DiskReply{errand.name, State::failed})};
  // Whatever it throws leaves the errand failed.
  thread_.post([=, reply = task_->reply, path = folder_] {
    const storage::CheckpointFolder folder(path);
    // A script may have emptied the folder for its next program, so only a new errand fills it.
    if (has_succeeded && folder.list().disk == 0) return void(reply->state = State::done);
    const DiskReply done = run_errand(errand, folder);
    if (is_repeated) folder.prove_writable();
    *reply = done;
  });
}

void ErrandRunner::finish_task() {
  if (!task_) return;
  if (!thread_.wait({})) {
    if (ticks_ > task_->began_at + kSlowTicks)
      launcher_.own.replies[task_->sender] = {task_->errand, State::slow};
    return;
  }
  if (launcher_.job.named) launcher_.job.named->note_record(task_->reply->listing.newest_record);
  // Ranks may share the folder. What they change is no news, which would go to every machine.
  const auto gist = [](const DiskReply& it) {
    return std::tuple(it.errand, it.state, it.listing.names());
  };
  DiskReply& told = launcher_.own.replies[task_->sender];
  if (gist(told) != gist(*task_->reply)) told = *task_->reply;
  repeat_at_[task_->sender] = ticks_ + kRepeatTicks;
  task_.reset();
}

void ErrandRunner::tick() {
  if (folder_.empty()) return;
  ++ticks_;
  pass_on();
  finish_task();
  std::map<std::size_t, DiskReply>& replies = launcher_.own.replies;
  std::erase_if(replies, [this](const auto& reply) { return errand_of(reply.first) == nullptr; });
  for (const bool repeats : {false, true}) {
    for (std::size_t sender = 0; sender < launcher_.statuses().size(); ++sender) {
      const DiskErrand* errand = errand_of(sender);
      if (task_ || errand == nullptr) continue;
      const bool is_new = !replies.contains(sender) || replies[sender].errand != errand->name;
      if (repeats ? errand->run != 0 && ticks_ >= repeat_at_[sender] : is_new)
        begin_task(sender, repeats);
    }
  }
}

}  // namespace gridcast::launch

// Collects the processes that have ended, and decides what each end means for its node.
#include <algorithm>
#include <csignal>
#include <sstream>
#include <thread>

#include "launch/mpi/mpi_ranks.hpp"
#include "launch/process/local_processes.hpp"

namespace gridcast::launch {
namespace {

// For which the launcher stands still, to see whether a killed rank only followed another's death.
constexpr Duration kLongestWaitForACause = std::chrono::milliseconds(100);

// Launchers start, and so strike, tens of milliseconds apart.
constexpr Duration kLongestLagOfAStrike = std::chrono::seconds(2);

// A wrapper that does not `exec` its program passes the signal on as an exit code.
bool was_killed(const Exit& exit) { return exit.status() == Exit{.signal = SIGKILL}.status(); }

// The launcher may hear of a process's end before it hears of the stop that led to it.
void take_notes_of_the_jobs_end(const bootstrap::Mailbox& mailbox, const ProcessInfo& info,
                                Exit& exit) {
  const ProcessNumber process = info.number;
  const auto take = [&](const std::string& note) {
    const int number = mailbox.read_number(note).value_or(0);
    mailbox.remove(note);
    return number;
  };
  if (take(bootstrap::Mailbox::saw_stop(process)) != 0) exit.expected = true;
  exit.finishes = {take(bootstrap::Mailbox::finishes(process))};
  const int exited = take(bootstrap::Mailbox::exited(process));
  exit.outlived_its_program = exited != 0 && exited != info.pid;
}

}  // namespace

// Another launcher that has ranks of this node may strike first, and the library then kills these.
// So that end counts only once this launcher's own strike would have come. The success of an
// MPI program's rank 0 may have to wait for a check.
std::optional<Exit> LocalProcesses::collect(const Node& node, Slot& slot) const {
  if (!slot.child) return std::nullopt;
  const Time now = std::chrono::steady_clock::now();
  if (!slot.held_until) {
    std::optional<Exit> exit = slot.child->collect(ending_);
    if (!exit) return exit;
    const bool may_be_asked_for = expects_kills_ && node.slots.size() < ranks_.per_node();
    const std::optional<int> check =
        mpi_ != nullptr && !ending_ ? mpi_->begin_check(slot.process, *exit) : std::nullopt;
    if (check) scratch_.tie_group(2 * slot.group, *check);
    if (!check && !(was_killed(*exit) && may_be_asked_for)) return exit;
    slot.held = *exit;
    slot.held_until = check ? kNever : now + kLongestLagOfAStrike;
  }
  const bool is_held = *slot.held_until == kNever
                           ? !mpi_->has_checked(ending_)
                           : !slot.doomed && !ending_ && now < *slot.held_until;
  if (is_held) return std::nullopt;
  slot.held_until.reset();
  return slot.held;
}

// One failure brings on others, so the cause must be reported first. Nodes are taken in the order
// of their first ends. Within a node SIGKILL comes last: the library sends it to the other ranks as
// soon as a dying one's sockets close, and they may finish dying sooner.
void LocalProcesses::collect() {
  struct End {
    Slot* slot;
    Exit exit;
  };
  std::vector<End> ends;
  std::map<NodeId, Time> first_ends;
  std::vector<Slot*> possible_causes;
  for (auto& [number, node] : nodes_) {
    std::vector<Slot*> remaining;
    bool any_killed = false;
    for (Slot& slot : node.slots) {
      const std::optional<Exit> exit = collect(node, slot);
      if (!exit && slot.child && !slot.doomed && !slot.held_until) remaining.push_back(&slot);
      if (!exit) continue;
      any_killed = any_killed || (was_killed(*exit) && !slot.doomed);
      ends.push_back({&slot, *exit});
      Time& first = first_ends.try_emplace(number, kNever).first->second;
      first = std::min(first, slot.child->ended_at());
    }
    if (any_killed) std::ranges::copy(remaining, std::back_inserter(possible_causes));
  }
  const Time latest = std::chrono::steady_clock::now() + kLongestWaitForACause;
  while (!possible_causes.empty() && std::chrono::steady_clock::now() < latest) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    std::erase_if(possible_causes, [&](Slot* slot) {
      const std::optional<Exit> exit = collect(nodes_.at(slot->process.node), *slot);
      if (exit) ends.push_back({slot, *exit});
      return exit.has_value();
    });
  }
  std::ranges::stable_sort(ends, {}, [&](const End& end) {
    return std::tuple(first_ends.at(end.slot->process.node), was_killed(end.exit),
                      end.slot->child->ended_at());
  });
  for (const auto& [slot, exit] : ends) {
    ended(slot->process.node, nodes_.at(slot->process.node), *slot, exit);
  }
}

bool LocalProcesses::holds_an_end() const {
  const auto is_held = [](const Slot& slot) {
    return slot.held_until || (slot.child && slot.child->will_not_die());
  };
  return (expects_kills_ || ending_) && std::ranges::any_of(nodes_, [&](const auto& it) {
           return std::ranges::any_of(it.second.slots, is_held);
         });
}

void LocalProcesses::ended(NodeId number, Node& node, Slot& slot, Exit exit) {
  slot.child.reset();
  slot.node_host.reset();
  --running_;
  any_ended_ = true;
  const bootstrap::Mailbox mailbox(scratch_.folder());
  exit.expected = slot.doomed;
  if (mpi_ != nullptr) mpi_->judge(slot.process, exit, ending_);
  take_notes_of_the_jobs_end(mailbox, slot.process, exit);
  finishing_ = finishing_ || exit.finishes.has_finished();
  exit.had_a_call_open = mailbox.take(bootstrap::Mailbox::dying(slot.process.number)).has_value();
  const bool clean = exit.code == 0 && exit.signal == 0 && !exit.had_a_call_open;
  if (const auto map = mailbox.take(bootstrap::Mailbox::told_of(slot.process.number))) {
    exit.told_of = static_cast<Epoch>(std::strtoul(map->c_str(), nullptr, 10));
  }
  std::istringstream missed(
      mailbox.take(bootstrap::Mailbox::missed_by(slot.process.number)).value_or(""));
  for (Rank rank = 0; missed >> rank;) exit.missed.push_back(rank);
  const bool was_a_member =
      mailbox.take(bootstrap::Mailbox::member(slot.process.number)).has_value();
  // Such a rank has neither died nor finished the job, which may go on for days.
  const bool outsider = mailbox.take(bootstrap::Mailbox::outsider(slot.process.number)).has_value();
  const bool retired = outsider && clean;
  // A rank may leave alone, or join again, so this does not show that the job is over.
  const bool had_left = mailbox.take(bootstrap::Mailbox::left(slot.process.number)).has_value();
  const bool never_got_back =
      node.is_out_since_death && node.death && !was_a_member && !had_left && !clean;
  // A wrapper may exit with 0 though its rank was killed before it got in, or inside join().
  const bool was_joining =
      mailbox.take(bootstrap::Mailbox::joining(slot.process.number)).has_value();
  const bool stayed_out = !was_a_member && !had_left && !outsider &&
                          (was_joining || job_had_a_map_ || mailbox.any_joined());
  const bool had_not_left = was_a_member || stayed_out;
  exit.had_not_left = had_not_left || outsider;
  exit.had_left = had_left;
  if (ranks_.holders().has_spares()) {
    learn_rank(slot);
    mailbox.remove(bootstrap::Mailbox::given_rank(slot.process.number));
    if (mailbox.take(bootstrap::Mailbox::lost_rank(slot.process.number)))
      node.lost_its_ranks = true;
    if (mailbox.take(bootstrap::Mailbox::moved(number))) node.wish = Wish::go_home;
    if (mailbox.take(bootstrap::Mailbox::retired(number))) node.wish = Wish::retire;
    exit.lost_its_rank = node.lost_its_ranks || node.wish != Wish::stay;
    exit.wish = node.wish;
    // That must not pass for its rank having finished.
    if (exit.status() == 0 && (had_not_left || outsider)) slot.process.rank = ProcessInfo::kNoRank;
  }
  // A spare that retires ends as one does that was never needed, but the job goes on.
  finishing_ = finishing_ || (clean && !had_not_left && !retired && node.wish == Wish::stay);
  if (exit.lost_its_rank) {
    if (!exit.expected && !finishing_ && !node.running() && node.wish != Wish::retire)
      node.restart = Disk::kept;
  } else if (!exit.expected && !finishing_ && !retired && node.restarts_left > 0) {
    const bool earlier_death_stands = never_got_back || (clean && stayed_out && node.death);
    if (!earlier_death_stands && (!node.restarts_if_missed || !was_killed(exit))) {
      node.death = {slot.process, exit};
      // A node that comes back as a spare need never get in.
      node.is_out_since_death = had_left || (was_a_member && !ranks_.holders().has_spares());
    }
    // The library kills the other ranks of a dead one's node.
    if (clean || (node.restarts_if_missed && was_killed(exit))) {
      node.restarts_if_missed = true;
      exit.may_restart = true;
    } else {
      restart_after_death(node);
    }
  } else if (never_got_back && !exit.expected) {
    exit.expected = exit.never_got_back = true;
    report_not_made_good(node);
  }
  exit.restarting = node.restart && !ending_;
  exit.fails_if_missed = fail_fast_ && clean && had_not_left && !exit.expected && !exit.restarting;
  if (exit.fails_if_missed) node.fails_if_missed = {slot.process, exit};
  const bool for_good = !exit.expected && !exit.restarting;
  exit.never_got_in = stayed_out && !was_joining;
  if (for_good && !deserter_) deserter_ = {slot.process, exit, was_joining};
  observer_.ended(slot.process, exit);
  if (!node.restart || ending_ || node.running()) return;
  // Only a fault that was asked for restarts a node once any rank has finished.
  node.death ? try_again(number, node, *node.restart) : start(number, node, *node.restart);
}

void LocalProcesses::restart_after_death(Node& node) {
  --node.restarts_left;
  node.crashed = true;
  node.restart = Disk::kept;
  node.restarts_if_missed = false;
  node.wakes_at = {};
  clear_for_restart(node);
}

// The restart waits for a rank that has left, unless that calls join() again. It waits for all
// while they may be saving.
void LocalProcesses::clear_for_restart(Node& node) {
  kill_if_replaced_and_stopped(node);
  const bootstrap::Mailbox mailbox(scratch_.folder());
  for (Slot& slot : node.slots) {
    slot.doomed = true;
    if (!slot.child) continue;
    if (slot.node_host) slot.node_host->wake();
    const bool is_awaited = mailbox.read(bootstrap::Mailbox::left(slot.process.number)) ||
                            mailbox.read(bootstrap::Mailbox::kWarned);
    is_awaited ? slot.child->wake() : slot.child->signal(SIGKILL);
  }
}

void LocalProcesses::report_not_made_good(Node& node) {
  const auto death = std::exchange(node.death, std::nullopt);
  if (death) observer_.restarted_in_vain(death->first, death->second);
}

}  // namespace gridcast::launch

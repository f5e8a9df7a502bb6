#include "launch/local_processes.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <csignal>
#include <random>
#include <set>
#include <thread>

#include "bootstrap/job_config.hpp"
#include "bootstrap/mailbox.hpp"
#include "config/placement_text.hpp"
#include "launch/capacity.hpp"
#include "launch/cores.hpp"
#include "os/command_line.hpp"

namespace gridcast::launch {
namespace {

// Linux has 4,096 for all users, and nobody can log in once they are gone.
constexpr std::size_t kMostTerminals = 256;

// Every launcher may ask for as long as one rank writes the results, so each asks only a few nodes.
constexpr std::size_t kWitnesses = 16;
constexpr Duration kBetweenAskingWitnesses = std::chrono::milliseconds(200);

// For which the launcher stands still, to see whether a killed rank only followed another's death.
constexpr Duration kLongestWaitForACause = std::chrono::milliseconds(100);

// Launchers start, and so strike, tens of milliseconds apart.
constexpr Duration kLongestLagOfAStrike = std::chrono::seconds(2);
constexpr Duration kBetweenTriesToStart = std::chrono::seconds(1);

// In some programs every rank ends with _exit(0), and far apart. Those are deaths too, but a
// restart would run a finished job again. Only a call that has to do without the node shows that it
// is not.
bool misses(const engine::Status& witness, NodeId node) {
  if (!witness.member) return false;  // A restarted node waits to join, and has made no call.
  return (witness.needs_majority && !witness.leaving) ||
         (witness.called_under == witness.epoch && std::ranges::count(witness.dead, node) > 0);
}

// A wrapper that does not `exec` its program passes the signal on as an exit code.
bool was_killed(const Exit& exit) { return exit.status() == Exit{.signal = SIGKILL}.status(); }

std::set<NodeId> dead_in_latest_map(const std::vector<bootstrap::AdminReply>& replies) {
  std::set<NodeId> dead;
  Epoch latest{};
  for (const bootstrap::AdminReply& reply : replies) {
    const std::optional<engine::Status>& status = reply.status;
    if (!status || !status->member || status->epoch <= latest) continue;
    latest = status->epoch;
    dead = {status->dead.begin(), status->dead.end()};
  }
  return dead;
}

std::vector<NodeId> nodes_of(const std::vector<Rank>& ranks, const RankTable& table) {
  std::vector<NodeId> nodes;
  for (const Rank rank : ranks) {
    const NodeId node = table.process(rank).node;
    if (nodes.empty() || nodes.back() != node) nodes.push_back(node);
  }
  return nodes;
}

config::SettingTexts common_settings(const JobSpec& job, const JobLayout& layout) {
  config::SettingTexts texts = config::grid_texts(job.map, job.ranks_per_node);
  texts.insert(job.settings.begin(), job.settings.end());
  texts["placement"] = config::placement_text(layout.placement, job.map.shape());
  texts["rejoin"] = "";  // That was for the launcher, and not for any job that a rank may start.
  if (!job.terms.empty()) texts["programs-differ"] = "true";
  if (!job.terms.empty()) texts["may-differ"] = layout.may_differ;
  if (!job.cluster.wiring.empty()) texts.emplace("emulate", "false");
  if (!layout.everywhere.empty() && config::given_text(job.settings, "listen").empty()) {
    texts.emplace("listen", layout.everywhere);
  }
  return texts;
}

// Otherwise another user could take a node's port before it starts or while it restarts, to sit in
// the middle of its link or to keep it out.
void reserve_ports(const JobLayout& layout, const config::Settings& settings, PortHolder& holder) {
  // Half is left for asking the nodes how they are. No rank has its files yet.
  const std::size_t room = files_to_spare(layout.ranks.size()) / 2;
  const std::size_t room_at_first = files_to_spare(0) / 2;
  std::set<config::HostPort> seen;  // Nodes in different network namespaces may have the same one.
  for (const Rank rank : layout.ranks) {
    const auto [node, slot] = settings.ranks().process(rank);
    if (slot != 0) continue;
    const config::NodeAddress& own = layout.addresses[index(node)];
    for (const config::HostPort& place : bootstrap::listening_places(settings, own)) {
      if (seen.insert(place).second) holder.hold(bootstrap::reserve(place));
      holder.keep_at_most(room_at_first);
    }
  }
  holder.keep_at_most(room);
}

}  // namespace

bool LocalProcesses::Node::running() const {
  return std::ranges::any_of(slots, [](const Slot& slot) { return slot.child != nullptr; });
}

void LocalProcesses::Node::signal(int number) {
  for (const Slot& slot : slots) {
    if (slot.child) slot.child->signal(number);
  }
}

LocalProcesses::LocalProcesses(asio::io_context& io, const JobSpec& job, const JobLayout& layout,
                               const ScratchFolder& scratch, const config::SettingTexts& files,
                               LauncherObserver& observer)
    : io_(io),
      scratch_(scratch),
      observer_(observer),
      numbers_(nodes_of(layout.ranks, job.ranks())),
      all_nodes_(job.map.live_nodes()),
      disks_(job.state, scratch.folder(), numbers_),
      errands_(io, layout.addresses, config::Key::read(files.at("key-file"))),
      link_faults_(errands_,
                   [this](NodeId number) {
                     const auto found = nodes_.find(number);
                     return found != nodes_.end() && found->second.running() &&
                            !found->second.paused();
                   }),
      ranks_(job.ranks()),
      fail_fast_(job.fail_fast),
      input_begins_(::lseek(STDIN_FILENO, 0, SEEK_CUR)) {
  config::SettingTexts texts = files;
  texts["state"] = disks_.root();
  texts["window-table"] = transport::WindowTable::path_of(window_table_);
  texts.merge(common_settings(job, layout));
  // Read here too, so that a bad one is said once, and not by every process.
  const config::Settings settings = config::read_settings(texts);
  isolation_timeout_ = settings.timeouts.isolation;
  keeps_checkpoints_ = settings.keeps_checkpoints;
  start_timeout_ = settings.timeouts.start;
  grace_period_ = settings.grace_period;
  reserve_ports(layout, settings, reserved_ports_);
  const auto cores = choose_cores(layout.ranks.size(), settings);
  command_ = {find_program(job.program.at(0)), job.program, config::as_variables(texts)};
  command_.variables["PWD"] = os::current_folder();
  command_.terminal_output = job.terminal_output;
  command_.fixed_addresses = job.fixed_addresses && settings.listen.empty() &&
                             layout.addresses.front().main.host.starts_with("127.");

  for (std::size_t at = 0; at < layout.ranks.size(); ++at) {
    const NodeId number = job.ranks().process(layout.ranks[at]).node;
    nodes_[number].slots.push_back({{layout.ranks[at], number}, at, cores[at]});
    nodes_[number].restarts_left = job.restarts;
  }
}

std::vector<NodeId> LocalProcesses::running() const {
  std::vector<NodeId> numbers;
  for (const auto& [number, node] : nodes_) {
    if (node.running()) numbers.push_back(number);
  }
  return numbers;
}

void LocalProcesses::start(RunId run) {
  errands_.name_run(run);
  for (auto& [number, node] : nodes_) {
    if (!ending_ && node.starts == 0) start(number, node, Disk::kept);
  }
}

std::vector<NodeId> LocalProcesses::restart_the_ended() {
  std::vector<NodeId> numbers;
  deserter_.reset();
  for (auto& [number, node] : nodes_) {
    if (ending_ || finishing_ || node.running()) continue;
    node.crashed = true;
    if (!node.restart) node.death.reset();
    start(number, node, Disk::kept);
    numbers.push_back(number);
  }
  return numbers;
}

void LocalProcesses::create_processes(NodeId number, Node& node, Disk disk) {
  if (node.starts > 0) disks_.prepare(number, disk);
  CommandLine command = command_;
  if (disk == Disk::full) command.full_folder = disks_.folder(number);
  config::SettingTexts own = link_faults_.at_start(number);
  for (Slot& slot : node.slots) {
    if (node.starts > 0) {
      bootstrap::Mailbox(scratch_.folder())
          .remove_all(bootstrap::Mailbox::stages(slot.process.number));
    }
    own["rank"] = std::to_string(slot.process.number);
    if (ranks_.holders().has_spares()) {
      own["process"] = std::exchange(own["rank"], "");
      const std::optional<Rank> first = ranks_.rank_of(ranks_.process(slot.process.number));
      const bool founds = node.starts == 0 && !job_had_a_map_;
      slot.process.rank = founds && first ? *first : ProcessInfo::kNoRank;
    }
    for (auto& [name, value] : config::as_variables(own)) command.variables[name] = value;
    // Only the terminal's foreground group may read it.
    command.reads_input = slot.process.rank == 0 && ::isatty(STDIN_FILENO) == 0;
    if (command.reads_input && node.starts > 0 && input_begins_ >= 0) {
      ::lseek(STDIN_FILENO, input_begins_, SEEK_SET);
    }
    command.terminal_output = command_.terminal_output && slot.group < kMostTerminals;
    command.core = slot.core;
    const auto take = [this, &slot](OutputStream stream, auto text, Child::Break end) {
      learn_rank(slot);
      if (end == Child::Break::newline) return observer_.wrote(slot.process, stream, text);
      end == Child::Break::exit ? observer_.wrote_last(slot.process, stream, text)
                                : observer_.wrote_part(slot.process, stream, text);
    };
    const Child::Reader reader{take,
                               [this](OutputStream stream) { return observer_.has_room(stream); }};
    slot.child = std::make_unique<Child>(io_, command, reader, scratch_.groups()[slot.group]);
    scratch_.note_new_leader();
    slot.process.start = node.starts;
    slot.process.pid = slot.child->pid();
    slot.doomed = false;
  }
}

// The job can do without this node, so a lack of processes or descriptors must not end it.
void LocalProcesses::postpone_restart(NodeId number, Node& node, Disk disk, std::string_view why) {
  for (Slot& slot : node.slots) slot.child.reset();
  const Time now = std::chrono::steady_clock::now();
  node.restart = disk;
  node.tries_again_at = now + kBetweenTriesToStart;
  if (node.gives_up_at != kNever) return;
  node.gives_up_at = now + start_timeout_;
  fmt::print(stderr, "gridcast: node {} cannot be restarted yet, and will be tried again: {}\n",
             index(number), why);
}

bool LocalProcesses::has_postponed_restart() const {
  return !ending_ && std::ranges::any_of(nodes_, [](const auto& it) {
    return it.second.restart && !it.second.running();
  });
}

void LocalProcesses::try_again(NodeId number, Node& node, Disk disk) {
  const Time now = std::chrono::steady_clock::now();
  if (finishing_ || now >= node.gives_up_at) {
    node.restart.reset();
    node.gives_up_at = kNever;
    fmt::print(stderr, "gridcast: node {} could not be restarted\n", index(number));
    report_not_made_good(node);
  } else if (now >= node.tries_again_at) {
    start(number, node, disk);
  }
}

void LocalProcesses::start(NodeId number, Node& node, Disk disk) {
  try {
    create_processes(number, node, disk);
  } catch (const std::system_error& error) {
    if (node.starts == 0) throw;
    return postpone_restart(number, node, disk, error.what());
  }
  running_ += node.slots.size();
  ++node.starts;
  node.gives_up_at = kNever;
  node.times_unadmitted = 0;
  node.restart.reset();
  node.lost_its_ranks = false;
  node.wish = Wish::stay;
  node.restarts_if_missed = false;
  node.fails_if_missed.reset();
  if (node.paused()) node.signal(SIGSTOP);
  for (const Slot& slot : node.slots) observer_.started(slot.process);
}

void LocalProcesses::learn_rank(Slot& slot) const {
  if (slot.process.rank != ProcessInfo::kNoRank) return;
  const bootstrap::Mailbox mailbox(scratch_.folder());
  const std::string note =
      mailbox.read(bootstrap::Mailbox::given_rank(slot.process.number)).value_or("");
  std::from_chars(note.data(), note.data() + note.size(), slot.process.rank);
}

void LocalProcesses::kill(Node& node) {
  for (Slot& slot : node.slots) slot.doomed = true;
  node.wakes_at = {};
  node.signal(SIGKILL);
}

void LocalProcesses::strike(const Fault& fault) {
  if (ending_) return;
  if (strikes_links(fault.kind)) return link_faults_.apply(fault);
  for (const NodeId number : fault.nodes) {
    if (!nodes_.contains(number)) continue;
    Node& node = nodes_.at(number);
    if (fault.kind == FaultKind::pause) {
      node.wakes_at = std::max(node.wakes_at, std::chrono::steady_clock::now() + fault.duration);
      node.signal(SIGSTOP);
      continue;
    }
    kill(node);
    node.crashed = false;
    node.gives_up_at = kNever;
    node.death.reset();
    node.restarts_if_missed = false;
    node.restart = fault.kind == FaultKind::restart ? std::optional(fault.disk) : std::nullopt;
    if (node.restart && !node.running()) start(number, node, fault.disk);
  }
}

void LocalProcesses::resume(const Fault& pause) {
  for (const NodeId number : pause.nodes) {
    const auto found = nodes_.find(number);
    if (found != nodes_.end() && !found->second.paused()) found->second.signal(SIGCONT);
  }
}

// A spare is still in join(), so its program may have no handler yet.
void LocalProcesses::pass_on(int signal) {
  for (auto& [number, node] : nodes_) {
    for (Slot& slot : node.slots) {
      learn_rank(slot);
      if (slot.child && slot.process.rank != ProcessInfo::kNoRank) slot.child->signal(signal);
    }
  }
}

void LocalProcesses::end(int signal) {
  ending_ = true;
  for (auto& [number, node] : nodes_) {
    for (Slot& slot : node.slots) slot.doomed = slot.doomed || !slot.held_until;
    node.signal(signal);
    node.signal(SIGCONT);
  }
}

// Another launcher that has ranks of this node may strike first, and the library then kills these.
// So that end counts only once this launcher's own strike would have come.
std::optional<Exit> LocalProcesses::collect(const Node& node, Slot& slot) const {
  if (!slot.child) return std::nullopt;
  const Time now = std::chrono::steady_clock::now();
  if (!slot.held_until) {
    const std::optional<Exit> exit = slot.child->collect();
    const bool may_be_asked_for = expects_kills_ && node.slots.size() < ranks_.per_node();
    if (!exit || !was_killed(*exit) || !may_be_asked_for) return exit;
    slot.held = *exit;
    slot.held_until = now + kLongestLagOfAStrike;
  }
  if (!slot.doomed && !ending_ && now < *slot.held_until) return std::nullopt;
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
  return expects_kills_ && std::ranges::any_of(nodes_, [](const auto& it) {
           return std::ranges::any_of(it.second.slots,
                                      [](const Slot& slot) { return slot.held_until.has_value(); });
         });
}

void LocalProcesses::ended(NodeId number, Node& node, Slot& slot, Exit exit) {
  slot.child.reset();
  --running_;
  any_ended_ = true;
  exit.expected = slot.doomed;
  const bootstrap::Mailbox mailbox(scratch_.folder());
  exit.had_a_call_open = mailbox.take(bootstrap::Mailbox::dying(slot.process.number)).has_value();
  const bool clean = exit.code == 0 && exit.signal == 0 && !exit.had_a_call_open;
  if (const auto map = mailbox.take(bootstrap::Mailbox::told_of(slot.process.number))) {
    exit.told_of = static_cast<Epoch>(std::strtoul(map->c_str(), nullptr, 10));
  }
  const bool was_a_member =
      mailbox.take(bootstrap::Mailbox::member(slot.process.number)).has_value();
  // Such a rank has neither died nor finished the job, which may go on for days.
  const bool outsider = mailbox.take(bootstrap::Mailbox::outsider(slot.process.number)).has_value();
  const bool retired = outsider && clean;
  // A rank may leave alone, or join again, so this does not show that the job is over.
  const bool had_left = mailbox.take(bootstrap::Mailbox::left(slot.process.number)).has_value();
  const bool never_got_back =
      node.failed_after_leaving && node.death && !was_a_member && !had_left && !clean;
  // A wrapper may exit with 0 though its rank was killed before it got in, or inside join().
  const bool was_joining =
      mailbox.take(bootstrap::Mailbox::joining(slot.process.number)).has_value();
  const bool stayed_out = !was_a_member && !had_left && !outsider &&
                          (was_joining || job_had_a_map_ || mailbox.any_joined());
  const bool had_not_left = was_a_member || stayed_out;
  exit.had_not_left = had_not_left || outsider;
  if (ranks_.holders().has_spares()) {
    learn_rank(slot);
    mailbox.take(bootstrap::Mailbox::given_rank(slot.process.number));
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
      node.failed_after_leaving = had_left;
    }
    // The library kills the other ranks of a dead one's node.
    if (clean || (node.restarts_if_missed && was_killed(exit))) {
      node.restarts_if_missed = true;
      exit.may_restart = true;
    } else {
      restart_after_death(node);
    }
  } else if (never_got_back && !exit.expected) {
    exit.expected = true;
    report_not_made_good(node);
  }
  exit.restarting = node.restart && !ending_;
  if (fail_fast_ && clean && had_not_left && !exit.expected && !exit.restarting) {
    node.fails_if_missed = {slot.process, exit};
  }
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
  const bootstrap::Mailbox mailbox(scratch_.folder());
  for (Slot& slot : node.slots) {
    slot.doomed = true;
    if (!slot.child) continue;
    const bool is_awaited = mailbox.read(bootstrap::Mailbox::left(slot.process.number)) ||
                            mailbox.read(bootstrap::Mailbox::kWarned);
    slot.child->signal(is_awaited ? SIGCONT : SIGKILL);
  }
}

void LocalProcesses::tend(bool job_finishing) {
  if (std::has_single_bit(++times_tended_)) disks_.note_first_contents();
  link_faults_.tell();
  finishing_ = finishing_ || job_finishing;
  for (auto& [number, node] : nodes_) {
    if (node.failed_after_leaving && !node.restart && has_joined(node, {})) {
      node.failed_after_leaving = false;
    }
    if (!node.running() && !finishing_ && node.starts > 0 &&
        bootstrap::Mailbox(scratch_.folder()).take(bootstrap::Mailbox::restart(number))) {
      node.restart = Disk::kept;
    }
    if (!node.restart || ending_) continue;
    if (!node.running()) {
      try_again(number, node, *node.restart);
    } else if (!node.paused()) {
      clear_for_restart(node);
    }
  }
  if ((may_yet_restart() || may_yet_fail() || follows_the_map_) &&
      std::chrono::steady_clock::now() >= ask_witnesses_at_) {
    ask_witnesses();
  }
  if (finishing_ && !seeking_latecomers_) end_latecomers();
  if (finishing_ && !ending_ && times_tended_ % 10 == 0) end_futile_loops();
}

// Such as `until ./model; do ...`. A script that has only a few programs left is let run to its
// end.
void LocalProcesses::end_futile_loops() {
  constexpr int kMostTimes = 5;
  const bootstrap::Mailbox mailbox(scratch_.folder());
  for (auto& [number, node] : nodes_) {
    for (Slot& slot : node.slots) {
      if (!slot.child || !mailbox.take(bootstrap::Mailbox::turned_away(slot.process.number)))
        continue;
      if (++slot.times_turned_away < kMostTimes) continue;
      fmt::print(stderr,
                 "gridcast: ending a script on node {}, which keeps calling join() in a job that "
                 "has finished\n",
                 index(number));
      slot.child->signal(slot.times_turned_away == kMostTimes ? SIGTERM : SIGKILL);
    }
  }
}

void LocalProcesses::follow_the_map(bool on) {
  follows_the_map_ = on;
  if (!on) out_of_the_map_.clear();
}

bool LocalProcesses::job_goes_on_without(const std::vector<NodeId>& nodes) const {
  const auto is_out = [this](NodeId node) { return out_of_the_map_.contains(node); };
  const auto was_started = [this](NodeId node) { return std::ranges::count(all_nodes_, node) > 0; };
  return std::ranges::all_of(nodes, is_out) && std::ranges::any_of(nodes, was_started);
}

bool LocalProcesses::may_yet_restart() const {
  return !ending_ && !finishing_ &&
         std::ranges::any_of(nodes_, [](const auto& it) { return it.second.restarts_if_missed; });
}

bool LocalProcesses::may_yet_fail() const {
  return !ending_ && std::ranges::any_of(nodes_, [](const auto& it) {
    return it.second.fails_if_missed.has_value();
  });
}

void LocalProcesses::ask_status(const std::vector<NodeId>& nodes,
                                const std::function<void(const engine::Status&)>& hear) {
  std::vector<bootstrap::AdminQuestion> questions;
  for (const NodeId node : nodes) {
    if (nodes_.contains(node) && nodes_.at(node).running()) questions.push_back({node});
  }
  if (questions.empty()) return;
  errands_.ask(std::move(questions), [hear](const std::vector<bootstrap::AdminReply>& replies) {
    for (const bootstrap::AdminReply& reply : replies) {
      if (reply.status) hear(*reply.status);
    }
  });
}

void LocalProcesses::ask_witnesses() {
  std::vector<NodeId> witnesses;
  std::ranges::sample(all_nodes_, std::back_inserter(witnesses), kWitnesses,
                      std::mt19937(std::random_device()()));
  std::vector<bootstrap::AdminQuestion> questions;
  questions.reserve(witnesses.size());
  for (const NodeId node : witnesses) questions.push_back({node, bootstrap::AskStatus{}});
  ask_witnesses_at_ = kNever;
  errands_.ask(std::move(questions), [this](const std::vector<bootstrap::AdminReply>& replies) {
    ask_witnesses_at_ = std::chrono::steady_clock::now() + kBetweenAskingWitnesses;
    out_of_the_map_ = follows_the_map_ ? dead_in_latest_map(replies) : std::set<NodeId>();
    for (auto& [number, node] : nodes_) {
      const auto says_so = [dead = number](const bootstrap::AdminReply& reply) {
        return reply.status && misses(*reply.status, dead);
      };
      const bool restarts = node.restarts_if_missed && !finishing_;
      if (ending_ || !(restarts || node.fails_if_missed)) continue;
      if (std::ranges::none_of(replies, says_so)) continue;
      const auto death = std::exchange(node.fails_if_missed, std::nullopt);
      if (restarts) {
        restart_after_death(node);
        if (!node.running()) start(number, node, Disk::kept);
      } else if (death) {
        observer_.found_dead(death->first, death->second);
      }
    }
  });
}

// A node restarted as the others finish would wait out the start timeout for a job that is over.
// One that has once got in is no latecomer: it may be saving its state after an eviction.
void LocalProcesses::end_latecomers() {
  constexpr int kTimesAsked = 20;
  std::vector<bootstrap::AdminQuestion> questions;
  for (const auto& [number, node] : nodes_) {
    if (node.starts > 1 && node.running()) questions.push_back({number, bootstrap::AskStatus{}});
  }
  if (questions.empty()) return;
  seeking_latecomers_ = true;
  errands_.ask(questions, [this, questions](const std::vector<bootstrap::AdminReply>& replies) {
    seeking_latecomers_ = false;
    for (std::size_t at = 0; at < questions.size(); ++at) {
      const std::optional<engine::Status>& status = replies[at].status;
      Node& node = nodes_.at(questions[at].node);
      const bool waits_to_join = status && !status->member && !has_joined(node, *status);
      node.times_unadmitted = waits_to_join ? node.times_unadmitted + 1 : 0;
      if (node.times_unadmitted != kTimesAsked) continue;
      // A crash that was never made good is the job's failure.
      if (node.death && node.death->second.status() != 0) {
        kill(node);
        report_not_made_good(node);
      } else {
        node.crashed ? node.signal(SIGKILL) : kill(node);
      }
    }
  });
}

bool LocalProcesses::has_a_first_start_outside() const {
  return std::ranges::any_of(nodes_, [this](const auto& it) {
    return it.second.starts == 1 && it.second.running() && !has_joined(it.second, {});
  });
}

bool LocalProcesses::is_incomplete(NodeId number,
                                   const std::function<bool(ProcessNumber)>& has_ended) const {
  const Node& node = nodes_.at(number);
  bool lacks_one = std::ranges::any_of(node.slots, [](const Slot& it) { return !it.child; });
  for (gridcast::Slot slot = 0; slot < ranks_.per_node(); ++slot)
    lacks_one = lacks_one || has_ended(ranks_.number({number, slot}));
  const bootstrap::Mailbox mailbox(scratch_.folder());
  return lacks_one && !node.restart && std::ranges::all_of(node.slots, [&](const Slot& slot) {
           return !slot.child ||
                  mailbox.read(bootstrap::Mailbox::in_join(slot.process.number)) ==
                      bootstrap::Mailbox::join_of(slot.process.pid, ranks_.per_node());
         });
}

bool LocalProcesses::has_a_last_life() const {
  return std::ranges::any_of(
      nodes_, [](const auto& it) { return it.second.running() && it.second.restarts_left == 0; });
}

bool LocalProcesses::has_a_survivor() const {
  return std::ranges::any_of(
      nodes_, [this](const auto& it) { return it.second.running() && has_joined(it.second, {}); });
}

void LocalProcesses::report_not_made_good(Node& node) {
  const auto death = std::exchange(node.death, std::nullopt);
  if (death) observer_.restarted_in_vain(death->first, death->second);
}

// Since its last start. The count serves where a full disk had no room for the notes.
bool LocalProcesses::has_joined(const Node& node, const engine::Status& status) const {
  const bootstrap::Mailbox mailbox(scratch_.folder());
  return status.successes > 0 || std::ranges::any_of(node.slots, [&](const Slot& slot) {
           return mailbox.read(bootstrap::Mailbox::member(slot.process.number)) ||
                  mailbox.read(bootstrap::Mailbox::outsider(slot.process.number));
         });
}

}  // namespace gridcast::launch

#include "launch/process/local_processes.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <cstring>

#include "bootstrap/job_config.hpp"
#include "bootstrap/mailbox.hpp"
#include "bootstrap/scripts.hpp"
#include "bootstrap/seats_note.hpp"
#include "config/placement_text.hpp"
#include "launch/mpi/mpi_ranks.hpp"
#include "launch/process/capacity.hpp"
#include "launch/process/cores.hpp"
#include "launch/process/held_program.hpp"
#include "os/command_line.hpp"
#include "os/cores.hpp"

namespace gridcast::launch {
namespace {

// Linux has 4,096 for all users, and nobody can log in once they are gone.
constexpr std::size_t kMostTerminals = 256;

constexpr Duration kBetweenTriesToStart = std::chrono::seconds(1);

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
  texts["real-machines"] = config::placement_text(layout.real_machines, job.map.shape());
  texts["rejoin"] = "";  // That was for the launcher, and not for any job that a rank may start.
  if (!job.terms.empty()) texts["programs-differ"] = "true";
  if (!job.terms.empty()) texts["may-differ"] = layout.may_differ;
  if (job.mpi != MpiHost::none) {
    // Spares run another program, and each rank has variables of its own. Launchers compare theirs.
    texts["programs-differ"] = "true";
    texts["may-differ"] = "*";
    texts["stop-signal"] = "none";  // The program's own handler stays.
  }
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
    if (slot.node_host) slot.node_host->signal(number);
    if (slot.child) slot.child->signal(number);
  }
}

// A node's first rank that is stopped silences its node, and so loses its place to a spare.
void LocalProcesses::Slot::keep_host_in_step() {
  const bool is_stopped = node_host && child->is_stopped();
  if (std::exchange(is_host_held, is_stopped) != is_stopped && node_host)
    node_host->signal(is_stopped ? SIGSTOP : SIGCONT);
}

bool LocalProcesses::Node::is_stopped() const {
  return std::ranges::any_of(slots, [](const Slot& slot) {
    return (slot.child && slot.child->is_stopped()) ||
           (slot.node_host && slot.node_host->is_stopped());
  });
}

void LocalProcesses::kill_if_replaced_and_stopped(Node& node) {
  Slot& slot = node.slots.front();
  learn_rank(slot);
  const Rank rank = slot.process.rank;
  if (rank == ProcessInfo::kNoRank) return;
  const Rank first = rank - static_cast<Rank>(ranks_.slot(rank));
  if (takeovers_.has_replaced(slot.process.node, first) && node.is_stopped()) kill(node);
}

void LocalProcesses::wake(Node& node) {
  kill_if_replaced_and_stopped(node);
  for (const Slot& slot : node.slots) {
    if (slot.node_host) slot.node_host->wake();
    if (slot.child) slot.child->wake();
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
      input_(job, layout, scratch.folder()) {
  config::SettingTexts texts = files;
  texts["state"] = disks_.root();
  texts["window-table"] = transport::WindowTable::path_of(window_table_);
  std::memcpy(&casting_votes_->keeper, config::random_digest().data(), sizeof(std::uint64_t));
  texts["casting-votes"] = transport::WindowTable::path_of(votes_file_);
  texts.merge(common_settings(job, layout));
  // Read here too, so that a bad one is said once, and not by every process.
  const config::Settings settings = config::read_settings(texts);
  const std::size_t idle = settings.spares.spares().size() * settings.ranks_per_node;
  const std::size_t working = layout.ranks.size() - std::min(idle, layout.ranks.size());
  // All nodes must agree, so only a launcher that starts them all can decide.
  if (layout.machines.size() == 1 && working > os::available_cores() &&
      config::given_text(job.settings, "rounds").empty() &&
      settings.forwarding != Forwarding::router) {
    texts["rounds"] = "false";
  }
  if (layout.machines.size() == 1 && job.cluster.wiring.empty() &&
      settings.transport == config::Transport::automatic && !settings.emulate) {
    texts["transport"] = "memory";
  }
  isolation_timeout_ = settings.timeouts.isolation;
  keeps_checkpoints_ = settings.keeps_checkpoints;
  start_timeout_ = settings.timeouts.start;
  grace_period_ = settings.grace_period;
  reserve_ports(layout, settings, reserved_ports_);
  const auto cores = choose_cores(layout.ranks.size(), settings);
  command_ = {HeldProgram::named(job.program.at(0)).path(), job.program,
              config::as_variables(texts)};
  command_.variables["PWD"] = os::current_folder();
  // A scheduler may give it to every process, even to a wrapper, or to a rank before join().
  command_.ignored_signal = settings.stop_signal;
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

void LocalProcesses::start(RunId run, const std::vector<NodeId>& retired) {
  for (const NodeId number : retired) {
    nodes_.at(number).wish = Wish::retire;
    nodes_.at(number).starts = 1;
  }
  errands_.name_run(run);
  for (auto& [number, node] : nodes_) {
    if (!ending_ && node.starts == 0) start(number, node, Disk::kept);
  }
}

std::vector<NodeId> LocalProcesses::restart_the_ended() {
  std::vector<NodeId> numbers;
  deserter_.reset();
  for (auto& [number, node] : nodes_) {
    if (ending_ || finishing_ || node.running() || node.wish == Wish::retire) continue;
    node.crashed = true;
    if (!node.restart) node.death.reset();
    start(number, node, Disk::kept);
    numbers.push_back(number);
  }
  return numbers;
}

CommandLine LocalProcesses::command_for(NodeId number, Disk disk) {
  CommandLine command = command_;
  command.open_file = HeldProgram::named(command.arguments.front()).replaced_file();
  command.variables[bootstrap::kScriptsVariable] = bootstrap::digest_of_scripts(
      HeldProgram::named(command.arguments.front()).path(), command.arguments);
  command.variables[bootstrap::InputNote::kStageVariable] = "";
  if (disk == Disk::full) command.full_folder = disks_.folder(number);
  for (auto& [name, value] : config::as_variables(link_faults_.at_start(number)))
    command.variables[name] = value;
  return command;
}

std::unique_ptr<Child> LocalProcesses::create_process(CommandLine command, Slot& slot,
                                                      const InputGiver::Start& start) {
  config::SettingTexts own = {{"rank", std::to_string(slot.process.number)}};
  if (ranks_.holders().has_spares()) own["process"] = std::exchange(own["rank"], "");
  for (auto& [name, value] : config::as_variables(own)) command.variables[name] = value;
  command.input = start.input.get();
  command.variables[bootstrap::InputNote::kKindVariable] = start.kind;
  command.refusal = start.refusal;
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
  auto child = std::make_unique<Child>(io_, command, reader);
  if (slot.child) scratch_.tie_group(2 * slot.group + 1, slot.child->pid());
  scratch_.tie_group(2 * slot.group, child->pid());
  slot.process.pid = child->pid();
  return child;
}

void LocalProcesses::create_processes(NodeId number, Node& node, Disk disk) {
  if (node.starts > 0) disks_.prepare(number, disk);
  node.disk = disk;
  const CommandLine command = command_for(number, disk);
  const bootstrap::Mailbox mailbox(scratch_.folder());
  if (node.starts > 0) bootstrap::TenureNote::remove(mailbox, number);
  for (Slot& slot : node.slots) {
    if (node.starts > 0) mailbox.remove_all(bootstrap::Mailbox::stages(slot.process.number));
    if (ranks_.holders().has_spares()) {
      const std::optional<Rank> first = ranks_.rank_of(ranks_.process(slot.process.number));
      const bool founds = node.starts == 0 && !job_had_a_map_ &&
                          !bootstrap::SeatsNote::read(mailbox).moves.contains(number);
      slot.process.rank = founds && first ? *first : ProcessInfo::kNoRank;
    }
    CommandLine own = command;
    if (mpi_ != nullptr) slot.process.rank = mpi_->adapt(own, slot.process.number);
    InputGiver::Start start = input_.for_start(slot.process.rank == 0);
    if (mpi_ != nullptr) {  // A rank stays with the process that starts as it, and ends with that.
      start.kind.clear();
      if (slot.process.rank != ProcessInfo::kNoRank) node.restarts_left = 0;
    }
    slot.child = create_process(std::move(own), slot, start);
    slot.process.start = node.starts;
    slot.doomed = false;
  }
}

// If it cannot be created, the node dies, and so the rank goes to another.
void LocalProcesses::start_second_process(Node& node, Slot& slot) try {
  const bootstrap::Mailbox mailbox(scratch_.folder());
  const ProcessNumber number = slot.process.number;
  const auto note = bootstrap::InputNote::read(mailbox, number);
  if (!note || !slot.child || slot.doomed || slot.held_until || node.paused()) return;
  const std::optional<InputGiver::Start> start = input_.answer(*note, number);
  if (!start) return;
  CommandLine command = command_for(slot.process.node, node.disk);
  command.variables[bootstrap::InputNote::kStageVariable] = note->stage;
  // Its script begins at the top, so it counts its joins afresh.
  mailbox.remove_all(bootstrap::Mailbox::stages(number));
  mailbox.remove(bootstrap::Mailbox::finishes(number));
  mailbox.remove(bootstrap::Mailbox::given_rank(number));
  slot.process.rank = ProcessInfo::kNoRank;
  slot.node_host = std::exchange(slot.child, create_process(std::move(command), slot, *start));
  observer_.started(slot.process);
} catch (const std::system_error& error) {
  fmt::print(stderr, "gridcast: node {} cannot start a process with its rank's input: {}\n",
             index(slot.process.node), error.what());
  slot.child->signal(SIGKILL);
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

std::vector<NodeId> LocalProcesses::retired() const {
  std::vector<NodeId> retired;
  for (const auto& [number, node] : nodes_) {
    if (node.wish == Wish::retire) retired.push_back(number);
  }
  return retired;
}

void LocalProcesses::learn_rank(Slot& slot) const {
  if (slot.process.rank != ProcessInfo::kNoRank) return;
  const bootstrap::Mailbox mailbox(scratch_.folder());
  slot.process.rank = mailbox.read_number(bootstrap::Mailbox::given_rank(slot.process.number))
                          .value_or(ProcessInfo::kNoRank);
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
    if (signal != SIGCONT) node.signal(signal);
    wake(node);
  }
}

void LocalProcesses::tend(bool job_finishing, bool job_has_ends) {
  if (std::has_single_bit(++times_tended_)) disks_.note_first_contents();
  link_faults_.tell();
  finishing_ = finishing_ || job_finishing;
  const bool input_is_wanted =
      bootstrap::InputNote::may_have_come(bootstrap::Mailbox(scratch_.folder()));
  for (auto& [number, node] : nodes_) {
    for (Slot& slot : node.slots) {
      if (input_is_wanted) start_second_process(node, slot);
      slot.keep_host_in_step();
    }
    if (node.is_out_since_death && !node.restart && has_joined(node, {})) {
      node.is_out_since_death = false;
    }
    if (!node.running() && !finishing_ && node.starts > 0 &&
        bootstrap::Mailbox(scratch_.folder()).take(bootstrap::Mailbox::restart(number))) {
      node.restart = Disk::kept;
    }
    if (ending_) wake(node);  // A stop may have been on its way when the end began.
    if (!node.restart || ending_) continue;
    if (!node.running()) {
      try_again(number, node, *node.restart);
    } else if (!node.paused()) {
      clear_for_restart(node);
    }
  }
  const bool spares_may_outlive_job = ranks_.holders().has_spares() && !finishing_ && deserter_ &&
                                      deserter_->exit.status() == 0 &&
                                      !deserter_->exit.lost_its_rank;
  const Time now = std::chrono::steady_clock::now();
  const bool needs_settings = job_has_ends && !ending_ && now >= learn_settings_at_;
  if ((may_yet_restart() || may_yet_fail() || follows_the_map_ || spares_may_outlive_job ||
       needs_settings) &&
      now >= ask_witnesses_at_) {
    ask_witnesses();
  }
  if (finishing_ && !seeking_latecomers_) end_latecomers();
  if (finishing_ && !ending_ && times_tended_ % 10 == 0) end_futile_loops();
}

}  // namespace gridcast::launch

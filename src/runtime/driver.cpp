#include "runtime/driver.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/single_threaded.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <thread>

#include "bootstrap/attempt_note.hpp"
#include "bootstrap/cores.hpp"
#include "bootstrap/mailbox.hpp"
#include "config/placement_text.hpp"
#include "config/quantities.hpp"
#include "engine/execution.hpp"
#include "observe/wording.hpp"
#include "os/error_output.hpp"
#include "os/kernel_counters.hpp"
#include "os/nameless_file.hpp"
#include "runtime/node_config.hpp"
#include "runtime/spare_notes.hpp"
#include "runtime/termination.hpp"

namespace gridcast::runtime {
namespace {

constexpr const char* kRunBeganWithout =
    "the run has begun without this process. To return to it, set GRIDCAST_REJOIN to what "
    "`gridcast status --run` prints";

// A process in a container of its own cannot reach its launcher's.
std::shared_ptr<CastingVotes> casting_votes_of_launcher(const config::Settings& settings) {
  if (settings.casting_votes.empty()) return nullptr;
  try {
    return os::map_whole<CastingVotes>(os::open_nameless_file(settings.casting_votes));
  } catch (const std::system_error&) {
    return nullptr;
  }
}

engine::NodeConfig real_config_of(const config::Settings& settings) {
  engine::NodeConfig config = config_of(settings);
  config.describe_node = [&settings](NodeId node) { return settings.describe(node); };
  config.merges_wake_ups = true;
  config.casting_votes = casting_votes_of_launcher(settings);
  std::memcpy(&config.nonce, config::random_digest().data(), sizeof(config.nonce));
  return config;
}

std::string map_text(const config::Settings& settings, const engine::Status& status) {
  return fmt::format(
      "# The last map that {} held.\nepoch = {}\ndead = \"{}\"\ncut = \"{}\"\nslow = \"{}\"\n",
      settings.shape.describe(status.node), static_cast<std::uint32_t>(status.epoch),
      config::nodes_text(status.dead), config::links_text(status.cuts), status.rates.describe());
}

std::string name_all(const config::Settings& settings, const std::vector<ProcessNumber>& numbers) {
  std::string text;
  for (const ProcessNumber number : numbers) {
    text += (text.empty() ? "" : " and ") + settings.who(settings.ranks().process(number).slot);
  }
  return text;
}

// A later map is installed while calls wait for every node's CPU. So its files are written once
// they run again, and by only a few of a machine's nodes at a time.
Duration delay_to_save(Epoch epoch, NodeId node) {
  using namespace std::chrono_literals;
  constexpr std::size_t kTurns = 31;  // A prime, so that the nodes of a row or a column differ.
  return epoch == Epoch{1} ? 0ms : 200ms + 15ms * static_cast<int>(index(node) % kTurns);
}

}  // namespace

Driver::Driver(bootstrap::JobConfig& job, os::Poller& poller, LeaderCommands& commands,
               Inbox& inbox)
    : settings_(job.settings),
      program_(job.program()),
      own_wires_(job.own_wires),
      woken_ranks_(std::exchange(job.woken_ranks, {})),
      poller_(poller),
      leaders_commands_(commands),
      log_(config::Log::of_node(settings_)),
      folder_(settings_),
      recorder_(settings_, folder_),
      witness_(settings_),
      link_threads_(poller),
      ranks_(settings_, poller, link_threads_, inbox),
      connector_(job, poller, link_threads_, *this),
      links_(settings_, poller, connector_),
      planning_(poller),
      ranks_share_cores_(settings_.ranks_per_node > 1 && !bootstrap::may_spin(settings_)) {
  os::start_error_output();
}

void Driver::start() {
  if (!gather_ranks()) return;
  if (log_.shows(config::LogLevel::info)) {
    log_.info("the placement is " + config::placement_text(settings_.placement, settings_.shape));
  }
  node_.emplace(real_config_of(settings_), static_cast<Host&>(*this), os::clock_now());
  if (bootstrap::Mailbox(settings_.mailbox).read(bootstrap::Mailbox::retiring(settings_.node())))
    command(0, engine::NodeRequest::retire_in_next_save);
  connector_.open_lines();
}

void Driver::wait_and_work(Time latest, base::WorkingSet& set) {
  set.add(node_, stopping_);
  set.add_bytes(&link_threads_, 1);
  ranks_.list_working_set(set);
  set.add_methods(ranks_, 6);
  set.add_methods(*this, 20);
  set.add(__libc_single_threaded);  // Every shared_ptr reads it.
  set.add(kDirections);
  set.add_bytes(this, base::kCacheLine);
  links_.list_working_set(set);
  if (node_) node_->list_working_set(set);
  recorder_.list_working_set(set);
  list_termination_flags(set);
  ask_for_wake_up();
  poller_.wait(std::min(next_work_, latest), &set);
  poller_.run_tasks();
  work();
}

bool Driver::spin_and_work(Time latest, os::Spinner& spinner, const Inbox& inbox) {
  ranks_.stay_awake();
  links_.poll();
  // The poller's word is taken soon in any case, so that neither busy ranks nor one busy link can
  // keep the others unheard.
  constexpr int kMostUnpolled = 8;
  const auto has_news = [&] {
    if (++unpolled_ <= kMostUnpolled && links_.deliver_answers(node_.value())) return true;
    unpolled_ = 0;
    return poller_.look() || ranks_.has_news() || has_work() || !inbox.empty();
  };
  if (!spinner.spin(latest, has_news)) return false;
  poller_.run_tasks();
  work();
  return true;
}

void Driver::work() {
  if (!node_ || stopping_) return;
  if (const int signal = terminating_signal()) {
    recorder_.save_last(signal);
    let_termination_proceed();
  }
  keep_in_touch();
  planning_.hand_over_results();
  links_.deliver(*node_);
  // After the links, so that a call which was made before a survey came is in the report.
  for (engine::Command& own : leaders_commands_.take()) command(0, std::move(own));
  const Time now = os::clock_now();
  for (auto& [slot, order] : ranks_.take_orders(now)) command(slot, std::move(order));
  wakes_.woke(next_work_, now);
  links_.watch_delivery(now);
  const Time wanted = node_->advance(now);
  if (std::exchange(wanted_, wanted) != wanted) rounded_ = os::round_up_wait(wanted, now);
  next_work_ = std::min(links_.settle(rounded_), ranks_.next_look());
  ranks_.wake_movers();
  in_touch_at_ = std::max(in_touch_at_, now);
  if (save_map_at_ <= now) save_map();
  if (std::exchange(claims_are_of_, epoch_) != epoch_) {
    for (const Direction side : kDirections)
      connector_.claims().note_left_out(side, node_->left_out_by(side));
  }
  if (epoch_ != Epoch{} && run_ == config::RunId::none) refuse(kRunBeganWithout);
}

bool Driver::only_serves_leader(Time now) {
  if (std::exchange(has_served_others_, false)) served_others_at_ = now;
  return open_calls_ == 0 && now - served_others_at_ > std::chrono::seconds(1);
}

// An idle node works once a heartbeat, so this is seldom due.
void Driver::keep_in_touch() {
  const Time now = os::coarse_clock_now();
  if (now - in_touch_at_ < 2 * settings_.timeouts.heartbeat) return;
  in_touch_at_ = now;
  links_.show_life();
  if (node_) node_->showed_life(os::clock_now());
}

void Driver::save_map() {
  save_map_at_ = kNever;
  folder_.write_text("map.toml", map_text(settings_, node_->status()));
  recorder_.catch_up();
}

void Driver::finish() {
  if (save_map_at_ != kNever) save_map();
  link_threads_.let_go_of_buffers();
  ranks_.dismiss();
  links_.hang_up();
}

bool Driver::gather_ranks() {
  const Time latest = os::clock_now() + settings_.timeouts.start;
  while (!stopping_ && !ranks_.missing().empty()) {
    if (os::clock_now() >= latest) {
      refuse(fmt::format("{} waited in vain for {}", settings_.shape.describe(settings_.node()),
                         name_all(settings_, ranks_.missing())));
      break;
    }
    const Time next_look = woken_ranks_.empty() ? kNever : os::clock_now() + kRankHeartbeat;
    ranks_.ask_for_wake_up();
    poller_.wait(std::min({latest, next_look, ranks_.next_look()}));
    poller_.run_tasks();
    ranks_.take_orders(os::clock_now());
    if (ranks_.lacks_descriptors()) out_of_descriptors();
    look_after_woken_ranks();
  }
  return !stopping_;
}

// Nothing restarts a rank that was on standby, and the start timeout may be a year.
void Driver::look_after_woken_ranks() {
  const std::vector<Rank> missing = ranks_.missing();
  std::erase_if(woken_ranks_,
                [&](const auto& woken) { return std::ranges::count(missing, woken.first) == 0; });
  for (const auto& [rank, process] : woken_ranks_) {
    pollfd end{.fd = process.get(), .events = POLLIN};
    if (::poll(&end, 1, 0) > 0) {
      return refuse(fmt::format("rank {} ended before the job had started", rank));
    }
  }
}

void Driver::command(engine::Slot slot, engine::Command&& command) {
  recorder_.command(slot, command);
  const auto* const call = std::get_if<engine::CollectiveArgs>(&command);
  if (slot == 0 && call != nullptr) ++open_calls_;
  has_served_others_ |=
      std::holds_alternative<engine::Post>(command) ||
      (slot != 0 && call != nullptr && call->communicator != engine::CommunicatorId::world);
  if (slot == 0 && call != nullptr && call->count * call->element >= engine::Execution::kBulkBytes)
    link_threads_.rouse();
  if (node_) node_->command(slot, std::move(command));
}

void Driver::end_job(const std::string& why) {
  bootstrap::Mailbox(settings_.mailbox)
      .order_stop({1, fmt::format("{} has ended, because {}", settings_.who(), why)});
  end_node(why);
}

void Driver::refuse(const std::string& why) {
  if (std::exchange(stopping_, true)) return;
  for (engine::Slot slot = 0; slot < settings_.ranks_per_node; ++slot) {
    notify(slot, engine::Refused{why});
  }
}

std::string Driver::troubles() const {
  std::string text;
  for (const auto& [side, why] : troubles_) text += fmt::format("; to the {}, {}", name(side), why);
  for (const std::string& why : strays_) text += "; a call went astray: " + why;
  return text;
}

void Driver::transmit(Direction direction, fabric::Packet packet, Time needed_by) {
  recorder_.transmit(direction, packet);
  has_served_others_ |= packet.kind >= fabric::Kind::control && packet.source != self_;
  links_.send(direction, packet, needed_by);
}

bool Driver::shares_network(Direction link) const {
  return !own_wires_.contains(link) && links_.cross_machines_in_part();
}

void Driver::observe(const Event& event) {
  // What follows a new map is slow: planning, zeroing, or a wait for the disk. The neighbours hear
  // of the map first, or every hop of its way would add that time.
  if (std::exchange(map_is_new_, event.kind == EventKind::installed)) links_.settle({});
  if (map_is_new_) {
    epoch_ = event.epoch;
    connector_.confirm_recent_deaths();
  }
  if (map_is_new_ && folder_.kept()) {
    save_map_at_ =
        std::min(save_map_at_, os::clock_now() + delay_to_save(event.epoch, settings_.node()));
  }
  const bool up = event.kind == EventKind::link_up;
  if (up || event.kind == EventKind::link_down) {
    const auto side = settings_.shape.direction(settings_.node(), node_id(event.subject));
    if (side) links_.link_changed(*side, up);
  }
  if (event.kind == EventKind::admitted) enter_run(event);
  if (event.kind == EventKind::moved) note_move(settings_, static_cast<Wish>(event.detail));
  update_claims(event);
  ranks_.observe(event);
  recorder_.observe(event);
  strike(event.kind);
}

void Driver::update_claims(const Event& event) {
  using enum EventKind;
  if (event.kind == installed) connector_.claims().note_map(event.epoch);
  if (event.kind == admitted || event.kind == evicted || event.kind == isolated ||
      event.kind == moved)
    connector_.claims().note_membership(event.kind == admitted);
}

// With no link, it would never hear of that map.
void Driver::was_replaced(Epoch by) {
  if (connector_.claims().member_of() != Epoch{} && epoch_ < by)
    command(0, engine::NodeRequest::retire);
}

// Invariant 4 of bootstrap/run_gate.hpp. This comes before any rank hears of its admission.
void Driver::enter_run(const Event& event) {
  const bool is_first_map = event.epoch == Epoch{1};
  if (is_first_map && settings_.rejoin != config::RunId::none) {
    return refuse(fmt::format("run {} is over. To found a new one, leave GRIDCAST_REJOIN out",
                              run_text(settings_.rejoin)));
  }
  if (is_first_map && settings_.is_too_late_to_found) {
    const bootstrap::Mailbox launcher(settings_.mailbox);
    if (!bootstrap::AttemptNote::has_founded(launcher, settings_.process)) {
      bootstrap::AttemptNote::leave_to_the_next(
          launcher, "it has no member to admit nodes that were started again");
    }
    const std::string why =
        "an attempt begins only once, with each rank's first process and its first join()";
    launcher.order_stop({1, why});
    return refuse(why);
  }
  if (const auto why = witness_.on_admitted(is_first_map)) return refuse(*why);
  if (run_ == config::RunId::none) {
    if (!is_first_map) return refuse(kRunBeganWithout);
    const std::uint64_t nonce = node_->map_nonce();
    run_ = config::run_of_program(config::run_from(std::as_bytes(std::span(&nonce, 1))), program_);
    connector_.name_run(run_);
  }
  // A machine that comes back may have only spares, whose join() does not return to say this.
  if (settings_.spares.has_spares())
    bootstrap::Mailbox(settings_.mailbox).leave(bootstrap::Mailbox::kJoined);
  if (settings_.mailbox.empty()) folder_.write_text("run", run_text(run_) + '\n');
}

void Driver::strike(EventKind kind) {
  const std::optional<config::FaultInjection>& strike = settings_.strike;
  if (strike && strike->kind == kind && ++strike_passes_ == strike->count) {
    std::raise(strike->signal);
  }
}

void Driver::notify(engine::Slot slot, engine::Notice notice) {
  if (stopping_ && std::holds_alternative<engine::Admitted>(notice)) return;  // See enter_run().
  if (const auto* const admitted = std::get_if<engine::Admitted>(&notice); admitted && slot == 0)
    note_tenure(settings_, *admitted, epoch_);
  if (auto* const refused = std::get_if<engine::Refused>(&notice)) refused->reason += troubles();
  if (auto* const counted = std::get_if<engine::NodeCounters>(&notice)) add_delays(*counted);
  if (auto* const finished = std::get_if<engine::Finished>(&notice)) {
    finished->epoch = epoch_;
    if (slot == 0) --open_calls_;
    links_.call_ended(*finished);
  }
  has_served_others_ |= std::holds_alternative<engine::Delivered>(notice);
  admitted_ = admitted_ || std::holds_alternative<engine::Admitted>(notice);
  if (is_last(notice)) connector_.stop_taking_ranks();
  keep_in_touch();  // A recovery may end any number of calls at once.
  recorder_.notice(slot, notice);
  if (recorder_.has_unsaved_failure())
    save_map_at_ = std::min(save_map_at_, os::clock_now() + settings_.timeouts.heartbeat);
  link_threads_.let_go_of_buffers();
  // A rank that is woken may take this thread's core, and the outcome's wave would wait for it.
  if (ranks_share_cores_ && links_.has_unsettled_packets()) links_.settle({});
  ranks_.notify(slot, std::move(notice));
}

void Driver::add_delays(engine::NodeCounters& counted) const {
  counted.late = wakes_.late();
  counted.pauses = wakes_.pauses();
  for (const Direction side : kDirections) {
    links_.delivery(side).read(counted.links.at(index(side)));
    counted.stalls.push_back(links_.delivery(side).stalls());
  }
}

engine::Status Driver::status() const {
  engine::Status status = node_->status();
  status.late = wakes_.late();
  status.run_queue_wait = os::run_queue_wait_of_all_threads();
  status.stolen = observe::duration_of(os::all_cores_times().stolen /
                                       std::max(1U, std::thread::hardware_concurrency()));
  for (engine::Status::Neighbour& neighbour : status.neighbours) {
    const std::optional<Direction> side = settings_.shape.direction(status.node, neighbour.node);
    if (side) links_.delivery(*side).read(neighbour.sent);
  }
  return status;
}

void Driver::line_opened(Direction side, bootstrap::ConnectionId number,
                         transport::PeerSocket line) {
  log_.debug(
      fmt::format("a line to the {} over {}", name(side), line.own.memory ? "memory" : "TCP"));
  troubles_.erase(side);
  if (node_) links_.open(*node_, side, number, std::move(line));
}

void Driver::stream_opened(Direction side, bootstrap::ConnectionId beside,
                           transport::AnySideStream stream) {
  log_.debug(
      fmt::format("a side stream {} the {}", stream.index() == 0 ? "to" : "from", name(side)));
  links_.add(side, beside, std::move(stream));
}

void Driver::neighbour_gone(Direction side) {
  log_.debug(fmt::format("the process to the {} is gone", name(side)));
  if (settings_.timeouts.deaths_are_final && !admitted_) {
    return refuse(fmt::format("the node to the {} ended before the job had started", name(side)));
  }
  links_.neighbour_gone(side);
}

// The first map forgives a neighbour that it reaches by another way. After that, the word would
// get one that is only paused left out.
void Driver::neighbour_refuses(Direction side, std::string why) {
  if (node_ && !admitted_) node_->gone(side);
  if (troubles_[side] == why) return;
  log_.warning(fmt::format("no line to the {}: {}", name(side), why));
  troubles_[side] = std::move(why);
}

// A running node only complains: it is the newcomer that is wrong.
void Driver::line_trouble(Direction side, std::string why, bool hopeless) {
  if (hopeless && !admitted_) {
    troubles_.clear();
    return refuse(why);
  }
  if (troubles_[side] == why) return;
  const std::string text = fmt::format("no line to the {}: {}", name(side), why);
  hopeless ? log_.warning(text) : log_.debug(text);
  troubles_[side] = std::move(why);
}

// If the node is never admitted, its join() names these too.
void Driver::stray_call(std::string why) {
  constexpr std::size_t kMostNamed = 8;
  const std::string text = "a call went astray: " + why;
  if (strays_.size() < kMostNamed && strays_.insert(std::move(why)).second) log_.warning(text);
}

void Driver::rank_attached(engine::Slot slot, pid_t process, os::Descriptor socket) {
  ranks_.attach(slot, process, std::move(socket));
}

void Driver::rank_refused(std::string why) { node_ ? log_.warning(why) : refuse(why); }

// A running node goes round the missing links, and keeps calling.
void Driver::out_of_descriptors() {
  if (os::clock_now() < next_shortage_warning_) return;
  next_shortage_warning_ = os::clock_now() + std::chrono::minutes(1);
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const std::string why = fmt::format(
      "too many open files to make this node's links; the limit is {}, and a node needs about 50 "
      "beside the program's own: raise `ulimit -n`",
      limit.rlim_cur);
  admitted_ ? log_.warning(why) : refuse(why);
}

bootstrap::AdminReply Driver::serve(const bootstrap::AdminRequest& request) {
  const auto* const cut = std::get_if<bootstrap::SilentCut>(&request);
  if (cut != nullptr && !links_.apply(*cut)) return {.problem = "it has no such link"};
  if (!node_) {
    return {.problem = fmt::format("it waits for {}", name_all(settings_, ranks_.missing()))};
  }
  if (const auto* const impairment = std::get_if<config::Impairment>(&request)) {
    if (impairment->bandwidth == 0 || impairment->bandwidth > config::Impairment::kWhole ||
        (impairment->bandwidth < config::Impairment::kWhole && !settings_.emulate)) {
      return {.problem = "only an emulated link can be slowed, to a share between 0 and 1"};
    }
    if (!links_.apply(*impairment)) return {.problem = "it has no such link"};
  }
  const auto* const reset = std::get_if<bootstrap::ResetLink>(&request);
  if (reset != nullptr && !links_.apply(*reset)) return {.problem = "it has no such link"};
  if (const auto* const corrupt = std::get_if<bootstrap::CorruptPacket>(&request)) {
    if (corrupt->direction > Direction::north) return {.problem = "it has no such link"};
    links_.corrupt_next(corrupt->direction);
  }
  if (std::holds_alternative<bootstrap::LeaveNow>(request) && node_->status().leaving) {
    command(0, engine::NodeRequest::retire);
  }
  if (std::holds_alternative<bootstrap::Retire>(request)) {
    bootstrap::Mailbox(settings_.mailbox).leave(bootstrap::Mailbox::retiring(settings_.node()));
    command(0, engine::NodeRequest::retire_in_next_save);
  }
  config::SettingTexts job = config::grid_texts(settings_.first_map(), settings_.ranks_per_node);
  job["bandwidth"] = config::rate_text(settings_.speed.bytes_per_second);
  job["heartbeat"] = config::time_text(settings_.timeouts.heartbeat);
  job["suspicion-timeout"] = config::time_text(settings_.timeouts.suspicion);
  job["isolation-timeout"] = config::time_text(settings_.timeouts.isolation);
  job["checkpoints"] = settings_.keeps_checkpoints ? "memory" : "none";
  if (run_ != config::RunId::none) job["rejoin"] = run_text(run_);
  return {.status = status(), .job = std::move(job)};
}

}  // namespace gridcast::runtime

#include "runtime/flight_recorder.hpp"

#include <fmt/format.h>

#include "bootstrap/attempt_note.hpp"
#include "os/poller.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kShortRing = 128;
constexpr std::size_t kLongRing = 16384;
// How long a rank's bad news may be held back for the disk, since the program may exit on it. The
// node is silent meanwhile, so this is for all its news together. Waiting uses the allowance up,
// and it comes back at a twentieth of the clock's rate.
constexpr Duration kDiskTimeout = 50ms;
constexpr int kTimeoutRefillRatio = 20;

std::optional<observe::AttemptOfRun> attempt_of(const config::Settings& settings) {
  const auto note = bootstrap::AttemptNote::read(bootstrap::Mailbox(settings.mailbox));
  if (!note) return std::nullopt;
  return observe::AttemptOfRun{note->run, note->number};
}

observe::Recording blank_recording(const config::Settings& settings) {
  const Time began = os::clock_now();
  const auto calendar = std::chrono::system_clock::now().time_since_epoch();
  return {.job_name = settings.job_name,
          .shape = settings.shape,
          .node = settings.node(),
          .ranks_per_node = settings.ranks_per_node,
          .calendar_offset = calendar - began.time_since_epoch(),
          .began = began,
          .spares = settings.spares.spares(),
          .attempt = attempt_of(settings)};
}

std::string ranks_of(NodeId node, const RankTable& ranks) {
  if (ranks.holders().has_spares()) return "processes are";
  return ranks.describe_ranks_from(node) + (ranks.per_node() == 1 ? " is" : " are");
}

}  // namespace

FlightRecorder::FlightRecorder(const config::Settings& settings, StateFolder& folder)
    : settings_(settings),
      log_(config::Log::of_node(settings)),
      folder_(folder),
      shape_(settings.shape),
      emulated_(settings.emulate),
      save_at_end_(settings.trace),
      ring_(blank_recording(settings), settings.trace ? kLongRing : kShortRing) {}

FlightRecorder::~FlightRecorder() {
  if (save_at_end_) save();
}

void FlightRecorder::observe(const Event& event) {
  ring_.observe(event, os::clock_now());
  log_event(event);
  leaving_ |= event.kind == EventKind::leaving;
  if (!leaving_ && event.kind == EventKind::installed && event.epoch > Epoch{1}) {
    map_unsaved_ = save_at_end_ = true;
  }
  // A lost link may be all that this node ever sees of a fault that ends the job.
  const bool lost_link = event.kind == EventKind::link_down && event.epoch > Epoch{0};
  if (!leaving_ && (lost_link || event.kind == EventKind::link_distrusted)) save();
  if (event.kind == EventKind::no_majority || event.kind == EventKind::cut_in_two ||
      event.kind == EventKind::slow_rank || event.kind == EventKind::behind ||
      event.kind == EventKind::freed)
    save();
  if (event.kind == EventKind::evicted || event.kind == EventKind::isolated ||
      event.kind == EventKind::moved || event.kind == EventKind::hung_rank)
    save_and_wait();
}

void FlightRecorder::remark(std::string_view text) { ring_.remark(text, os::clock_now()); }

void FlightRecorder::catch_up() {
  if (map_unsaved_ || failure_unsaved_) save();
}

void FlightRecorder::save_last(int signal) {
  last_signal_ = signal;
  save();
  folder_.wait(4 * kDiskTimeout);
}

void FlightRecorder::command(engine::Slot slot, const engine::Command& command) {
  const auto* issue = std::get_if<engine::CollectiveArgs>(&command);
  if (issue != nullptr && !issue->body) ring_.issued(slot, *issue, os::clock_now());
}

void FlightRecorder::notice(engine::Slot slot, const engine::Notice& notice) {
  if (const auto* finished = std::get_if<engine::Finished>(&notice)) {
    if (finished->communicator == engine::kBodies) return;
    ring_.finished(slot, *finished, os::clock_now());
    if (observe::is_news(finished->error) && folder_.kept()) save_failure();
  } else if (const auto* admitted = std::get_if<engine::Admitted>(&notice)) {
    for (const engine::Opened& communicator : admitted->communicators) ring_.opened(communicator);
  } else if (std::holds_alternative<engine::Refused>(notice)) {
    save_and_wait();
  }
}

void FlightRecorder::transmit(Direction direction, const fabric::Packet& packet) {
  if (packet.kind < fabric::Kind::data) return;
  const Time begin = emulated_ ? packet.head : os::clock_now();
  ring_.transmitted(direction, begin, emulated_ ? packet.tail : begin, packet.payload.size);
}

void FlightRecorder::log_event(const Event& event) {
  const auto epoch = static_cast<std::uint32_t>(event.epoch);
  switch (event.kind) {
    case EventKind::evicted:
      return log_.warning(fmt::format("evicted: map {} leaves this node out", epoch));
    case EventKind::no_majority:
      return log_.warning(fmt::format(
          "calls wait for a majority: only {} of the {} nodes of map {} are in reach, and the rest "
          "are paused, cut off or dead; this node waits for them until `isolation-timeout`",
          event.number, event.detail, epoch));
    case EventKind::cut_in_two:
      return log_.warning(fmt::format(
          "calls wait for a repair: only {} of the {} nodes of map {} are in reach, which are too "
          "few for the ranks. Restart the nodes that have died, and leave those running that they "
          "cut off, since the checkpoint needs them",
          event.number, event.detail, epoch));
    case EventKind::isolated:
      return log_.warning(fmt::format(
          "isolated: no majority of map {} came within `isolation-timeout`, so calls now fail",
          epoch));
    case EventKind::waits_for_node:
      return log_.warning(fmt::format(
          "calls wait for {}, whose {} silent: stopped, cut off or dead; `evict-silent` is off, so "
          "they wait for as long as it takes",
          shape_.describe(node_id(event.subject)),
          ranks_of(node_id(event.subject), settings_.ranks())));
    case EventKind::link_up:
      return log_.info(fmt::format("the link to node {} is up", event.subject));
    case EventKind::link_down:
      return log_.info(fmt::format("the link to node {} is down", event.subject));
    case EventKind::link_distrusted:
      return log_.info(fmt::format(
          "the link to {} is {}", settings_.describe(node_id(event.subject)),
          static_cast<LinkHealth>(event.detail) == LinkHealth::slow ? "slow" : "lossy"));
    case EventKind::installed:
      return log_.info(fmt::format("map {} has {} nodes", epoch, event.number));
    default:
      if (!log_.shows(config::LogLevel::debug)) return;
      log_.debug(fmt::format("{}: epoch {}, subject {}, number {}, detail {}",
                             kEventNames[static_cast<std::size_t>(event.kind)], epoch,
                             event.subject, event.number, event.detail));
  }
}

void FlightRecorder::save() {
  if (!folder_.kept()) return;
  save_at_end_ = true;
  map_unsaved_ = failure_unsaved_ = false;
  observe::Recording taken = ring_.recording(os::clock_now());
  taken.ended_by = last_signal_;
  folder_.write("the flight recording",
                [recording = std::move(taken)](const std::filesystem::path& folder) {
                  observe::save(recording, folder);
                });
}

void FlightRecorder::Allowance::spend(const std::function<void(Duration)>& work) {
  const Time began = os::clock_now();
  left_ = std::min(kDiskTimeout, left_ + (began - last_spent_) / kTimeoutRefillRatio);
  if (left_ > 0s) work(left_);
  last_spent_ = os::clock_now();
  if (left_ > 0s) left_ -= last_spent_ - began;
}

void FlightRecorder::save_and_wait() {
  save();
  wait_for_disk();
}

// One death may fail thousands of open calls, and each save copies the whole recording.
void FlightRecorder::save_failure() {
  failure_unsaved_ = true;
  for_copying_.spend([this](Duration /*left*/) { save(); });
  wait_for_disk();
}

void FlightRecorder::wait_for_disk() {
  for_waiting_.spend([this](Duration left) { folder_.wait(left); });
}

}  // namespace gridcast::runtime

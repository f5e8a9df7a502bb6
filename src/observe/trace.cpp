#include "observe/trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "gridcast/gridcast.hpp"

namespace gridcast::observe {
namespace {

using nlohmann::json;

class TraceWriter {
 public:
  TraceWriter(std::ostream& out, Duration origin) : out_(out), origin_(origin) {}

  void add(const Recording& recording) {
    if (recording_ == nullptr || recording_->node != recording.node) tracks_.clear();
    recording_ = &recording;
    emit({{"ph", "M"},
          {"name", "process_name"},
          {"args", {{"name", recording.shape.describe(recording.node)}}}});
    add_calls();
    for (const Burst& burst : recording.bursts) add_burst(burst);
    for (const TimedEvent& moment : recording.moments) add_moment(moment);
  }

 private:
  // Slices of one track must nest, so nonblocking calls that overlap spill onto further tracks.
  void add_calls() {
    std::map<engine::Slot, std::vector<Time>> free_from;
    for (const RecordedCall& call : recording_->calls) {
      std::vector<Time>& tracks = free_from[call.slot];
      auto free = std::ranges::find_if(tracks, [&](Time from) { return from <= call.called; });
      if (free == tracks.end()) free = tracks.emplace(free);
      *free = call.returned.value_or(recording_->taken);
      std::string track = fmt::format("rank {}", recording_->rank(call.slot));
      if (free != tracks.begin()) track += fmt::format(", call {}", free - tracks.begin() + 1);
      slice(track, name(call.collective), call.called, *free,
            {{"communicator", recording_->name_of(call.outcome.communicator)},
             {"sequence", call.outcome.sequence},
             {"algorithm", call.outcome.algorithm},
             {"error", call.returned ? name(call.outcome.error) : "still open"}});
    }
  }

  void add_burst(const Burst& burst) {
    const NodeId to = recording_->shape.neighbour(recording_->node, burst.direction).value();
    slice(fmt::format("link {} to node {}", name(burst.direction), index(to)), "data", burst.begin,
          burst.end, {{"bytes", burst.bytes}});
  }

  void add_moment(const TimedEvent& moment) {
    emit({{"ph", "i"},
          {"s", "t"},
          {"tid", track("protocol")},
          {"name", kEventNames[static_cast<std::size_t>(moment.kind)]},
          {"ts", microseconds(moment.at)},
          {"args",
           {{"epoch", moment.epoch}, {"subject", moment.subject}, {"number", moment.number}}}});
  }

  void slice(const std::string& on, std::string_view title, Time begin, Time end, json details) {
    emit({{"ph", "X"},
          {"tid", track(on)},
          {"name", title},
          {"ts", microseconds(begin)},
          {"dur", microseconds(end) - microseconds(begin)},
          {"args", std::move(details)}});
  }

  // Processes and threads draw on one stock of numbers, and 0 is the idle thread.
  std::size_t track(const std::string& title) {
    const auto [entry, is_new] = tracks_.try_emplace(title, next_track_);
    if (is_new) {
      emit({{"ph", "M"},
            {"tid", next_track_++},
            {"name", "thread_name"},
            {"args", {{"name", title}}}});
    }
    return entry->second;
  }

  std::int64_t microseconds(Time time) const {
    return (recording_->since_1970(time) - origin_) / std::chrono::microseconds(1);
  }

  void emit(json event) {
    event["pid"] = index(recording_->node) + 1;
    out_ << std::exchange(separator_, ",\n")
         << event.dump(-1, ' ', false, json::error_handler_t::replace);
  }

  std::ostream& out_;
  Duration origin_;
  const Recording* recording_ = nullptr;
  const char* separator_ = "\n";
  std::map<std::string, std::size_t> tracks_;
  std::size_t next_track_ = Shape::kMaxNodes + 1;
};

}  // namespace

void write_trace(std::span<const Recording> recordings, std::ostream& out) {
  out << R"({"displayTimeUnit":"ms","traceEvents":[)";
  TraceWriter writer(out, first_start(recordings));
  for (const Recording& recording : recordings) writer.add(recording);
  out << "\n]}\n";
}

}  // namespace gridcast::observe

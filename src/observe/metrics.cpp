// Prometheus's text format, in which all samples of one metric must stand together.
#include <fmt/format.h>

#include <algorithm>

#include "observe/status_formats.hpp"
#include "observe/wording.hpp"

namespace gridcast::observe {
namespace {

using engine::Status;

template <class Of>
struct Metric {
  std::string_view name;
  std::string_view help;
  double (*value)(const Of&);
  bool needs_emulation = false;
};

constexpr std::array<Metric<Status>, 11> kNodeMetrics = {{
    {"epoch", "The number of the node's map.",
     [](const Status& node) -> double { return static_cast<std::uint32_t>(node.epoch); }},
    {"recovering", "Whether the node is agreeing on a new map.",
     [](const Status& node) -> double { return node.recovering ? 1 : 0; }},
    {"successes_total", "Collectives that succeeded.",
     [](const Status& node) -> double { return node.successes; }},
    {"failures_total", "Collectives that failed.",
     [](const Status& node) -> double { return node.failures; }},
    {"relayed_bytes_total", "Bytes relayed through the node's port.",
     [](const Status& node) -> double { return node.relayed_bytes; }},
    {"plain_bytes_total", "Bytes of data that the node itself has sent, before compression.",
     [](const Status& node) -> double { return node.plain_bytes; }},
    {"sent_bytes_total", "What those came to after it.",
     [](const Status& node) -> double { return node.sent_bytes; }},
    {"late_seconds_total", "By which the node's wake-ups came late, beyond a millisecond each.",
     [](const Status& node) { return seconds(node.late); }},
    {"port_lost_seconds_total", "For which late wake-ups left the emulated port idle.",
     [](const Status& node) { return seconds(node.port_time_lost); }},
    {"run_queue_wait_seconds_total", "For which the threads of the node's process had no core.",
     [](const Status& node) { return seconds(node.run_queue_wait); }},
    {"stolen_seconds_total", "That a host took from the average core of the node's machine.",
     [](const Status& node) { return seconds(node.stolen); }},
}};

using End = Status::Neighbour;
constexpr std::array<Metric<End>, 10> kLinkMetrics = {{
    {"link_up", "Whether the link works both ways.",
     [](const End& end) -> double { return end.up ? 1 : 0; }},
    {"link_health", "What the node holds against the link: 0 nothing, 1 silent, 2 lossy, 3 slow.",
     [](const End& end) -> double { return static_cast<int>(end.sent.health); }},
    {"link_silent_seconds", "Since the neighbour was last heard.",
     [](const End& end) { return seconds(end.silent_for); }},
    {"link_sent_bytes_total", "Data packets sent, with their headers.",
     [](const End& end) -> double { return end.sent.data_bytes; }},
    {"link_busy_seconds_total", "Spent sending data.",
     [](const End& end) { return seconds(end.sent.busy); }},
    {"link_retransmissions_total", "Segments or datagrams that the transport sent again.",
     [](const End& end) -> double { return end.sent.retransmissions; }},
    {"link_timeouts_total", "Times that it took the transport a timer to find a loss.",
     [](const End& end) -> double { return end.sent.timeouts; }},
    {"link_backed_up_seconds_total", "While bytes sent over 50 ms before were not acknowledged.",
     [](const End& end) { return seconds(end.sent.backed_up); }},
    {"link_stalled_seconds_total", "While nothing was acknowledged, for 100 ms or more.",
     [](const End& end) { return seconds(end.sent.stalled); }},
    {"link_conflicts_total",
     "Data packets that met another sender's. Not measured with emulation off.",
     [](const End& end) -> double { return end.sent.conflicts; }, true},
}};

using Replay = ReplayProspect;
constexpr std::array<Metric<Replay>, 5> kReplayMetrics = {{
    {"replay_ready", "Whether a death would now be replayed, and not send all ranks back.",
     [](const Replay& all) -> double { return all.obstacle.empty() ? 1 : 0; }},
    {"replay_ready_spares", "Idle spares that have heard all results since the last save.",
     [](const Replay& all) -> double { return all.ready.size(); }},
    {"replays_total", "Takeovers that were replayed.",
     [](const Replay& all) -> double { return all.replays; }},
    {"rollbacks_total", "Takeovers that sent all ranks back.",
     [](const Replay& all) -> double { return all.goings_back; }},
    {"last_takeover_seconds", "For how long it held the job, or how far back it sent it.",
     [](const Replay& all) { return all.last ? seconds(all.last->cost) : 0; }},
}};

class Exposition {
 public:
  void begin(std::string_view name, std::string_view help) {
    name_ = name;
    text_ += fmt::format("# HELP gridcast_{0} {1}\n# TYPE gridcast_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }
  void add(std::string_view labels, double value) {
    text_ += fmt::format("gridcast_{}{{{}}} {}\n", name_, labels, value);
  }
  const std::string& text() const { return text_; }

 private:
  std::string_view name_;
  std::string text_;
};

std::string label(NodeId node) { return fmt::format(R"(node="{}")", index(node)); }

void add_verdicts(Exposition& out, const Diagnosis& diagnosis) {
  out.begin("longest_collective_seconds", "How long the oldest open collective has run.");
  const auto& open = diagnosis.collectives;
  out.add("", open.empty() ? 0 : seconds(open.front().running_for));

  out.begin("culprits", "Faults that are blamed on a node, its ranks or its outgoing links.");
  std::map<std::string, int> counts;
  for (const Culprit& culprit : diagnosis.culprits) {
    ++counts[fmt::format(R"({},kind="{}")", label(culprit.node), name(culprit.kind))];
  }
  for (const auto& [labels, count] : counts) out.add(labels, count);

  if (diagnosis.behind) {
    out.begin("behind_seconds", "How far the job is behind its clock.");
    out.add("", seconds(*diagnosis.behind));
  }
  if (!diagnosis.replay) return;
  for (const auto& [name, help, value, needs_emulation] : kReplayMetrics) {
    out.begin(name, help);
    out.add("", value(*diagnosis.replay));
  }
}

// Samples of `node_up` come next.
void begin_with_job(Exposition& out, bool is_up) {
  out.begin("job_up", "Whether any node answered. Not so while a named run waits for machines.");
  out.add("", is_up ? 1 : 0);
  out.begin("node_up", "Whether the node answered.");
}

}  // namespace

std::string metrics_of_silent_job(std::size_t nodes) {
  Exposition out;
  begin_with_job(out, false);
  for (std::size_t node = 0; node < nodes; ++node) out.add(label(node_id(node)), 0);
  return out.text();
}

std::string status_metrics(const JobStatus& survey, const Diagnosis& diagnosis) {
  Exposition out;
  std::vector<const Status*> nodes;
  begin_with_job(out, true);
  for (const NodeId node : survey.first_map.live_nodes()) {
    const auto& status = survey.latest[index(node)].status;
    out.add(label(node), status ? 1 : 0);
    if (status) nodes.push_back(&*status);
  }
  for (const auto& [name, help, value, needs_emulation] : kNodeMetrics) {
    out.begin(name, help);
    for (const Status* status : nodes) out.add(label(status->node), value(*status));
  }
  for (const auto& [name, help, value, needs_emulation] : kLinkMetrics) {
    out.begin(name, help);
    for (const Status* status : nodes) {
      if (needs_emulation && !status->emulated) continue;
      for (const End& end : status->neighbours) {
        out.add(fmt::format(R"({},neighbour="{}")", label(status->node), index(end.node)),
                value(end));
      }
    }
  }
  add_verdicts(out, diagnosis);
  return out.text();
}

}  // namespace gridcast::observe

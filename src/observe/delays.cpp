// What the two rounds of a survey differ by, in the counters of lost time.
#include <fmt/format.h>

#include <algorithm>

#include "observe/diagnosis.hpp"
#include "observe/wording.hpp"

namespace gridcast::observe {
namespace {

using engine::Status;

// Of the second or so between the rounds. A healthy job on a busy machine loses less.
constexpr Duration kWorthMention = std::chrono::milliseconds(100);

void add_node(const Status& before, const Status& now, std::vector<Delay>& delays) {
  const Duration late = now.late - before.late;
  const Duration stolen = now.stolen - before.stolen;
  if (std::max(late, stolen) < kWorthMention) return;
  delays.push_back(
      {now.node, std::nullopt, std::max(late, stolen),
       fmt::format(
           "node {} woke {} late in all; it waited {} for a core, and {} was stolen from each",
           index(now.node), short_time(late),
           short_time(std::max(Duration(), now.run_queue_wait - before.run_queue_wait)),
           short_time(stolen))});
}

void add_link(NodeId node, const Status::Neighbour& before, const Status::Neighbour& now,
              std::vector<Delay>& delays) {
  const Duration backed_up = now.sent.backed_up - before.sent.backed_up;
  if (backed_up < kWorthMention) return;
  delays.push_back({node, now.node, backed_up,
                    fmt::format("link {}>{} was backed up for {}, and stalled for {}; {}, {}",
                                index(node), index(now.node), short_time(backed_up),
                                short_time(now.sent.stalled - before.sent.stalled),
                                counted(now.sent.retransmissions - before.sent.retransmissions,
                                        "retransmission"),
                                counted(now.sent.timeouts - before.sent.timeouts, "timeout"))});
}

}  // namespace

std::vector<Delay> find_delays(const JobStatus& survey) {
  std::vector<Delay> delays;
  for (std::size_t node = 0; node < std::min(survey.earlier.size(), survey.latest.size()); ++node) {
    const std::optional<Status>& before = survey.earlier[node].status;
    const std::optional<Status>& now = survey.latest[node].status;
    // A node that was restarted between the rounds counts from 0 again.
    if (!before || !now || now->successes < before->successes) continue;
    add_node(*before, *now, delays);
    for (std::size_t at = 0; at < std::min(before->neighbours.size(), now->neighbours.size());
         ++at) {
      add_link(now->node, before->neighbours[at], now->neighbours[at], delays);
    }
  }
  std::ranges::stable_sort(delays, std::greater(), &Delay::lost);
  return delays;
}

}  // namespace gridcast::observe

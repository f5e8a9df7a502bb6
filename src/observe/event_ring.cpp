#include "observe/event_ring.hpp"

#include <algorithm>

namespace gridcast::observe {
namespace {

constexpr std::size_t kPointsPerCollective = 6;
constexpr std::size_t kIncidents = 256;  // Some sixty new maps.
constexpr std::size_t kFailures = 64;
constexpr std::size_t kNames = 256;
// A link that rests for less than this counts as busy throughout.
constexpr Duration kShortestRest = std::chrono::milliseconds(1);

template <class T, class Loop>
void append(std::vector<T>& all, const Loop& loop) {
  all.insert(all.end(), loop.begin(), loop.end());
}

}  // namespace

EventRing::EventRing(Recording blank, std::size_t length)
    : blank_(std::move(blank)),
      routine_(length * kPointsPerCollective),
      incidents_(kIncidents),
      calls_(length),
      failures_(kFailures),
      named_(kNames) {
  for (Loop<Burst>& link : bursts_) link.set_capacity(length);
}

void EventRing::observe(const Event& event, Time now) {
  if (event.kind == EventKind::took_ranks) blank_.home = node_id(event.subject);
  (event.kind <= EventKind::failed ? routine_ : incidents_).push_back({event, now});
}

void EventRing::remark(std::string_view text, Time now) {
  if (blank_.remarks.size() == kFailures) blank_.remarks.erase(blank_.remarks.begin());
  blank_.remarks.emplace_back(now, text);
}

void EventRing::issued(engine::Slot slot, const engine::CollectiveArgs& issue, Time now) {
  calls_.push_back({.slot = slot,
                    .collective = issue.collective,
                    .called = now,
                    .outcome = {.communicator = issue.communicator, .sequence = issue.sequence}});
}

void EventRing::finished(engine::Slot slot, const engine::Finished& outcome, Time now) {
  if (outcome.created) opened(*outcome.created);
  const auto call = std::find_if(calls_.rbegin(), calls_.rend(), [&](const RecordedCall& made) {
    return !made.returned && made.slot == slot && made.outcome.sequence == outcome.sequence &&
           made.outcome.communicator == outcome.communicator;
  });
  if (call == calls_.rend()) return;
  call->returned = now;
  call->outcome = outcome;
  call->outcome.created.reset();
  if (!is_news(outcome.error)) return;
  failures_.push_back(std::move(*call));
  calls_.erase(std::prev(call.base()));
}

void EventRing::opened(const engine::Opened& communicator) {
  auto& names = blank_.communicators;
  const bool is_new = names.emplace(communicator.id, communicator.path).second;
  if (!is_new || communicator.id == engine::CommunicatorId::world) return;
  if (named_.full()) names.erase(named_.front());
  named_.push_back(communicator.id);
}

void EventRing::transmitted(Direction direction, Time begin, Time end, std::size_t bytes) {
  Loop<Burst>& link = bursts_[index(direction)];
  if (link.empty() || begin - link.back().end >= kShortestRest) {
    link.push_back({direction, begin, end});
  }
  link.back().end = std::max(link.back().end, end);
  link.back().bytes += bytes;
  last_burst_ = &link.back();
}

Recording EventRing::recording(Time now) const {
  Recording all = blank_;
  all.taken = now;
  all.forgets_incidents = incidents_.full();
  append(all.moments, routine_);
  append(all.moments, incidents_);
  std::ranges::stable_sort(all.moments, {}, &TimedEvent::at);
  append(all.calls, calls_);
  append(all.calls, failures_);
  std::ranges::stable_sort(all.calls, {}, &RecordedCall::called);
  for (const Loop<Burst>& link : bursts_) append(all.bursts, link);
  return all;
}

}  // namespace gridcast::observe

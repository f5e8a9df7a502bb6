#include "engine/local_view.hpp"

#include <algorithm>

#include "base/checksum.hpp"
#include "engine/problem.hpp"

namespace gridcast::engine {
namespace {

constexpr std::size_t kRecentPrograms = 32;

}  // namespace

std::uint64_t fingerprint(const CollectiveArgs& call) {
  return base::checksum_of_numbers(
      call.collective, call.type, call.element, call.op, call.root, call.count, call.split_by,
      (call.place ? 1 : 0) + (call.recorded ? 2 : 0) + 4 * call.deliveries.size(), call.signature,
      base::checksum(std::as_bytes(std::span(call.counts))), base::checksum(call.name));
}

LocalView::LocalView(CommunicatorId id, std::shared_ptr<RankMap> rank_map, NodeId self)
    : id(id),
      rank_map(std::move(rank_map)),
      self(self),
      calls(this->rank_map->trees.calls(self)),
      commits(this->rank_map->trees.commits(self)) {
  if (this->rank_map->topology->prefers_rounds()) rounds = this->rank_map->trees.rounds(self);
}

LocalView LocalView::of_listener(std::shared_ptr<RankMap> world, NodeId self) {
  const auto listener = std::ranges::find(world->listeners(), self, &plan::Leaf::node);
  LocalView view(CommunicatorId::world, std::move(world), listener->parent);
  view.self = self;
  view.calls = view.commits = {.parent = listener->to_parent};
  view.rounds.reset();
  return view;
}

LocalView& LocalView::for_call(const CollectiveArgs& call) {
  if (!is_heard(call) || !rank_map->is_whole() || rank_map->listeners().empty()) return *this;
  if (!with_listeners) {
    auto wider = std::make_shared<LocalView>(*this);
    wider->rounds.reset();
    for (const plan::Leaf& listener : rank_map->listeners()) {
      if (listener.parent != self) continue;
      for (auto* routes : {&wider->listeners, &wider->calls.children, &wider->commits.children})
        routes->push_back(listener.to_parent.reversed());
    }
    with_listeners = std::move(wider);
  }
  with_listeners->stalls_in = stalls_in;
  return *with_listeners;
}

PlannedProgram LocalView::program(const std::shared_ptr<const plan::Problem>& problem, Host& host) {
  Programs& recent_programs = *programs;
  auto found = std::ranges::find_if(recent_programs, [&](const auto& recent) {
    return recent.first == problem || *recent.first == *problem;
  });
  if (found == recent_programs.end()) {
    if (recent_programs.size() == kRecentPrograms) recent_programs.pop_back();
    const auto work = [on = rank_map, problem, member = self] {
      return on->planner.program(*problem, member);
    };
    recent_programs.emplace_back(problem, start_planning(host, work));
    found = recent_programs.end() - 1;
  }
  std::rotate(recent_programs.begin(), found, found + 1);
  return recent_programs.front().second;
}

PlannedProgram LocalView::rerouted(const std::shared_ptr<RankMap>& planned_on,
                                   const plan::Problem& problem, Host& host) {
  std::erase_if(reroutings, [](const Rerouting& known) { return known.program.expired(); });
  for (const Rerouting& known : reroutings) {
    if (known.planned_on.lock() == planned_on && known.problem == problem)
      return known.program.lock();
  }
  PlannedProgram program =
      start_planning(host, [planned_on, now = rank_map, problem, member = self] {
        return planned_on->planner.rerouted(problem, member, now->planner.topology());
      });
  reroutings.push_back({planned_on, problem, program});
  return program;
}

}  // namespace gridcast::engine

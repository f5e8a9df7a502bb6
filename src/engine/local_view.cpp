#include "engine/local_view.hpp"

#include <algorithm>

#include "base/checksum.hpp"

namespace gridcast::engine {
namespace {

constexpr std::size_t kRecentPrograms = 32;

}  // namespace

std::uint64_t fingerprint(const CollectiveArgs& call) {
  return base::checksum_of_numbers(
      call.collective, call.type, call.element, call.op, call.root, call.count, call.split_by,
      (call.place ? 1 : 0) + (call.recorded ? 2 : 0), call.signature,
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

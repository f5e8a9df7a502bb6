#include "report/page_spares.hpp"

#include <fmt/format.h>

#include "observe/wording.hpp"
#include "report/result_file.hpp"

namespace gridcast::report {
namespace {

using nlohmann::json;

json holders_json(const Period& period, const RankTable& ranks) {
  json moves = json::array();
  for (const auto& [home, holder] : period.map.holders().moves()) {
    if (period.map.live(holder))
      moves.push_back(
          {{"home", home}, {"holder", holder}, {"ranks", ranks.describe_ranks_from(home)}});
  }
  return {{"timestep", period.timestep},
          {"epoch", period.epoch},
          {"map", damage_json(period.map)},
          {"idle", period.map.idle_nodes()},
          {"moves", moves}};
}

json takeover_json(const json& takeover, const RankTable& ranks) {
  std::vector<Rank> moved;
  for (const json& rank : list_at(takeover, "ranks"))
    moved.push_back(static_cast<Rank>(whole_number(rank, 0, ranks.size() - 1)));
  std::vector<NodeId> holders;
  for (const json& node : list_at(takeover, "holders"))
    holders.push_back(read_node(node, ranks.shape()));
  return {{"timestep", whole_number(takeover.at("timestep"), 0, UINT32_MAX)},
          {"cause", takeover.at("cause").get<std::string>()},
          {"ranks", observe::listed("rank", moved)},
          {"holders", observe::listed_nodes(holders)},
          {"replayed", takeover.value("replayed", false)},
          {"why_not_replayed", takeover.value("why_not_replayed", "")},
          {"lost", takeover.at("seconds_lost").get<double>()}};
}

}  // namespace

json page_spares(const json& result, const workload::Workload& workload,
                 const std::vector<Period>& periods) {
  const RankTable ranks = workload.ranks();
  if (!ranks.holders().has_spares() || periods.empty()) return nullptr;
  json spares = {{"declared", ranks.holders().spares().size()},
                 {"periods", json::array()},
                 {"takeovers", json::array()}};
  for (const Period& period : periods) {
    if (period.map.holders().spares() != ranks.holders().spares())
      throw std::invalid_argument("its maps have other spares than its grid");
    spares["periods"].push_back(holders_json(period, ranks));
  }
  if (!result.contains("takeovers")) return spares;
  for (const json& takeover : list_at(result, "takeovers"))
    spares["takeovers"].push_back(takeover_json(takeover, ranks));
  return spares;
}

}  // namespace gridcast::report

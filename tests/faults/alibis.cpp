#include "alibis.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

namespace gridcast::faults {

void Alibis::observe(NodeId node, const Event& event) {
  using enum EventKind;
  if (event.kind == evicted || event.kind == isolated || event.kind == leaving) take_away(node);
  if (event.kind != link_down && event.kind != link_distrusted) return;
  const Link link(node, node_id(event.subject));
  if (is_troubled(link)) return;
  if (event.kind == link_distrusted) return complain(link, "blamed");
  if (!away_.contains(link.first) && !away_.contains(link.second)) complain(link, "dropped");
}

bool Alibis::read(NodeId node, std::string_view line) {
  using enum EventKind;
  static const std::regex of_link(R"(: the link to node (\d+).* is (down|slow|lossy)$)");
  static const std::regex of_port(R"(: the port of node (\d+).* carries )");
  std::cmatch found;
  if (std::regex_search(line.begin(), line.end(), found, of_link)) {
    observe(node, {.kind = found[2] == "down" ? link_down : link_distrusted,
                   .subject = std::stoul(found[1])});
    return true;
  }
  if (!std::regex_search(line.begin(), line.end(), found, of_port)) return false;
  Rates rates;
  rates.set(node_id(std::stoul(found[1])), Share{50});
  judge(rates);
  return true;
}

void Alibis::judge(const Rates& rates_in_a_map) {
  for (const auto& [link, share] : rates_in_a_map.slow_links()) {
    if (!is_troubled(link)) complain(link, "blamed");
  }
  for (const auto& [node, share] : rates_in_a_map.slow_ports()) {
    if (!may_blame_port(node)) {
      complaints_.insert(fmt::format("the healthy port of node {} was blamed", index(node)));
    }
  }
}

bool Alibis::may_blame_port(NodeId node) const {
  return ports_.contains(node) || std::ranges::all_of(kDirections, [&](Direction direction) {
           const std::optional<NodeId> other = map_.across(node, direction);
           return !other || is_troubled({node, *other}) || ports_.contains(*other) ||
                  away_.contains(*other);
         });
}

void Alibis::complain(Link link, std::string_view wrong) {
  const auto [lower, higher] = std::minmax(link.first, link.second);
  complaints_.insert(
      fmt::format("the healthy link {}-{} was {}", index(lower), index(higher), wrong));
}

}  // namespace gridcast::faults

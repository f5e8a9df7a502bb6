#include "observe/wording.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace gridcast::observe {
namespace {

constexpr std::size_t kMostListed = 8;

// Three digits, in the first of the units, each a thousand times the last, in which they fit.
std::string scaled(double amount, std::initializer_list<std::string_view> units) {
  const auto* unit = units.begin();
  for (; amount >= 999.5 && unit + 1 != units.end(); ++unit) amount /= 1000;
  if (amount >= 999.5) return fmt::format("{:.0f} {}", amount, *unit);
  return fmt::format("{:.3g} {}", amount, *unit);
}

}  // namespace

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string short_time(Duration time) { return scaled(seconds(time) * 1e6, {"us", "ms", "s"}); }

std::string share_sent_text(std::uint64_t sent_bytes, std::uint64_t plain_bytes) {
  const auto plain = static_cast<double>(plain_bytes);
  return fmt::format("{:.0f}% of {} was sent", 100 * static_cast<double>(sent_bytes) / plain,
                     short_size(plain));
}

std::string short_size(double bytes) { return scaled(bytes, {"B", "kB", "MB", "GB", "TB"}); }

std::string listed(std::string_view noun, std::vector<int> numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  std::vector<std::string> runs;
  for (auto first = numbers.begin(); first != numbers.end();) {
    if (runs.size() == kMostListed) {
      runs.push_back(fmt::format("... ({} in all)", numbers.size()));
      break;
    }
    auto last = first;
    while (last + 1 != numbers.end() && last[1] == *last + 1) ++last;
    runs.push_back(first == last ? fmt::to_string(*first) : fmt::format("{}-{}", *first, *last));
    first = last + 1;
  }
  return fmt::format("{}{} {}", noun, numbers.size() == 1 ? "" : "s", fmt::join(runs, ", "));
}

std::string listed_nodes(const std::vector<NodeId>& nodes) {
  std::vector<int> numbers(nodes.size());
  std::ranges::transform(nodes, numbers.begin(),
                         [](NodeId node) { return static_cast<int>(node); });
  return listed("node", std::move(numbers));
}

Hosts unless_all_one(Hosts hosts) {
  if (std::ranges::adjacent_find(hosts, std::not_equal_to()) == hosts.end()) hosts.clear();
  return hosts;
}

std::string describe_node(const Shape& shape, NodeId node, const Hosts& hosts) {
  return shape.describe(node) + (index(node) < hosts.size() ? " of " + hosts[index(node)] : "");
}

std::string signal_name(int signal) {
  const char* name = ::sigabbrev_np(signal);
  return name == nullptr ? fmt::format("signal {}", signal) : fmt::format("SIG{}", name);
}

std::string_view health_name(LinkHealth health) {
  constexpr std::array<std::string_view, 4> kNames = {"good", "silent", "lossy", "slow"};
  const auto number = static_cast<std::size_t>(health);  // It may come from a file, or the wire.
  return number < kNames.size() ? kNames[number] : "unknown";
}

std::string describe_damage(const Map& map) {
  std::string text = map.shape().describe();
  if (const auto dead = map.dead_nodes(); !dead.empty()) text += " without " + listed_nodes(dead);
  if (map.holders().has_spares())
    text += ", begun with " + counted(map.holders().spares().size(), "spare");
  std::vector<std::string> cuts;
  for (const auto& [from, to] : map.cuts()) {
    cuts.push_back(fmt::format("{}-{}", index(from), index(to)));
  }
  if (!cuts.empty()) text += ", with " + counted(cuts.size(), "cut");
  if (!cuts.empty() && cuts.size() <= kMostListed)
    text += fmt::format(" ({})", fmt::join(cuts, ", "));
  const Rates& rates = map.rates();
  const std::size_t slow = rates.slow_links().size() + rates.slow_ports().size();
  if (slow > kMostListed) return fmt::format("{}, with {} slow links and ports", text, slow);
  return slow == 0 ? text : fmt::format("{}, with {}", text, rates.describe());
}

}  // namespace gridcast::observe

#include "report/page.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "observe/wording.hpp"
#include "report/page_machines.hpp"
#include "report/page_schedules.hpp"
#include "report/page_spares.hpp"
#include "report/result_file.hpp"

namespace gridcast::report {
namespace {

using nlohmann::json;
using observe::counted;

constexpr std::string_view kMarker = "RESULTS_GO_HERE";

std::string short_seconds(const json& seconds) {
  constexpr double kYear = 365.0 * 24 * 3600;
  const std::chrono::duration<double> time(std::clamp(seconds.get<double>(), 0.0, kYear));
  return observe::short_time(std::chrono::round<Duration>(time));
}

std::uint64_t number_in(const json& entry) {
  return whole_number(entry.at("timestep"), 0, UINT32_MAX);
}

// What the page's scripts are given about one result. Nothing is passed on without being read as
// the type that they expect.
class PageData {
 public:
  explicit PageData(const json& result)
      : result_(result),
        workload_(read_workload(result.at("workload"))),
        shape_(workload_.map.shape()),
        timesteps_(list_at(result, "timesteps")),
        first_(timesteps_.empty() ? 0 : number_in(timesteps_.front())) {}

  json make() const {
    const json& window = result_.at("workload").at("window_seconds");
    const std::vector<Period> maps = periods();
    return {{"label", label()},
            {"algorithms", algorithms_asked()},
            {"simulated", result_.at("simulated").get<bool>()},
            {"scale", whole_number(result_.at("scale"), 1, UINT32_MAX)},
            {"description", description()},
            {"grid", {{"rows", shape_.rows}, {"columns", shape_.columns}, {"wrap", shape_.wrap}}},
            {"window", window.is_null() ? json() : json(window.get<double>())},
            {"counts", counts()},
            {"problems", result_.at("problems").get<std::vector<std::string>>()},
            {"damage", damage_json(all_damage(maps))},
            {"links", links()},
            {"bad_links", bad_links()},
            {"first", first_},
            {"timesteps", timesteps()},
            {"events", events()},
            {"causes", causes()},
            {"advice", result_.at("summary").value("advice", "")},
            {"machines", page_machines(result_)},
            {"spares", page_spares(result_, workload_, maps)},
            {"steps", steps()},
            {"schedules", page_schedules(workload_, maps)}};
  }

 private:
  std::set<std::string> algorithms_asked() const {
    std::set<std::string> asked;
    for (const auto& [op, name] : read_algorithms(result_.at("workload"))) asked.insert(name);
    return asked;
  }

  std::string label() const {
    const std::set<std::string> asked = algorithms_asked();
    if (asked.empty()) return workload_.name;
    return fmt::format("{} ({})", workload_.name, fmt::join(asked, ", "));
  }

  std::string description() const {
    const auto number = [&](const char* key) {
      return whole_number(result_.at(key), 0, UINT32_MAX);
    };
    std::string text =
        fmt::format("{} on a {}, ", counted(timesteps_.size(), "timestep"), shape_.describe());
    text += result_.at("simulated").get<bool>()
                ? "simulated"
                : fmt::format("as {} processes on {}", number("processes"),
                              counted(number("machines"), "machine"));
    if (number("scale") > 1) text += fmt::format(", at scale 1/{}", number("scale"));
    if (result_.at("summary").at("cpu_bound").get<bool>()) text += ". The host's CPU set the time";
    return text + '.';
  }

  // With emulation off, links count neither conflicts nor flows.
  json if_measured(const json& count) const {
    return result_.at("emulated").get<bool>() ? json(whole_number(count, 0, UINT64_MAX)) : json();
  }

  json counts() const {
    json all;
    for (const char* key : {"link_conflicts", "max_flows_per_link"}) {
      all[key] = if_measured(result_.at(key));
    }
    for (const char* key :
         {"missed_windows", "wrong_results", "split_outcomes", "order_violations"}) {
      all[key] = whole_number(result_.at(key), 0, UINT64_MAX);
    }
    // Results from before reruns were counted have none.
    const auto reruns = result_.find("reruns");
    all["reruns"] = reruns == result_.end() ? json() : json(whole_number(*reruns, 0, UINT64_MAX));
    for (const char* key : {"plain_bytes", "sent_bytes"})
      all[key] = result_.contains(key) ? whole_number(result_.at(key), 0, UINT64_MAX) : 0;
    return all;
  }

  std::vector<std::string> bad_links() const {
    std::vector<std::string> all;
    if (!result_.contains("bad_links")) return all;
    for (const json& bad : list_at(result_, "bad_links")) {
      all.push_back(fmt::format("The link between {} and {} was {} from timestep {} to {}.",
                                shape_.describe(read_node(bad.at("link").at(0), shape_)),
                                shape_.describe(read_node(bad.at("link").at(1), shape_)),
                                bad.at("health").get<std::string>(),
                                whole_number(bad.at("first_timestep"), 0, UINT32_MAX),
                                whole_number(bad.at("last_timestep"), 0, UINT32_MAX)));
    }
    return all;
  }

  std::vector<Period> periods() const {
    std::vector<Period> all;
    for (const json& map : list_at(result_, "maps")) {
      Period period{static_cast<std::uint32_t>(whole_number(map.at("epoch"), 0, UINT32_MAX)),
                    static_cast<std::uint32_t>(whole_number(map.at("timestep"), 0, UINT32_MAX)),
                    read_map(map, shape_)};
      period.algorithms = algorithms_under(period.epoch);
      all.push_back(std::move(period));
    }
    return all;
  }

  // The last timestep of an epoch is the likeliest to have run wholly under it.
  std::vector<std::string> algorithms_under(std::uint32_t epoch) const {
    const auto last = std::find_if(timesteps_.rbegin(), timesteps_.rend(),
                                   [&](const json& one) { return one.at("epoch") == epoch; });
    Algorithms asked = read_algorithms(result_.at("workload"));
    std::vector<std::string> names;
    for (const workload::WorkloadStep& step : workload_.steps) {
      if (last != timesteps_.rend()) {
        names.push_back(steps_of(*last).at(names.size()).at("algorithm"));
      } else {
        names.push_back(has_schedule(step) ? asked[step.collective()] : "");
      }
    }
    return names;
  }

  Map all_damage(const std::vector<Period>& periods) const {
    Map all = workload_.map;
    for (const Period& period : periods) {
      for (const NodeId node : period.map.dead_nodes()) all.set_live(node, false);
      for (const Link& link : period.map.cuts()) all.cut(link);
    }
    return all;
  }

  json links() const {
    json all = json::array();
    for (const json& link : list_at(result_, "links")) {
      const NodeId node = read_node(link.at("node"), shape_);
      const auto direction = shape_.direction(node, read_node(link.at("to"), shape_));
      if (!direction) throw std::invalid_argument("it has a link that the grid lacks");
      all.push_back({{"node", node},
                     {"direction", *direction},
                     {"bytes", link.at("data_bytes").get<double>()},
                     {"conflicts", if_measured(link.at("conflicts"))},
                     {"flows", if_measured(link.at("max_flows"))}});
    }
    return all;
  }

  json timesteps() const {
    json all = json::array();
    for (const json& timestep : timesteps_) {
      all.push_back({{"seconds", timestep.at("seconds").get<double>()},
                     {"bound", timestep.at("bound_seconds").get<double>()},
                     {"sent_bound", timestep.value("sent_bound_seconds", 0.0)},
                     {"causes", json::array()}});
    }
    if (!result_.contains("slow_timesteps")) return all;
    for (const json& slow : list_at(result_, "slow_timesteps")) {
      const std::uint64_t number = number_in(slow);
      if (number < first_ || number - first_ >= all.size()) continue;
      for (const json& cause : list_at(slow, "causes")) {
        all[number - first_]["causes"].push_back(cause.at("text").get<std::string>());
      }
    }
    return all;
  }

  // Null for a result from before causes were sought.
  json causes() const {
    const json& summary = result_.at("summary");
    return summary.contains("causes") ? json(summary.at("causes").get<std::vector<std::string>>())
                                      : json();
  }

  // In timesteps, with the fraction of one that had passed.
  double position(const json& event) const {
    const std::uint64_t number = number_in(event);
    if (number < first_ || number - first_ >= timesteps_.size())
      return static_cast<double>(std::clamp(number, first_, first_ + timesteps_.size()));
    const json& timestep = timesteps_[number - first_];
    const double passed =
        event.at("at_seconds").get<double>() - timestep.at("began_seconds").get<double>();
    const double length = timestep.at("seconds");
    return static_cast<double>(number) + (length > 0 ? std::clamp(passed / length, 0.0, 0.99) : 0);
  }

  std::string fault_text(const json& fault) const {
    std::vector<NodeId> nodes;
    for (const json& node : list_at(fault, "nodes")) nodes.push_back(read_node(node, shape_));
    std::vector<std::string> targets;
    if (!nodes.empty()) targets.push_back(observe::listed_nodes(nodes));
    for (const json& link : list_at(fault, "links")) {
      targets.push_back(fmt::format("link {}-{}", index(read_node(link.at(0), shape_)),
                                    index(read_node(link.at(1), shape_))));
    }
    const json& duration = fault.at("duration_seconds");
    return fmt::format("{} {}{}", fault.at("kind").get<std::string>(), fmt::join(targets, ", "),
                       duration > 0 ? " for " + short_seconds(duration) : "");
  }

  json events() const {
    std::multimap<double, std::pair<const char*, std::string>> ordered;
    for (const json& fault : list_at(result_, "faults")) {
      ordered.insert({position(fault), {"fault", fault_text(fault)}});
    }
    for (const json& map : list_at(result_, "recoveries")) {
      ordered.insert(
          {position(map),
           {"new map",
            fmt::format("map {}, {} after the {}", whole_number(map.at("epoch"), 0, UINT32_MAX),
                        short_seconds(map.at("seconds")), map.at("cause").get<std::string>())}});
    }
    json all = json::array();
    for (const auto& [at, event] : ordered) {
      all.push_back({{"at", at}, {"kind", event.first}, {"text", event.second}});
    }
    return all;
  }

  json steps() const {
    json all = json::array();
    for (const workload::WorkloadStep& step : workload_.steps) {
      double seconds = 0;
      double bound = 0;
      std::set<std::string> algorithms;
      for (const json& timestep : timesteps_) {
        const json ran = steps_of(timestep).at(all.size());
        seconds += ran.at("seconds").get<double>() / static_cast<double>(timesteps_.size());
        bound += ran.at("bound_seconds").get<double>() / static_cast<double>(timesteps_.size());
        algorithms.insert(ran.at("algorithm").get<std::string>());
      }
      const std::string repeats = step.repeat > 1 ? fmt::format("{} × ", step.repeat) : "";
      all.push_back({{"title", repeats + step_title(step)},
                     {"algorithms", algorithms},
                     {"seconds", seconds},
                     {"bound", bound}});
    }
    return all;
  }

  const json& result_;
  const workload::Workload workload_;
  const Shape& shape_;
  const json& timesteps_;
  const std::uint64_t first_;  // A job that went on from disk begins with a later timestep than 0.
};

// The parser's own message quotes the file, which may hold codes for the terminal.
json page_data(const std::filesystem::path& file) {
  // A week's result may be of any size, so it is not read whole before it is judged.
  std::ifstream in(file);
  if (in.peek(); in.fail()) throw std::invalid_argument("cannot read the file " + file.string());
  const auto foreign = [&](std::string_view why) {
    return std::invalid_argument(
        fmt::format("{} is not a result of `gridcast bench --json`: {}", file.string(), why));
  };
  try {
    const json result = json::parse(in);
    return PageData(result).make();
  } catch (const json::parse_error& error) {
    throw foreign(in.eof() ? "it ends too soon, so it may be truncated"
                           : fmt::format("byte {} is not JSON", error.byte));
  } catch (const json::exception& error) {
    const std::string_view why = error.what();
    throw foreign(why.substr(why.find("] ") + 2));
  } catch (const std::invalid_argument& error) {
    throw foreign(error.what());
  }
}

// With no "<" in it, nothing can end its script element or open a comment there.
std::string inert(const json& data) {
  std::string text;
  for (const char letter : data.dump(-1, ' ', false, json::error_handler_t::replace)) {
    letter == '<' ? text += "\\u003c" : text += letter;
  }
  return text;
}

}  // namespace

std::string make_page(std::span<const std::filesystem::path> results) {
  json all = json::array();
  for (const std::filesystem::path& file : results) all.push_back(page_data(file));
  if (all.size() == 2 && all[0]["label"] == all[1]["label"]) {
    for (const std::size_t at : {0, 1}) all[at]["label"] = results[at].string();
  }
  std::string page(page_template());
  return page.replace(page.find(kMarker), kMarker.size(), inert(all));
}

}  // namespace gridcast::report

#include "report/page_machines.hpp"

#include <fmt/format.h>

#include <set>

#include "report/result_file.hpp"

namespace gridcast::report {
namespace {

using nlohmann::json;

constexpr std::array kAveraged = {"steal",    "busy",      "run_queue_wait", "port_time_lost",
                                  "bytes_in", "bytes_out", "retransmissions"};

struct Totals {
  std::map<std::string, double> sums;
  double longest_stall = 0;
  std::size_t timesteps = 0;
  std::size_t named = 0;
};

using Machines = std::map<std::uint64_t, Totals>;

void add_table(const json& table, Machines& machines) {
  const auto columns = table.at("columns").get<std::vector<std::string>>();
  for (const json& row : list_at(table, "rows")) {
    const auto cell = [&](const char* name) -> const json& {
      return row.at(std::ranges::find(columns, name) - columns.begin());
    };
    Totals& totals = machines[whole_number(cell("machine"), 0, UINT32_MAX)];
    for (const char* name : kAveraged) totals.sums[name] += cell(name).get<double>();
    totals.longest_stall = std::max(totals.longest_stall, cell("longest_stall").get<double>());
    ++totals.timesteps;
  }
}

void count_mentions(const json& slow_timestep, Machines& machines) {
  std::set<std::uint64_t> named;
  for (const json& cause : list_at(slow_timestep, "causes")) {
    for (const char* end : {"machine", "to_machine"}) {
      if (cause.contains(end)) named.insert(whole_number(cause.at(end), 0, UINT32_MAX));
    }
  }
  for (auto& [number, totals] : machines) totals.named += named.count(number);
}

}  // namespace

json page_machines(const json& result) {
  Machines machines;
  for (const json& timestep : list_at(result, "timesteps")) {
    const auto table = timestep.find("machines");
    if (table != timestep.end() && !table->is_null()) add_table(*table, machines);
  }
  json all = json::array();
  if (machines.empty()) return all;
  for (const json& slow : list_at(result, "slow_timesteps")) count_mentions(slow, machines);
  for (const auto& [number, totals] : machines) {
    const auto name = list_at(result, "machine_names").at(number).get<std::string>();
    json& row = all.emplace_back(json{{"name", fmt::format("{} ({})", number, name)},
                                      {"longest_stall", totals.longest_stall},
                                      {"named", totals.named}});
    for (const auto& [column, sum] : totals.sums) {
      row[column] = sum / static_cast<double>(totals.timesteps);
    }
  }
  return all;
}

}  // namespace gridcast::report

// fault-schedules SEED tells one schedule's whole story. fault-schedules FIRST COUNT prints a line
// of JSON for each seed, for tools/fault-campaign.
#include <iostream>
#include <nlohmann/json.hpp>

#include "cpu_limit.hpp"
#include "schedule.hpp"

int main(int count, char** arguments) {
  using namespace gridcast::faults;
  if (count != 2 && count != 3) {
    std::cerr << "usage: fault-schedules SEED | FIRST COUNT\n";
    return 2;
  }
  const std::uint64_t first = std::stoull(arguments[1]);
  if (count == 2) {
    const Verdict verdict = run_schedule(first, &std::cout);
    for (const std::string& complaint : verdict.complaints) std::cout << complaint << '\n';
    return verdict.complaints.empty() ? 0 : 1;
  }
  for (std::uint64_t seed = first; seed < first + std::stoull(arguments[2]); ++seed) {
    const CpuLimit limit;
    const Verdict verdict = run_schedule(seed);
    std::cout << nlohmann::json{{"complaints", verdict.complaints},
                                {"fingerprint", verdict.fingerprint},
                                {"tally", verdict.tally}}
              << std::endl;
  }
}

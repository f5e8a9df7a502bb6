// What a trial found, and what it covered.
#pragma once

#include "history/checker.hpp"

namespace gridcast::faults {

using EventCounts = std::map<std::string, std::size_t>;

struct Verdict {
  std::vector<std::string> complaints;
  EventCounts tally;
  // Of every line of a simulated history and, if HASH_PACKETS is set, of every packet.
  std::uint64_t fingerprint = 0;

  void add(const history::Checker& checker) {
    for (const history::Breach& breach : checker.breaches())
      complaints.push_back(breach.describe());
    for (const auto& [error, count] : checker.outcomes()) tally["outcomes." + error] += count;
    tally["results_compared_with_earlier_bits"] += checker.repeated_results();
  }
};

}  // namespace gridcast::faults

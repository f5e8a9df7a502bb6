#include "summary.hpp"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <sstream>

#include "host.hpp"

namespace gridcast::mpi {
namespace {

// By function and reason. A call that was taken has no reason.
template <class Text>
using Tally = std::map<std::pair<Text, Text>, std::uint64_t>;

bool counting = false;
std::mutex mutex;
// Never destroyed, since another library's destructor may make calls after this one's have run.
Tally<std::string_view>& own() {
  static auto* const calls = new Tally<std::string_view>;
  return *calls;
}

struct Totals {
  Tally<std::string> calls;
  std::uint64_t taken = 0;
  std::uint64_t passed_on = 0;
  std::uint64_t bytes = 0;
  std::uint64_t conflicts = 0;
};

std::string own_report(const Communicator* world) {
  Statistics::Link sum;
  if (world != nullptr && world->rank() % world->grid().ranks_per_node == 0) {
    for (const Statistics::Link& link : world->statistics().links) {
      sum.data_bytes += link.data_bytes;
      sum.conflicts += link.conflicts;
    }
  }
  std::string report = fmt::format("{} {}\n", sum.data_bytes, sum.conflicts);
  for (const auto& [what, calls] : own()) {
    report += fmt::format("{} {}:{}\n", calls, what.first, what.second);
  }
  return report;
}

void add(Totals& totals, const std::string& report) {
  std::istringstream in(report);
  std::uint64_t bytes = 0;
  std::uint64_t conflicts = 0;
  in >> bytes >> conflicts;
  totals.bytes += bytes;
  totals.conflicts += conflicts;
  std::uint64_t calls = 0;
  std::string function;
  std::string reason;
  while (in >> calls >> std::ws && std::getline(in, function, ':') && std::getline(in, reason)) {
    totals.calls[{function, reason}] += calls;
    (reason.empty() ? totals.taken : totals.passed_on) += calls;
  }
}

}  // namespace

void start_counting() { counting = true; }

void count_taken(const char* function) { count_passed_on(function, ""); }

void count_passed_on(const char* function, const char* reason) {
  if (!counting) return;
  const std::scoped_lock lock(mutex);
  ++own()[{function, reason}];
}

void print_summary(const Communicator* world) {
  if (!counting) return;
  const std::vector<std::string> reports = host_allgather(own_report(world));
  if (world_rank() != 0) return;
  Totals totals;
  for (const std::string& report : reports) add(totals, report);
  const std::string conflicts = world != nullptr && world->statistics().emulated
                                    ? fmt::format(" with {} conflicts", totals.conflicts)
                                    : "; conflicts not measured";
  std::string text = fmt::format(
      "gridcast: took {} calls and passed on {}, over all {} ranks; "
      "its links carried {} bytes{}\n",
      totals.taken, totals.passed_on, reports.size(), totals.bytes, conflicts);
  for (const auto& [what, calls] : totals.calls) {
    const auto& [function, reason] = what;
    text += fmt::format("gridcast:   MPI_{:<22} {:>10} {}\n", function, calls,
                        reason.empty() ? "taken" : "passed on: " + reason);
  }
  std::fputs(text.c_str(), stderr);
}

}  // namespace gridcast::mpi

#include "summary.hpp"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <sstream>
#include <utility>

#include "datatype.hpp"
#include "over_provider.hpp"

namespace gridcast::mpi {
namespace {

using Clock = std::chrono::steady_clock;

struct Amount {
  std::uint64_t calls = 0;
  std::uint64_t bytes = 0;
  double seconds = 0;
  double long_seconds = 0;  // In those of the calls that were long enough to gain.

  void add(const Amount& more) {
    calls += more.calls;
    bytes += more.bytes;
    seconds += more.seconds;
    long_seconds += more.long_seconds;
  }
};

// By reason and function. A call that was taken has no reason, and so comes first.
template <class Text>
using Tally = std::map<std::pair<Text, Text>, Amount>;

std::optional<Clock::time_point> counting_since;
std::mutex mutex;
// Never destroyed, since another library's destructor may make calls after this one's have run.
Tally<std::string_view>& own() {
  static auto* const calls = new Tally<std::string_view>;
  return *calls;
}

double seconds_since(Clock::time_point then) {
  return std::chrono::duration<double>(Clock::now() - then).count();
}

// Over all ranks.
struct Totals {
  Tally<std::string> lines;
  Amount taken;
  Amount passed_on;
  Amount never_offered;  // Point-to-point, above all.
  double run_seconds = 0;
  std::uint64_t link_bytes = 0;
  std::uint64_t conflicts = 0;
};

std::string own_report(const Communicator* world, double run_seconds) {
  Statistics::Link sum;
  if (world != nullptr && world->rank() % world->grid().ranks_per_node == 0) {
    for (const Statistics::Link& link : world->statistics().links) {
      sum.data_bytes += link.data_bytes;
      sum.conflicts += link.conflicts;
    }
  }
  std::string report = fmt::format("{} {} {}\n", run_seconds, sum.data_bytes, sum.conflicts);
  for (const auto& [what, amount] : own()) {
    report += fmt::format("{} {} {} {} {}:{}\n", amount.calls, amount.bytes, amount.seconds,
                          amount.long_seconds, what.second, what.first);
  }
  return report;
}

void add(Totals& totals, const std::string& report) {
  std::istringstream in(report);
  in.imbue(std::locale::classic());
  double run_seconds = 0;
  std::uint64_t bytes = 0;
  std::uint64_t conflicts = 0;
  in >> run_seconds >> bytes >> conflicts;
  totals.run_seconds += run_seconds;
  totals.link_bytes += bytes;
  totals.conflicts += conflicts;
  Amount amount;
  std::string function;
  std::string reason;
  while (in >> amount.calls >> amount.bytes >> amount.seconds >> amount.long_seconds >> std::ws &&
         std::getline(in, function, ':') && std::getline(in, reason)) {
    totals.lines[{reason, function}].add(amount);
    const bool offered = reason != kPointToPoint && reason != kNeverOffered;
    (reason.empty() ? totals.taken : offered ? totals.passed_on : totals.never_offered).add(amount);
  }
}

// Time in a call includes waiting for late ranks, which no collective can save. So this gives only
// an upper limit.
std::string verdict(const Totals& totals) {
  constexpr double kLeastPercent = 3;
  const double taken = 100 * totals.taken.long_seconds / totals.run_seconds;
  const double missed = 100 * totals.passed_on.long_seconds / totals.run_seconds;
  if (taken >= kLeastPercent) {
    return fmt::format(
        "this program can gain: it spent {:.0f}% of its time in long broadcasts and sums that "
        "Gridcast took. Time it without the drop-in to see how much",
        taken);
  }
  if (taken + missed >= kLeastPercent) {
    return fmt::format(
        "this program cannot gain as it was run: it spent {:.0f}% of its time in long broadcasts "
        "and sums, which stayed with the host for the reasons above",
        missed);
  }
  return fmt::format(
      "this program cannot gain: it spent only {:.1f}% of its time in long broadcasts and sums",
      taken + missed);
}

}  // namespace

void start_counting() { counting_since = Clock::now(); }

bool counting() { return counting_since.has_value(); }

void CountedCall::begin(const char* function, MPI_Count count, MPI_Datatype type) {
  if (in_forked_child()) return;  // The mutex may have been held at the fork.
  function_ = function;
  bytes_ = bytes_in(count, type);
  began_ = Clock::now();
}

void CountedCall::end() const {
  const double seconds = seconds_since(began_);
  const std::scoped_lock lock(mutex);
  own()[{reason_, function_}].add({1, bytes_, seconds, is_long_ ? seconds : 0});
}

std::optional<OwnSummary> stop_counting(const Communicator* world) {
  if (!counting_since) return std::nullopt;
  const double run_seconds = seconds_since(*std::exchange(counting_since, std::nullopt));
  return OwnSummary{own_report(world, run_seconds),
                    world != nullptr && world->statistics().emulated};
}

void print_summary(const OwnSummary& mine) {
  const std::vector<std::string> reports = gather_in_finalize(mine.report);
  if (world_rank() != 0) return;
  Totals totals;
  for (const std::string& report : reports) add(totals, report);
  const std::string conflicts = mine.counts_conflicts
                                    ? fmt::format(" with {} conflicts", totals.conflicts)
                                    : "; conflicts not measured";
  std::string text = fmt::format(
      "gridcast: left {} calls to the host, of which {} were no blocking collectives\n"
      "gridcast: took {} calls and passed on {} among the blocking collectives, over all {} ranks; "
      "its links carried {} bytes{}\n",
      totals.never_offered.calls + totals.passed_on.calls, totals.never_offered.calls,
      totals.taken.calls, totals.passed_on.calls, reports.size(), totals.link_bytes, conflicts);
  const auto ranks = double(reports.size());
  text += fmt::format("gridcast:   {:<26} {:>10} {:>14} {:>9}, of {:.3f}\n", "", "calls", "bytes",
                      "s a rank", totals.run_seconds / ranks);
  const auto print = [&](std::string_view what, const Amount& amount, std::string_view fate) {
    text += fmt::format("gridcast:   {:<26} {:>10} {:>14} {:>9.3f}{}{}\n", what, amount.calls,
                        amount.bytes, amount.seconds / ranks, fate.empty() ? "" : " ", fate);
  };
  for (const auto& [what, amount] : totals.lines) {
    const auto& [reason, function] = what;
    print("MPI_" + function, amount, reason.empty() ? "taken" : "passed on: " + reason);
  }
  print("collectives taken", totals.taken, "");
  print("collectives passed on", totals.passed_on, "");
  print("point-to-point and others", totals.never_offered, "");
  if (provided_rank() == nullptr) text += fmt::format("gridcast: {}\n", verdict(totals));
  std::fputs(text.c_str(), stderr);
}

}  // namespace gridcast::mpi

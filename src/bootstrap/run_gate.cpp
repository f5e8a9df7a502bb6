#include "bootstrap/run_gate.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <random>

namespace gridcast::bootstrap {
namespace {

using config::RunId;

// A process that tries join() again is still the same founder, and its forked child is another.
std::uint64_t this_process() {
  static const std::uint64_t nonce = [] {
    std::random_device random;
    return std::uniform_int_distribution<std::uint64_t>()(random);
  }();
  return nonce + ::getpid();
}

}  // namespace

RunGate::RunGate(const config::Settings& settings)
    : settings_(settings), run_(settings.run), process_(this_process()) {}

Credentials RunGate::credentials(Direction side) const {
  return {run_, settings_.stage, process_, met_[index(side)]};
}

RunGate::Verdict RunGate::judge(Direction side, const Credentials& theirs) const {
  const Credentials mine = credentials(side);
  const NodeId self = settings_.node();
  const std::size_t own = index(self);
  const std::size_t other = index(settings_.shape.neighbour(self, side).value_or(self));
  if (mine.stage != theirs.stage) {
    return {fmt::format(
        "node {} is in join() number {} since it was started, and node {} in number {}. For a "
        "restarted script to skip a program, give each its own GRIDCAST_JOB_NAME. After an "
        "eviction, call rejoin()",
        own, mine.stage + 1, other, theirs.stage + 1)};
  }
  if (mine.run != RunId::none && theirs.run != RunId::none) {
    if (mine.run == theirs.run) return {};
    return {fmt::format("node {} is of run {}, and node {} of run {}", own, run_text(mine.run),
                        other, run_text(theirs.run))};
  }
  if (mine.run != theirs.run) {
    if (mine.met == theirs.process || theirs.met == mine.process) return {};
    const bool founds = mine.run == RunId::none;
    return {fmt::format(
        "node {0} is of run {1}, and node {2} was started to found a new run. To return it to that "
        "run instead, start its ranks with GRIDCAST_REJOIN={1}",
        founds ? other : own, run_text(founds ? theirs.run : mine.run), founds ? own : other)};
  }
  if (mine.met != 0 && mine.met != theirs.process) {
    return {fmt::format("node {} was replaced before the run had begun, perhaps by one of another "
                        "job. Start all processes again",
                        other),
            true};
  }
  if (theirs.met != 0 && theirs.met != mine.process) {
    return {fmt::format("node {} had met an earlier process of node {}, and gave up", other, own)};
  }
  return {};
}

void RunGate::note_link(Direction side, const Credentials& theirs) {
  if (run_ == RunId::none) met_[index(side)] = theirs.process;
}

}  // namespace gridcast::bootstrap

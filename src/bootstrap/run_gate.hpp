// Whether two neighbours belong to one run, and so may link. A process founds a run or names one.
//
// Under a launcher or an exchange, every process is given its run. Started by hand, it names one by
// the setting `rejoin`, or else is a founder: it has no run until the first map gives it one.
//
// Messages: a call and its answer each carry Credentials, and both ends judge the same pair.
//
// Invariants:
//
// 1. Only equal stages link (runtime/stage.hpp), and never two different runs.
// 2. A founder links to a node of a run only if the two had linked as founders. The first map may
//    still be on its way to it.
// 3. Founding is all or nothing. A founder keeps to the first process that it links to on each
//    side, and gives up if another founder takes that one's place: that may be of the next job.
//
// A neighbour that has yet to hear of the first map still looks like a founder. So the driver adds:
//
// 4. A founder enters by the first map or not at all, and one that rejoins only by a later map.
#pragma once

#include <array>
#include <tuple>

#include "config/settings.hpp"

namespace gridcast::bootstrap {

struct Credentials {
  config::RunId run = config::RunId::none;
  std::uint32_t stage = 0;
  std::uint64_t process = 0;  // Random.
  std::uint64_t met = 0;      // The founder that it first linked to on this side, if any.
  auto fields() { return std::tie(run, stage, process, met); }
};

class RunGate {
 public:
  struct Verdict {
    std::string objection;  // Empty if they may link.
    bool gives_up = false;  // This process must. Otherwise a later call may fare better.
  };

  explicit RunGate(const config::Settings& settings);

  config::RunId run() const { return run_; }
  void name_run(config::RunId run) { run_ = run; }

  Credentials credentials(Direction side) const;
  Verdict judge(Direction side, const Credentials& theirs) const;
  void note_link(Direction side, const Credentials& theirs);

 private:
  const config::Settings& settings_;
  config::RunId run_;
  std::uint64_t process_;
  std::array<std::uint64_t, kDirections.size()> met_{};
};

}  // namespace gridcast::bootstrap

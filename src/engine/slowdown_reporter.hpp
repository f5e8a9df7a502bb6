// Says what a cut, or a slow link, port or machine costs this program, in one warning and for
// `status`.
//
// Each weak spot has one node that speaks for it. That node remembers the largest call of each
// collective that it has seen, and has the planner predict those twice: with the spot as the grid's
// only weakness, and without it. So two spots never hide each other's cost.
#pragma once

#include "engine/planned.hpp"
#include "plan/problem.hpp"

namespace gridcast::engine {

class SlowdownReporter {
 public:
  // What this node knows beyond the map, in bytes a second.
  struct Measured {
    double full_rate = 0;          // Of a sound link, whatever the setting says.
    double slow_machine_rate = 0;  // Of its machine's network, or 0 if that is well.
  };

  SlowdownReporter(const NodeConfig& config, Host& host) : config_(config), host_(host) {}

  void on_call(const std::shared_ptr<const plan::CommTopology>& topology,
               const std::shared_ptr<const plan::Problem>& problem);
  void on_map(const Map& map, Time now);
  // Asks for one prediction at a time, so that a call's plan never waits behind more.
  void advance(const Measured& measured, Time now);
  std::vector<Status::Weakness> status() const;
  void list_working_set(base::WorkingSet& set) const {
    set.add(speed_, slow_machine_rate_);
    set.add(appraisals_);
  }

 private:
  struct Call {
    std::shared_ptr<const plan::CommTopology> topology;
    std::shared_ptr<const plan::Problem> problem;
  };
  struct Seconds {
    double with = 0;
    double without = 0;
  };
  struct Appraisal {
    WeakSpot spot;
    Time due;
    std::map<Collective, Planned<Seconds>> seconds;
    bool has_warned = false;
  };

  Planned<Seconds> predict(const WeakSpot& spot, const Call& call) const;
  Status::Weakness describe(const Appraisal& appraisal) const;

  const NodeConfig& config_;
  Host& host_;
  LinkSpeed speed_ = config_.speed;
  double slow_machine_rate_ = 0;
  Map sound_;  // The latest map, at full rates and with only the cuts that were declared.
  std::map<Collective, Call> largest_;
  std::vector<Appraisal> appraisals_;
};

}  // namespace gridcast::engine

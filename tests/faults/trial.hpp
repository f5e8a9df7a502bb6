// The random client on a simulated grid, with faults for its user to strike and a verdict on it
// all.
#pragma once

#include <iosfwd>

#include "alibis.hpp"
#include "ballots.hpp"
#include "bottlenecks.hpp"
#include "client.hpp"
#include "damage.hpp"
#include "excuses.hpp"
#include "sim/random.hpp"
#include "sim/simulation.hpp"
#include "verdict.hpp"

namespace gridcast::faults {

enum class Death : std::uint8_t { kill, power_off, amid_sending };

class Trial {
 public:
  // A link that damages more of its packets than this counts as cut.
  static constexpr double kBearableCorruption = 0.05;

  // Everything that happens is told to `story`, if there is one.
  Trial(const sim::Setup& setup, const ClientScript& script, std::ostream* story);

  sim::Simulation& simulation() { return simulation_; }
  history::Checker& checker() { return checker_; }
  const Damage& damage() const { return damage_; }
  bool running(NodeId node) const { return !dead_.contains(node); }
  const std::vector<gridcast::Rank>& last_members() const { return last_members_; }
  std::size_t phases() const { return phases_; }

  // Once every rank is in the first map.
  void on_start(std::function<void()> action) { on_start_ = std::move(action); }
  // The job goes on until all that was promised here is done, and a collective has then succeeded
  // on every node that can take part.
  void expect_fault() { ++faults_to_come_; }
  void fault_done() { --faults_to_come_; }
  void later(Duration wait, std::function<void()> fault);
  void run_at_least(std::size_t phases) { least_phases_ = phases; }
  // Between phases, however soon the next fault comes.
  void rest_at_least(Duration rest) { least_rest_ = rest; }
  // For a test that strikes through simulation(), which leaves no record of what is healthy.
  void allow_any_blame() { allows_any_blame_ = true; }
  // Keeps the ranks from resting for the next few phases.
  void hurry() { hurry_until_ = phases_ + 2; }

  void kill(NodeId node, Death death);
  void restart(NodeId node);
  void pause(NodeId node, Duration duration);
  void cut(Link link, bool one_way);
  // For less than the timeout, which excuses nothing even if it splits the grid.
  void cut_briefly(Link link, bool one_way, Duration duration);
  void heal(Link link);
  void reset(Link link);
  // A reset that loses what was on its way.
  void abort(Link link);
  void keep_resetting(Link link, Duration period, Duration duration);
  // Until it is healed. The ranks may rest through it.
  void slow_without_work(Link link, double share);
  // Without a duration, these two last until the link is healed, if it ever is.
  void corrupt(Link link, double share, std::optional<Duration> duration);
  void slow(Link link, double share, std::optional<Duration> duration);
  // With emulation off. It stays so until it is set again.
  void slow_port(NodeId node, double inward, double outward);
  // For less than the timeout, as cut_briefly().
  void stall(const std::vector<Link>& links, Duration duration);
  void stall_connection(Link one_way, Duration duration);

  Verdict run();

 private:
  class Rank;

  void tell(const std::string& line);
  void record(const std::string& line);
  void joined(NodeId node, bool job_was_running);
  void observe(NodeId node, const Event& event);
  void follow_incarnation(NodeId node, EventKind point);
  void striking(const std::string& kind, const std::string& where);
  void work_during(Duration duration);
  void excuse(NodeId node);
  void reassess(std::optional<NodeId> unexcused = std::nullopt);
  void refused(NodeId node);
  bool has_spares() const { return setup_.first_map.holders().has_spares(); }
  void ended_for_good(NodeId node);
  void restart_as_spare(NodeId node, bool came_too_late_to_vote);
  void count_votes(NodeId node, const Event& event);
  void check_links_of_spares();
  void repair_if_spares_ran_out();
  bool may_stop() const;
  Duration rest() const;
  void note_rings();
  void count_packets();
  void watch_for_end();
  void heal_in_simulation(Link link);

  sim::Setup setup_;
  ClientScript script_;
  std::ostream* story_;
  sim::Random random_;
  history::Checker checker_;
  Damage damage_;
  Excuses excuses_;
  Alibis alibis_;
  Ballots ballots_;
  Bottlenecks bottlenecks_;
  std::set<Link> unbearable_links_;  // They damage more than kBearableCorruption.
  Verdict verdict_;
  std::function<void()> on_start_;

  std::set<NodeId> dead_;
  std::set<NodeId> in_job_;
  std::set<NodeId> put_out_;      // And not admitted since.
  std::set<NodeId> lost_ranks_;   // And have yet to be restarted as spares.
  int repairs_ = 0;               // For want of spares.
  std::map<NodeId, Time> wakes_;  // Of the nodes in long pauses.
  // Of the nodes that were admitted over one of the unbearable links.
  std::map<NodeId, Time> excusable_until_;
  std::set<std::pair<NodeId, std::uint64_t>> open_collectives_;
  std::set<std::pair<NodeId, std::uint64_t>> resumed_;  // Some of those.
  std::set<NodeId> recovering_;
  std::multiset<Time> timers_;
  std::vector<gridcast::Rank> last_members_;  // Of the world, at the latest vote.
  std::uint64_t packets_counted_ = 0;
  std::size_t joins_ = 0;
  std::size_t faults_to_come_ = 0;
  std::size_t phases_ = 0;
  std::size_t least_phases_ = 1;
  std::size_t hurry_until_ = 0;
  Duration least_rest_ = std::chrono::microseconds(20);
  Time last_fault_ = sim::kStart;
  bool agreed_to_stop_ = false;
  bool allows_any_blame_ = false;
  sim::Simulation simulation_;  // Last, since its ranks use the rest as they unwind.
};

}  // namespace gridcast::faults

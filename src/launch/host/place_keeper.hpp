// One host's part in a job with standby machines: it waits for a place, keeps it, and tells the
// others how the run has ended. places.hpp has the rules, place_keeper_ending.cpp how it ends, and
// place_keeper_status.cpp what it shows. HostMachine calls it ten times a second, and each call is
// a *look*.
#pragma once

#include "launch/host/host_facts.hpp"

namespace gridcast::launch {

constexpr Duration kBetweenLooks = std::chrono::milliseconds(100);
constexpr int kLooksToSettle = 25;  // By then all hosts have heard of a change.

// How a host that has no place comes to its end.
struct Parting {
  int code = 0;
  std::string news = {};
  bool is_the_runs = true;                // Otherwise only this host is refused, or gives up.
  std::optional<DiskReport> record = {};  // The run's end, on another host's disk.
};

inline Parting parting_for_now(const NamedRun& named, const bootstrap::StopOrder& end) {
  return {end.code, "run " + named.command.name + " has ended for now, because " + end.why};
}

class PlaceKeeper {
 public:
  PlaceKeeper(const JobSpec& job, Pool pool, const HostFacts& facts, HostActions& actions,
              DiskWatch& disk);

  // While it has no place.
  void begin_waiting();
  std::optional<Parting> follow_run();
  bool expects_launchers() const;
  std::optional<Parting> seek_place(bool has_had_stop_signal);
  void hear_of_place(bool is_in_use) { waiting_.is_place_in_use = is_in_use; }

  // While it has one.
  bool has_place() const { return own_.place.has_value(); }
  JobSpec job_in(std::size_t place) const;
  void note_begun(RunId run);
  // Gives why it has lost the place, if it has. `entered` is the launcher's run, even while that is
  // still being claimed.
  std::string keep_place(RunId entered, bool is_finishing);

  // At the end. Hosts without a place have no other way to hear of it.
  void note_failure(const bootstrap::StopOrder& failure);
  bool tell_of_end(int code);  // Returns whether all have heard.
  std::optional<EndLetter> end_letter(const DiskReport& disk) const;

  // As of the last look.
  const HostStanding& own() const { return own_; }
  const Places& places() const { return places_; }
  std::vector<std::string> holders_names() const;
  observe::StandbyReport report() const;
  std::optional<bootstrap::StopOrder> order_of_a_standby() const;
  bool a_standby_stops_at_checkpoint() const;
  InputFacts input_of_a_standby() const;  // The first host's, if that stands by.
  // Hosts that had ranks when they were last heard. `only_replaced` leaves out those with a place.
  std::vector<std::string> silent_with_ranks(bool only_replaced) const;
  // Whether the host has said that it runs no ranks, and its disk has the run's end, or is this
  // one.
  bool knows_the_end(const std::string& host) const;
  // Of a named run, among the hosts that have no place.
  std::vector<std::string> may_have_record() const;

 private:
  // A condition that must hold at so many looks in a row, since hosts hear of a change one by one.
  template <class T>
  struct Settled {
    T last{};
    int looks = 0;
    bool is(const T& now, int wanted) {
      looks = std::exchange(last, now) == now ? looks + 1 : 1;
      return looks >= wanted;
    }
  };

  // What holds from one wait for a place to the next.
  struct Waiting {
    Settled<std::vector<HostNumber>> founders;
    Settled<std::optional<std::size_t>> vacancy;
    Settled<bool> is_in_vain;
    std::optional<bool> is_place_in_use;  // The vacant one.
    RunId announced = RunId::none;
    int idle_looks = 0;
    int looks_without_founders = 0;
    std::optional<std::pair<RunId, std::vector<HostNumber>>> in_folder;  // With those holders.
  };

  bool should_come_last() const;
  bool has_seen_it_run() const { return job_.named && job_.named->has_seen_it_run; }
  void look();
  void stand();
  std::string objection();
  std::optional<Parting> wait_in_vain();
  bool is_paused() const;
  std::optional<int> exit_code_of_run() const;
  void settle_own_finish() const;
  std::optional<Parting> end_of_named_run();
  void tend_folder();
  std::vector<std::string> missing_hosts() const;
  bool try_to_found();
  bool try_to_replace();
  void follow_holders();
  std::string why_waiting() const;
  std::string describe_run() const;

  const JobSpec& job_;
  const Pool pool_;
  const HostFacts& facts_;
  HostActions& actions_;
  DiskWatch& disk_;
  const std::vector<std::string>& names_ = pool_.names;
  const HostNumber self_ = pool_.self;
  const Duration lost_after_ = std::max<Duration>(std::chrono::seconds(5), pool_.suspicion_timeout);
  HostStanding own_ = pool_.first;
  Places places_{{}, pool_.nodes, lost_after_};
  Waiting waiting_;
  int looks_unheeded_ = 0;           // Since it was asked to stop, with no launcher in reach.
  std::vector<HostNumber> holders_;  // By place: the last that it had.
  std::map<std::pair<RunId, std::size_t>, std::uint64_t> tenures_;  // The latest of each place.
  Settled<std::optional<DiskReport>> ending_;
  std::uint64_t followed_run_ = 0;  // The named one, of which it has seen an attempt.
  bool has_told_of_build_ = false;
};

}  // namespace gridcast::launch

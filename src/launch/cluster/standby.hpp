// A host of a job with standby machines waits for a place, runs a launcher there, and waits again
// if it loses that. places.hpp has the rules, standby_ending.cpp how it ends, and
// standby_status.cpp what it tells.
#pragma once

#include <functional>

#include "launch/cluster/roster.hpp"
#include "launch/cluster/standby_folder.hpp"
#include "launch/named/host_disk.hpp"
#include "observe/standby_report.hpp"

namespace gridcast::launch {

// From the launcher with this folder, if its job has standby machines.
std::optional<observe::StandbyReport> read_standby_report(const std::filesystem::path& mailbox);

// Thrown through the launcher, whose ranks then die unreported: it no longer speaks for the place.
struct PlaceLost : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class PlaceKeeper {
 public:
  explicit PlaceKeeper(const JobSpec& job);

  int run(const std::function<int(const JobSpec&)>& launch);

  // The rest are for the launcher.
  void note_begun(RunId run);
  void note_finishing() { own_.is_finishing = true; }
  void note_end() { saw_the_end_ = true; }
  // Each place's host by now. Call it a few times a second. Throws PlaceLost.
  // `entered` is the launcher's run, even while that is still being claimed.
  std::vector<std::string> keep_place(RunId entered);
  bool hears_most_hosts() const;  // Standbys included.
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
  std::set<std::uint64_t> lives_heard() const;  // The last of each host.
  std::vector<DiskReport> disks() const;        // By host.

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

  PlaceKeeper(const JobSpec& job, const JobLayout& layout);
  void leave_place();
  [[noreturn]] void lose_place(const std::string& why);
  bool should_come_last() const;
  bool has_seen_it_run() const { return job_.named && job_.named->has_seen_it_run; }
  Places look();
  std::optional<int> wait_for_place();
  bool is_paused(const Places& places) const;
  bool expects_launchers(const Places& places) const;
  std::optional<int> answer_stop_signal(const Places& places);
  std::optional<int> end_of_named_run(const Places& places);
  void tend_folder(const Places& places);
  std::vector<std::string> missing_hosts(const Places& places) const;
  void follow_run(const Places& places);
  bool try_to_found(const Places& places);
  bool try_to_replace(const Places& places);
  bool nodes_answer(std::size_t place);
  void follow_holders(const Places& places);
  std::string why_waiting(const Places& places) const;
  std::vector<std::string> holders_names() const;
  JobSpec job_in(std::size_t place);
  int tell_of_end(int code);
  void write_end_letter();
  void tell_of_failure(const bootstrap::StopOrder& failure);
  std::string describe_run() const;

  const JobSpec& job_;
  const std::vector<std::string> names_;
  const HostNumber self_;
  const config::Key key_;
  std::vector<std::size_t> nodes_;  // How many each place has.
  HostDisk disk_{job_};
  Duration lost_after_{};
  Duration isolation_timeout_{};
  int stop_signal_ = 0;
  int looks_unheeded_ = 0;  // Since it was asked to stop, with no launcher in reach.
  bool has_had_stop_signal_ = false;
  HostStanding own_;
  std::vector<HostNumber> holders_;  // By place: the last that it had.
  std::map<std::pair<RunId, std::size_t>, std::uint64_t> tenures_;  // The latest of each place.
  Settled<std::vector<HostNumber>> founders_;
  Settled<std::optional<std::size_t>> vacancy_;
  Settled<bool> is_in_vain_;
  Settled<bool> has_attempt_;
  Settled<std::optional<DiskReport>> ending_;
  std::uint64_t followed_run_ = 0;  // The named one, of which it has seen an attempt.
  bool saw_the_end_ = false;
  bool has_told_of_build_ = false;
  std::unique_ptr<StandbyFolder> folder_;                // While it waits,
  std::pair<RunId, std::vector<HostNumber>> in_folder_;  // with the addresses of these holders.
  config::Digest rosters_secret_{};
  std::uint16_t rosters_port_ = 0;
  std::unique_ptr<Roster> roster_;
};

}  // namespace gridcast::launch

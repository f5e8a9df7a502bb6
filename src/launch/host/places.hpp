// Which host has which place, in a job with standby machines. A *place* is one launcher's share of
// the grid. There are as many as --hosts, and any of those or of --standby may have any.
//
// The one message is a host's HostStanding, which all pass on (gossip.hpp). Nothing is stored, and
// no host leads: each works out the same rules from what it has heard, and acts only for itself.
//
// 1. To found a run, the hosts with parts of the newest checkpoint get the places, and then those
//    with the newest records. So a machine that was replaced is put back if need be. One whose disk
//    is unfit comes last, but for those that hold another run (meant_run.hpp).
// 2. In a run, a place belongs to the claim with the highest tenure. It is vacant if that host is
//    silent, or has been started again. Fit hosts that wait share those out by rule 1.
// 3. A host that hears of a higher claim to its place kills its ranks, and waits. In a named
//    run so does one whose disk hangs (disk_watch.hpp), if standbys or spares can take over from
//    all whose disks stall.
//
// Invariants, which tests/model/places.pml checks:
//
// - The claims to a place are ordered alike on every host, and a new one outranks all that its host
//   has heard of. So of any two holders that hear each other, exactly one stays.
// - A silent host is replaced only by one that hears the holders of most nodes. So the smaller side
//   of a cut takes nobody's place.
// - No vote or rank depends on any of this. A newcomer's nodes are new incarnations, which only a
//   map admits, and a map has one of each node. A host that is paused or cut off may still believe
//   in its claim, but then its nodes are out of the map, or the newcomer's are. Once
//   their neighbours have heard of the new claim, they get no link
//   (bootstrap/connector_answering.cpp).
#pragma once

#include <string>

#include "base/time.hpp"
#include "config/run_id.hpp"
#include "launch/host/disk_watch.hpp"

namespace gridcast::launch {

using config::RunId;
using HostNumber = std::size_t;  // Over --hosts, and then --standby.

struct HostStanding {
  std::uint64_t beat = 0;
  std::uint64_t life = 0;  // Random. 0: it has not been heard of.
  Identity identity = {};
  std::uint64_t words = 0;  // A checksum of all else that its launcher and nodes would compare.
  DiskCondition disk = {};
  RunId run = RunId::none;  // In which it has a place, or for which it stands by.
  std::optional<std::size_t> place = {};
  std::uint64_t tenure = 0;  // 0 for a founder.
  std::uint64_t latest_tenure =
      0;                      // That it has heard of, since a claim goes with its host's life.
  bool has_begun = false;     // Its launcher is in the run.
  bool is_finishing = false;  // Some rank there has, so a newcomer would be too late.
  // The lives that were left without a place at the founding. They are of the run, unnamed.
  std::vector<std::uint64_t> standbys = {};
  std::optional<bootstrap::StopOrder> order = {};    // That it was given while it had no place.
  bool stops_at_checkpoint = false;                  // Likewise.
  std::optional<int> exit_code = {};                 // It has seen the run end.
  std::uint64_t attempt = 0;                         // That `run` is, if it has a name.
  std::optional<bootstrap::StopOrder> failure = {};  // With which it has given up founding a run.
  bool disk_stalls = false;                          // See DiskWatch::stalls().
  bool has_unrecorded_finish = false;  // As in NamedRun. Only launchers can count the disks.
  InputFacts input = {};               // What the first host has for rank 0.

  bool operator==(const HostStanding&) const = default;
  auto fields() {
    return std::tie(beat, life, identity, words, disk, run, place, tenure, latest_tenure, has_begun,
                    is_finishing, standbys, order, stops_at_checkpoint, exit_code, attempt, failure,
                    disk_stalls, has_unrecorded_finish, input);
  }
};

struct HeardHost {
  HostStanding standing;
  Duration silent_for{};
};

// The rules, over what one host has heard at one moment.
class Places {
 public:
  // `nodes` has each place's number of them.
  Places(std::vector<HeardHost> hosts, std::vector<std::size_t> nodes, Duration lost_after)
      : hosts_(std::move(hosts)), nodes_(std::move(nodes)), lost_after_(lost_after) {}

  // What the others say of this host itself may be old, so that is left as it is.
  void hear(const std::vector<HeardHost>& hosts, HostNumber self);
  bool stand(HostNumber self, const HostStanding& own);  // Returns whether that is news.

  const std::vector<HeardHost>& hosts() const { return hosts_; }
  bool is_alive(HostNumber host) const;
  bool are_most_alive() const;
  std::uint64_t latest_tenure() const;

  std::size_t launchers_in(RunId run) const;  // That are alive, and have not seen its end.
  RunId largest_run() const;                  // By that count, or none.
  RunId run_founded_with(std::uint64_t life) const;
  std::optional<int> exit_code_of(RunId run) const;  // Once it has no launcher left.
  // Of a named run that has no launcher: the disk whose record is the newest, if that has ended it.
  // `own_run` is the one that this host knows itself to be of, or 0.
  std::optional<DiskReport> ending(std::uint64_t own_run) const;
  std::vector<DiskReport> disks() const;            // By host.
  std::uint64_t named_run_of(RunId attempt) const;  // As its launchers' disks have it, or 0.
  std::uint64_t attempt_of(RunId run) const;
  // If the founders of most places were refused or have given up, so that no run can begin.
  // A refusal `for_now` is for lack of the run's record. One that has seen it run waits for that.
  std::optional<bootstrap::StopOrder> failure_to_found(bool has_seen_it_run) const;
  bool has_fit_standby(RunId run) const;
  bool shares_its_disk(HostNumber host) const;
  // Whether standbys and spares can take over from this host, and from all whose disks stall too.
  bool can_do_without(HostNumber host, std::size_t spares) const;
  // Those whose disks have a named run's record, or have not been heard of.
  std::vector<HostNumber> may_have_record() const;

  struct Founding {
    Duration wait_for_host{};  // For how long one that is missing must have been silent.
    Duration wait_for_standby{};
    bool may_lack_some = false;  // A named run's disks say whether it has enough machines.
  };
  // By place. Empty while a run is alive, or too few hosts are.
  std::vector<HostNumber> founders(const Founding& terms) const;
  std::optional<HostNumber> holder(RunId run, std::size_t place) const;
  std::optional<std::size_t> vacancy_for(HostNumber waiting) const;

 private:
  std::vector<HostNumber> seats_among(const std::vector<HostNumber>& waiting,
                                      std::uint64_t run) const;
  std::vector<std::optional<HostNumber>> share_out(const std::vector<std::size_t>& places,
                                                   std::vector<HostNumber> waiting) const;

  std::vector<HeardHost> hosts_;
  std::vector<std::size_t> nodes_;
  Duration lost_after_;
};

}  // namespace gridcast::launch

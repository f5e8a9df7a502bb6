// How a launcher of a named run comes to be of an attempt: it joins the live one, or founds the
// next.
//
// Messages (named_run.hpp): each launcher's AttemptStatus, and the AttemptOffer that a launcher of
// an attempt makes to all its other peers.
//
// 1. *Seeking.* Launchers that are of no attempt report their disks to each other. They refuse if
//    the newest record of the run has another command, or if all have come and none has a record.
// 2. The *leader* is the first machine in reach that has the newest checkpoint's record. It needs
//    enough nodes for all ranks, and the disks' verdict (storage/disk_verdict.hpp). It then waits a
//    little for the rest, and for the back-off, and offers an attempt whose number is above every
//    claim, with the ranks' seats.
// 3. A launcher enters an attempt that names it as a founder, or that is running and admits others.
// 4. *Claiming.* Each syncs the claim on its disk, and then reports that disk afresh. The attempt
//    is *won* once those reports are a majority by the newest record among them, and the newest
//    record of the run among them is still open and has this command. A launcher that
//    they show to be paused leaves instead (run_pause.hpp).
// 5. If the run has moved, or has no checkpoint yet, the founders wait for all their claims, and
//    make their disks its voters (storage/voter_change.hpp). If it is to go back, they likewise
//    record the older checkpoint (storage/going_back.hpp).
// 6. Each writes the run's record again as this attempt's, and starts its ranks.
//
// A launcher that gives an attempt up ends, and `gridcast resume` makes another.
//
// Invariants (tests/model/disks.pml):
//
// - No rank starts in an attempt that is not won. So none starts without the run's record, or once
//   a majority of the disks has its ending, and no older attempt can confirm anything more.
// - Nothing rests on there being one leader. Of two attempts, the older gives way.
#pragma once

#include "launch/host/attempt_identity.hpp"
#include "launch/host/founders.hpp"

namespace gridcast::launch {

class AttemptGathering {
 public:
  explicit AttemptGathering(const HeldPlace& launcher);

  // Until it is of an attempt. It gives up only for good: at the end of --attempts.
  StartVerdict seek();
  // From then on. It has begun once its ranks may start.
  StartVerdict claim();
  // A record of the run's end that it has heard of while it sought.
  struct FoundEnd {
    std::uint64_t run = 0;
    storage::AttemptId attempt;
    storage::RunState state = storage::RunState::open;
    bool is_recorded = true;  // Otherwise most disks have yet to be shown to have it.
  };
  std::optional<FoundEnd> take_ending() { return std::exchange(ending_, std::nullopt); }

 private:
  enum class Step : std::uint8_t { seeking, claiming, claimed, recording };
  // All that the seekers have reported of this run.
  struct Survey {
    std::uint64_t run = 0;
    bool is_own_run = false;    // This machine cannot be of another.
    std::vector<bool> present;  // In reach, and ready to found.
    DiskReport described;       // The one with the newest record of the run.
    storage::AttemptId newest_claim;
    // How many attempts in a row have confirmed no checkpoint of their own, or have failed early.
    std::uint64_t fruitless = 0;
    bool is_settled = false;  // All have come, or have had the time to.
  };

  void tend_disk(bool has_heard_of_run);
  Survey take_survey();
  std::optional<StartVerdict> consider_offers();
  std::string objection(const Survey& survey) const;
  std::string another_command() const;
  std::optional<FoundEnd> end_shown_by(const Survey& survey) const;
  std::string sign_of_a_live_attempt(const storage::DiskRecord& record) const;
  std::string lack_of_input(const Survey& survey) const;
  void leave_out_spoilers(Survey& survey) const;
  std::string try_to_found(Survey survey);
  void offer_attempt(const Survey& survey, const LaunchVerdict& verdict,
                     const storage::DiskRecord& newest);
  void note_start() const;
  bool has_missed_a_request(const std::vector<bool>& claimed) const;
  bool change_voters(const std::vector<bool>& claimed);
  StartVerdict wait_because(const std::string& why) const;  // But no longer than --patience.
  Duration elapsed() const { return kTick * ticks_; }

  const HeldPlace& launcher_;
  NamedRun& named_;
  AttemptStatus& own_;
  DiskWatch& disk_;
  AttemptIdentity identity_{launcher_};
  Step step_ = Step::seeking;
  std::optional<storage::VoterChange> change_;  // These two are of step 5.
  std::uint32_t records_begun_ = 0;
  bool is_last_try_ = false;
  bool has_told_of_input_ = false;
  bool has_told_of_back_off_ = false;
  Time backs_off_until_;  // That time is no lack of machines, so --patience counts from then.
  std::size_t ticks_ = 0;
  std::size_t next_read_ = 0;                               // A tick.
  std::optional<Duration> has_enough_since_;                // As the leader.
  std::optional<Duration> refuses_since_;                   // Likewise.
  std::pair<storage::AttemptId, std::int64_t> last_claim_;  // On its disk, and when it was touched.
  Duration claim_changed_at_{};
  std::vector<std::uint64_t> first_beats_;  // By machine.
  std::optional<FoundEnd> ending_;
};

}  // namespace gridcast::launch

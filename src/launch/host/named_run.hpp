// A run that `gridcast create` has recorded, and what its launchers tell each other of it.
#pragma once

#include <map>
#include <memory>

#include "base/checksum.hpp"
#include "bootstrap/loaded_code.hpp"
#include "bootstrap/mailbox.hpp"
#include "grid/holders.hpp"
#include "launch/host/identity.hpp"
#include "launch/input/input_facts.hpp"
#include "storage/disk_verdict.hpp"

namespace gridcast::launch {

// What a launcher has found on its disk.
struct DiskReport {
  bool is_read = false;
  storage::Listing listing;
  bool has_record = false;          // It can read the listing's newest,
  std::uint64_t last_fruitful = 0;  // whose checkpoint is of the attempt with this number.
  std::uint64_t command = 0;        // A checksum of the run's, or 0 if it cannot read that,
  std::uint64_t machines = 0;       // and this, as in storage::RunRecord.
  bool is_writable = false;
  storage::DiskRecord brief;  // That record without its disks, which every launcher would repeat.
  std::optional<storage::PartList> parts;  // Listed only until ranks start.
  InputFacts input;                        // By its mark.
  bool is_watched = false;      // It shows all that was written there since this process had ranks.
  bool is_provisional = false;  // It has a finish, of which it does not know that most disks do.
  storage::PausedLives paused;
  std::vector<storage::BackRequest> requests;

  storage::SeenDisk seen(std::string owner) const {
    return {.owner = std::move(owner),
            .reach = is_read ? storage::Reach::here : storage::Reach::unreadable,
            .listing = listing,
            .has_record = has_record,
            .parts = parts,
            .has_begun = machines != 0,
            .is_watched = is_watched,
            .requests = requests};
  }
  // What to say of its requests to go back, once an attempt has begun that did not follow them.
  std::string void_requests(std::optional<storage::Stamp> followed = {}) const {
    std::string names;
    for (const storage::BackRequest& request : requests) {
      if (request.checkpoint != followed)
        names += ' ' + storage::checkpoint_name(request.checkpoint);
    }
    if (names.empty()) return "";
    return "this disk's request to go back to" + names +
           " is void: the run has gone on without this disk, and only the others' requests count";
  }
  storage::RunState state() const {
    return command == 0 ? storage::RunState::open
                        : static_cast<storage::RunState>(listing.newest_run_record.call);
  }
  bool operator==(const DiskReport&) const = default;
  auto fields() {
    return std::tie(is_read, listing, input, has_record, last_fruitful, command, machines,
                    is_writable, brief, parts, is_watched, is_provisional, paused, requests);
  }
};

// See named/end_letter.hpp.
struct EndLetter {
  std::string folder;                          // The sender's.
  std::map<std::string, std::uint16_t> ports;  // By host.
  std::string secret;                          // Of the key on that port.
  DiskReport disk;
  std::map<std::string, int> calls_left = {};  // To the hosts that seem to have had it.

  // A launcher that is just closing takes a letter and drops it, so its host is called again.
  void note_call(const std::string& host, bool was_taken) {
    constexpr int kMoreCalls = 2;
    if (was_taken) calls_left.try_emplace(host, kMoreCalls + 1);
    if (calls_left.contains(host) && --calls_left[host] <= 0) ports.erase(host);
  }
  auto fields() { return std::tie(folder, ports, secret, disk); }
};

// What the commands of --prepare have shown (mpi_attempt.hpp). All launchers repeat the newest.
struct Progress {
  std::uint64_t attempt = 0;          // The last for which one has ended,
  bool may_begin = false;             // and whether that may start its ranks.
  std::optional<std::uint64_t> step;  // The highest so far.
  std::uint64_t in_vain = 0;          // Attempts since the one that reached it.

  bool operator==(const Progress&) const = default;
  auto fields() { return std::tie(attempt, may_begin, step, in_vain); }
};

// `gridcast resume` makes a launcher for each attempt, and this outlives them all.
struct NamedRun {
  static constexpr const char* kLinks = "links";  // Among a command's settings, though it is none.

  storage::RunCommand command;
  // Without kLinks, as version 1 recorded it. An attempt writes such a record anew.
  storage::RunCommand command_in_first_form;
  std::vector<std::string> program_in_first_form;  // Likewise, of a benchmark that has one.
  std::filesystem::path folder;
  storage::Stamp newest_record_seen;  // In that folder. See noted_records.hpp for these two.
  storage::AttemptId has_missed_records_of;
  std::filesystem::path verdicts;  // Where to note how the run has ended, if anywhere.
  Duration give_up_after = std::chrono::seconds(5);  // An attempt that has no majority.
  std::uint64_t most_fruitless_attempts = 10;
  std::string prepare;  // The command of --prepare.
  Progress progress;
  std::uint64_t had_mpi_ranks_in = 0;  // The last such attempt.
  storage::AttemptId ended_by_order;   // Likewise.
  bool lost_disks = false;  // Until this machine knows of an attempt, which may then save.

  // This machine has had ranks, or has stood by, in an attempt. So its command and its folder have
  // proved right, and disks that show no record of the run are only away.
  bool has_seen_it_run = false;
  bool was_refused_for_no_record = false;

  std::uint64_t remembered_run = 0;  // See remembered_run.hpp.
  std::uint64_t last_run = 0;        // Of `last_attempt`.
  storage::AttemptId last_attempt;   // In which this machine started ranks,
  bool has_failed = false;           // and whether a rank failed in it, or aborted.
  bool has_lacked_input = false;     // In its last attempt, rank 0 went to a machine without that.
  Time last_change;                  // When its ranks last started or ended.
  bool has_given_up = false;         // That attempt.
  bootstrap::LoadedCode loaded;      // By its ranks in that attempt, if it had no first map.
  Duration claim_patience = std::chrono::seconds(15);  // It doubles whenever it has run out.
  // Attempts in a row in which the program failed soon. It may have saved the same state in each.
  std::uint64_t early_failures = 0;
  int early_kills = 0;              // Attempts in a row that a SIGKILL has ended soon.
  std::uint64_t created_as = 0;     // `create` claims an attempt, and none up to that was in vain.
  bool has_checkpoint = false;      // Then only ranks that have joined and left can finish it.
  bool has_tried_with_all = false;  // Its last attempt lacked no machine that could be had.
  storage::RunState state = storage::RunState::open;  // As far as it is known to be on a disk.
  // The run and the attempt in which all ranks have finished, until enough disks say so.
  std::optional<std::pair<std::uint64_t, storage::AttemptId>> unrecorded_finish;
  std::string failure_after_finish;     // It is told once the finish is recorded.
  bool records_the_end = false;         // It has not merely found that recorded.
  std::optional<EndLetter> letter;      // To the machines that were away at the end.
  std::optional<DiskReport> heard_end;  // From such a letter.
  // These four are for run_pause.hpp.
  std::uint64_t life = 0;                            // This process's. Random.
  std::map<std::size_t, std::uint64_t> lives_heard;  // The last of each machine.
  std::uint64_t newest_attempt_followed = 0;         // In which it had ranks, or stood by.
  bool is_paused = false;
  // These two are for spoilers.hpp. The first is by machine, and the second of this one.
  std::map<std::string, int> strikes;
  std::optional<Time> spoilt_at;
  // What a launcher was asked too late to do itself.
  std::optional<bootstrap::StopOrder> order;
  bool stops_at_checkpoint = false;
  // The newest on its disk when it heard of such a request. That is due until there is a newer.
  std::optional<storage::Stamp> record_at_request;
  bool owes_a_save = false;  // An attempt has run since its stop signal, and has not saved.

  std::optional<EndLetter> letter_to(std::map<std::string, std::uint16_t> ports,
                                     const std::string& secret, const DiskReport& disk) const {
    if (ports.empty() || (state == storage::RunState::open && !is_paused) || disk.state() != state)
      return {};
    return EndLetter{folder, std::move(ports), secret, disk};
  }

  void note_record(const storage::Stamp& stamp) {
    newest_record_seen = std::max(newest_record_seen, stamp);
  }
  // The stop signal asks for a save. This is how a machine ends that finds no attempt to ask.
  bootstrap::StopOrder end_without_a_save() const {
    using bootstrap::StopOrder;
    if (owes_a_save && !is_paused) {
      return StopOrder::for_now(
          StopOrder::kUnavailable,
          "it had its stop signal, but lost its attempt before that had saved");
    }
    return StopOrder::for_now(StopOrder::kSaved, "it had its stop signal, and can be resumed");
  }
};

inline std::uint64_t checksum_of(const storage::RunCommand& command) {
  return base::checksum(base::encode(command)) | 1;
}

// Whether it is that of `gridcast stop`.
inline bool is_stop(const std::optional<bootstrap::StopOrder>& order) {
  return order && order->kind == bootstrap::StopOrder::Kind::stop;
}

// What a machine's nodes say. See attempt_watch.hpp.
enum class Health : std::uint8_t { unknown, well, lacks_majority, has_no_member };

// Whether a machine has the input that rank 0 has read. `refused`: no, and rank 0 has come to it.
enum class InputSupply : std::uint8_t { will_do, lacking, refused };

// Part of a LauncherStatus.
struct AttemptStatus {
  std::uint64_t command = 0;  // A checksum of the one that this launcher was given.
  std::uint64_t life = 0;     // These two are as in NamedRun.
  std::uint64_t remembered_run = 0;
  std::uint64_t early_failures = 0;
  DiskReport disk;
  std::string lack_of_disks;          // As the leader, which alone can tell.
  bool has_claimed = false;           // `disk` is from after that.
  bool is_won = false;                // A majority of the disks have the claim. All repeat it.
  std::uint32_t records_written = 0;  // Of those that change the voters before any rank starts.
  Health health = Health::unknown;
  bool disk_stalls = false;      // See DiskWatch::stalls().
  bool is_ending = false;        // `disk` is from after it learned that the run is to end,
  bool has_ended = false;        // and now from after it has tried to record that.
  bool is_end_recorded = false;  // On a majority of the disks. All repeat it.
  bool knows_the_end = false;  // Even after a reboot. Until then, a finish keeps its host waiting.
  InputSupply input = InputSupply::will_do;
  bool had_no_input = false;    // For rank 0. In a job with no name, as of `has_tried_disk`.
  std::uint64_t own_input = 0;  // Likewise: a checksum of this machine's, or 0 if it has none.
  bool cannot_start = false;    // These two are in spoilers.hpp.
  std::vector<std::string> spoilers;
  bool is_preparing = false;  // These three are in mpi_attempt.hpp.
  std::uint64_t had_mpi_ranks_in = 0;
  Progress progress;

  bool operator==(const AttemptStatus&) const = default;
  auto fields() {
    return std::tie(command, life, remembered_run, cannot_start, spoilers, early_failures, disk,
                    lack_of_disks, has_claimed, is_won, records_written, health, disk_stalls,
                    is_ending, has_ended, is_end_recorded, knows_the_end, input, had_no_input,
                    own_input, is_preparing, had_mpi_ranks_in, progress);
  }
};

// What the launchers of an attempt tell any that is not of it.
struct AttemptOffer {
  std::uint64_t run = 0;
  std::uint64_t command = 0;
  Identity identity;                    // The leader's.
  storage::AttemptId attempt;           // Its nonce is the launchers' RunId.
  std::vector<std::uint64_t> founders;  // By machine, a launcher's life. 0: it begins without.
  bool lost_disks = false;
  // The newest, if the founders are to write it again: after a move, if it has no checkpoint, or
  // with an older one.
  std::optional<storage::DiskRecord> record;
  bool goes_back = false;
  std::optional<storage::Stamp> checkpoint;  // With which it begins.
  Holders::Moves seats;
  // Only these two change.
  bool admits = false;  // Launchers that are no founders.
  storage::RunState state = storage::RunState::open;

  bool operator==(const AttemptOffer&) const = default;
  auto fields() {
    return std::tie(run, command, identity, attempt, founders, lost_disks, record, goes_back,
                    checkpoint, seats, admits, state);
  }
};

}  // namespace gridcast::launch

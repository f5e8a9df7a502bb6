#include "storage/disk_verdict.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/checksum.hpp"

namespace gridcast::storage {
namespace {

using Kind = DiskVerdict::Kind;

constexpr const char* kPartsWithoutARecord =
    "the folder holds checkpoints, but no `confirmed-` file says which is whole";

constexpr const char* kOrFromACopy =
    " (if other machines' disks do, copy it out with `gridcast checkpoints --copy-to`, and begin "
    "from "
    "that copy)";

bool counts(FolderState state) { return state >= FolderState::empty; }

// A job with no name is of the run that has the newest record, or else of any that has a claim.
std::uint64_t run_among(std::span<const SeenDisk> disks) {
  Listing newest;
  for (const SeenDisk& disk : disks) {
    if (disk.reach != Reach::here) continue;
    if (newest.run == 0 || disk.listing.newest_record > newest.newest_record) newest = disk.listing;
  }
  return newest.run;
}

// The disks, each with its state.
class Judge {
 public:
  Judge(std::span<const SeenDisk> disks, const DiskTerms& terms)
      : disks_(disks), states_(states_of(disks, terms.named_run)), terms_(terms) {
    for (std::size_t at = 0; at < disks.size(); ++at) {
      if (!counts(states_[at])) continue;
      counted_.push_back(at);
      newest_ = std::max(newest_, disks[at].listing.newest_record);
    }
    // So no rank moves to a disk that another would read anyway.
    std::ranges::stable_partition(counted_, [&](std::size_t at) { return disks[at].has_ranks; });
  }

  bool can_tell(std::size_t at) const {
    return counts(states_[at]) && disks_[at].has_record &&
           disks_[at].listing.newest_record == newest_;
  }

  std::optional<std::size_t> teller() const {
    for (std::size_t at = 0; at < disks_.size(); ++at) {
      if (can_tell(at)) return at;
    }
    return std::nullopt;
  }

  DiskVerdict verdict(const std::optional<DiskRecord>& record) const {
    if (std::string why = strangers(); !why.empty()) return {Kind::refuse, why};
    if (std::string why = unused_backup(record); !why.empty()) return {Kind::refuse, why};
    if (newest_ == Stamp()) return without_a_record();
    if (!record || record->stamp < newest_)
      return {Kind::wait, "none here can read the newest `confirmed-` file"};
    if (std::string why = misfit(*record, terms_); !why.empty()) return {Kind::refuse, why};
    Votes votes;
    for (const std::size_t at : counted_) {
      disks_[at].listing.add_to(votes);
      if (disks_[at].is_watched) votes.watched.insert(disks_[at].listing.disk);
    }
    const std::string lack =
        lack_of_majority(*record, votes, terms_.is_live || is_one_shared_folder(disks_));
    if (!lack.empty() && !terms_.lost_disks) return {Kind::wait, lack};
    // A disk gets a record before any parts, so it has lost one.
    const auto has_only_parts = [this](std::size_t at) {
      return states_[at] == FolderState::empty && disks_[at].listing.checkpoints > 0;
    };
    if (!record->checkpoint && std::ranges::any_of(counted_, has_only_parts))
      return {Kind::refuse, kPartsWithoutARecord};
    DiskVerdict verdict = terms_.heeds_requests && requests_stand(*record)
                              ? after_requests(*record)
                              : with_seats(*record, "the newest checkpoint");
    if (!verdict.may_begin() || terms_.named_run == 0) return verdict;
    if (std::string why = doubt_of_copies(); !why.empty()) return {Kind::wait, why};
    verdict.change = change_of_voters(*record);
    return verdict;
  }

  // Before the first checkpoint there is none to go back to, or to name in a request's place.
  bool requests_stand(const DiskRecord& record) const {
    const auto is_not_passed = [this](std::size_t at) {
      return !disks_[at].requests.empty() && disks_[at].listing.newest_record == newest_;
    };
    return record.checkpoint && (std::ranges::any_of(counted_, is_not_passed) ||
                                 (!record.disk_sets.empty() && have_most_requested(record)));
  }

 private:
  bool have_most_requested(const DiskRecord& record) const {
    Votes votes;
    for (const std::size_t at : counted_) {
      if (!disks_[at].requests.empty()) disks_[at].listing.add_to(votes);
    }
    return lack_of_majority(record, votes, /*is_live=*/true).empty();
  }

  DiskVerdict after_requests(const DiskRecord& record) const {
    std::map<Stamp, std::vector<std::string>> askers;
    std::optional<CheckpointDescription> source;
    for (const std::size_t at : counted_) {
      for (const BackRequest& request : disks_[at].requests) {
        askers[request.checkpoint].push_back(disks_[at].owner);
        if (request.description) source = request.description;
      }
    }
    std::vector<std::string> asked;
    asked.reserve(askers.size());
    for (const auto& [checkpoint, owners] : askers)
      asked.push_back(
          fmt::format("{} on {}", checkpoint_name(checkpoint), fmt::join(owners, ", ")));
    const auto objection = [&](Kind kind, std::string_view why) {
      return DiskVerdict{
          kind, fmt::format(
                    "the run was asked to go back to {}, but {}. Give `gridcast create "
                    "--from-checkpoint --source NAME` with one name on every machine. To go "
                    "on from the newest, that name is {}",
                    fmt::join(asked, " and to "), why, checkpoint_name(record.checkpoint.value()))};
    };
    if (askers.size() > 1) return objection(Kind::refuse, "those differ");
    const Stamp& wanted = askers.begin()->first;
    if (wanted == record.checkpoint) return with_seats(record, "the newest checkpoint");
    const Kind lack = may_more_come(record) ? Kind::wait : Kind::refuse;
    if (!terms_.lost_disks && !have_most_requested(record))
      return objection(lack, "those are not over half of its disks");
    if (!source) return objection(lack, std::string("no disk here has that one") + kOrFromACopy);
    DiskRecord older = record;
    std::tie(older.checkpoint, older.ranks, older.layout, older.names) =
        std::tie(wanted, source->ranks, source->layout, source->names);
    DiskVerdict verdict = with_seats(older, "that one");
    if (!verdict.may_begin()) return objection(verdict.kind, verdict.why + kOrFromACopy);
    verdict.gone_back = std::move(older);
    return verdict;
  }

  std::string unused_backup(const std::optional<DiskRecord>& record) const {
    if (newest_ != Stamp() && (!record || record->stamp < newest_ || record->checkpoint)) return "";
    for (const std::size_t at : counted_) {
      if (disks_[at].listing.holds_backup)
        return fmt::format("the folder of {} {}", disks_[at].owner, kHoldsABackup);
    }
    return "";
  }

  // A copy of a run's only disk is all of its disks. But if an attempt has begun on the teller's
  // copy and left no record there, then it may have gone on from other copies. Its ranks would have
  // left a record on some disk that has its claim, unless all could be on the other machines.
  std::string doubt_of_copies() const {
    const std::optional<std::size_t> at = teller();
    if (!at || terms_.lost_disks || !terms_.can_hold_all_ranks) return "";
    const Listing& copy = disks_[*at].listing;
    const bool has_begun_there = copy.is_copy && copy.disk != copy.copy_of &&
                                 disks_[*at].has_begun &&
                                 copy.newest_run_record.attempt == copy.newest_claim &&
                                 copy.newest_claim > copy.newest_record.attempt;
    if (!has_begun_there) return "";
    std::vector<bool> others;
    for (const SeenDisk& disk : disks_)
      others.push_back(disk.reach != Reach::here || disk.listing.newest_claim < copy.newest_claim);
    if (!terms_.can_hold_all_ranks(others)) return "";
    return fmt::format(
        "only a copy of the run's folder is here, and the other disks of attempt {} may hold a "
        "newer checkpoint. Bring them back, or if they are gone for good, start the job with "
        "--lost-disks",
        copy.newest_claim.number);
  }

  VoterChange change_of_voters(const DiskRecord& record) const {
    std::vector<const SeenDisk*> disks;
    disks.reserve(counted_.size());
    for (const std::size_t at : counted_) disks.push_back(&disks_[at]);
    VoterChange change = after_a_move(record, disks);
    if (!change.steps.empty() || record.checkpoint || terms_.lost_disks) return change;
    return before_any_checkpoint(record, disks);
  }

  std::string strangers() const {
    for (std::size_t at = 0; at < disks_.size() && terms_.named_run == 0; ++at) {
      if (states_[at] == FolderState::foreign)
        return fmt::format("the folder of {} holds another run than the others", disks_[at].owner);
      if (counts(states_[at]) && disks_[at].listing.newest_run_record != Stamp())
        return "the folder holds a named run, which only `gridcast resume` may go on with";
    }
    return "";
  }

  DiskVerdict without_a_record() const {
    for (const SeenDisk& disk : disks_) {
      if (disk.reach == Reach::here) continue;
      return {Kind::wait, fmt::format("the folder of {} cannot be read, and may hold a checkpoint",
                                      disk.owner)};
    }
    if (terms_.named_run != 0) {
      return {Kind::refuse,
              "no rank finds the run's record: is their `checkpoint-folder` that of the command?"};
    }
    // A job that begins afresh marks all its disks before it claims any, and a record comes before
    // the marks go. So claims with few marks and no record are of a run whose disks are away.
    const auto is_founding = [](const SeenDisk& disk) { return disk.listing.is_founding; };
    const bool are_most_founding = 2 * std::ranges::count_if(disks_, is_founding) >
                                   std::ranges::count_if(disks_, &SeenDisk::has_ranks);
    for (const SeenDisk& disk : disks_) {
      if (disk.listing.checkpoints > 0) {
        return {Kind::refuse, kPartsWithoutARecord};
      }
      if (disk.listing.newest_claim.number > 0 && !(is_founding(disk) && are_most_founding)) {
        return {Kind::wait,
                fmt::format("the folder of {} is of a run whose other disks are not here. Bring "
                            "them back, or to begin afresh, choose another folder",
                            disk.owner)};
      }
    }
    return {Kind::afresh};
  }

  // An empty folder may be a voter's disk that is not mounted yet.
  bool may_more_come(const DiskRecord& record) const {
    std::set<DiskName> originals;
    for (std::size_t at = 0; at < disks_.size(); ++at) {
      if (disks_[at].reach != Reach::here) return true;
      if (states_[at] >= FolderState::stale) originals.insert(disks_[at].listing.disk);
    }
    return !terms_.lost_disks && !std::ranges::all_of(record.disk_sets, [&](const DiskSet& voters) {
      return std::ranges::includes(originals, std::set(voters.begin(), voters.end()));
    });
  }

  // Returns whether it has found any that was lacking.
  bool find_parts(std::size_t at, const DiskRecord& record,
                  std::set<std::uint64_t>& lacking) const {
    const std::optional<PartList>& parts = disks_[at].parts;
    if (!parts) return !std::exchange(lacking, {}).empty();
    const std::size_t before = lacking.size();
    for (const std::uint64_t rank : ranks_at(at, record)) lacking.erase(rank);
    return lacking.size() < before;
  }

  std::vector<std::uint64_t> ranks_at(std::size_t at, const DiskRecord& record) const {
    const std::optional<PartList>& parts = disks_[at].parts;
    if (!parts || !record.checkpoint) return {};
    return parts->ranks_below(record.ranks, *record.checkpoint);
  }

  DiskVerdict with_seats(const DiskRecord& record, std::string_view checkpoint) const {
    DiskVerdict verdict{record.checkpoint ? Kind::restore : Kind::afresh};
    std::vector<std::size_t>& seats = verdict.seats;
    std::set<std::uint64_t> lacking;
    for (std::uint64_t rank = 0; record.checkpoint && rank < record.ranks; ++rank)
      lacking.insert(rank);
    for (const std::size_t at : counted_) {
      if (find_parts(at, record, lacking)) seats.push_back(at);
    }
    if (!lacking.empty()) {
      for (const std::size_t at : counted_) {
        const std::string why = disks_[at].parts.value().why_unread(record.checkpoint.value());
        if (!why.empty()) return {Kind::wait, fmt::format("{} {}", disks_[at].owner, why)};
      }
      return {
          may_more_come(record) ? Kind::wait : Kind::refuse,
          fmt::format("no disk here has rank {}'s part of {}{}", *lacking.begin(), checkpoint,
                      lacking.size() > 1 ? fmt::format(", or {} more", lacking.size() - 1) : "")};
    }
    const auto tells = [this](std::size_t at) { return can_tell(at); };
    const auto first = std::ranges::find_if(counted_, tells);
    if (first != counted_.end() && std::ranges::none_of(seats, tells)) seats.push_back(*first);
    verdict.needed = seats.size();

    // Machines that share a folder show the same, and one of them is enough.
    std::set<std::pair<DiskName, std::vector<std::uint64_t>>> read;
    const auto is_unread = [&](std::size_t at) {
      std::vector<std::uint64_t> ranks = ranks_at(at, record);
      return !ranks.empty() && read.emplace(disks_[at].listing.disk, std::move(ranks)).second;
    };
    std::ranges::for_each(seats, is_unread);
    std::ranges::copy_if(counted_, std::back_inserter(seats), is_unread);
    return verdict;
  }

  std::span<const SeenDisk> disks_;
  std::vector<FolderState> states_;
  DiskTerms terms_;
  std::vector<std::size_t> counted_;
  Stamp newest_;
};

// A layout is XORed with one of these. One from before 0.4.0 has neither.
constexpr std::uint64_t kMeshMark = 1;
constexpr std::uint64_t kTorusMark = 2;

}  // namespace

bool lacks_wrap(const DiskRecord& record, std::uint64_t layout) {
  return record.layout == (layout ^ kMeshMark) || record.layout == (layout ^ kTorusMark);
}

std::uint64_t layout_of(const std::vector<std::pair<int, int>>& homes, bool wraps) {
  return base::checksum(base::encode(homes)) ^ (wraps ? kTorusMark : kMeshMark);
}

std::string misfit(const DiskRecord& record, const DiskTerms& terms) {
  if (!record.checkpoint) return "";
  if (record.ranks == terms.ranks) {
    const std::uint64_t marked = record.layout ^ (terms.was_torus ? kTorusMark : kMeshMark);
    if (record.layout == terms.layout || terms.any_grid) return "";
    if (lacks_wrap(record, terms.layout) && marked == terms.layout) return "";
    if (lacks_wrap(record, terms.layout)) {
      return fmt::format(
          "the checkpoint on disk is from before 0.4.0, and counts as a {}'s. If its run had this "
          "`wrap`, or the state does not depend on that, set `any-grid` for one start",
          terms.was_torus ? "torus" : "mesh");
    }
    return fmt::format(
        "the checkpoint on disk is of another grid, with {} ranks in other rows or columns or with "
        "another `wrap`. If the state does not depend on those, set `any-grid`. To begin afresh, "
        "choose another folder",
        record.ranks);
  }
  return fmt::format(
      "the checkpoint on disk is of another grid, with {} ranks. To begin afresh, choose another "
      "folder",
      record.ranks);
}

bool is_one_shared_folder(std::span<const SeenDisk> disks) {
  const auto is_the_same = [&](const SeenDisk& it) {
    return it.reach == Reach::here && it.listing.disk == disks.front().listing.disk;
  };
  const auto is_elsewhere = [&](const SeenDisk& it) { return it.host != disks.front().host; };
  return std::ranges::all_of(disks, is_the_same) && std::ranges::any_of(disks, is_elsewhere);
}

std::vector<FolderState> states_of(std::span<const SeenDisk> disks, std::uint64_t named_run) {
  const std::uint64_t run = named_run != 0 ? named_run : run_among(disks);
  const auto by_itself = [run](const SeenDisk& disk) {
    if (disk.reach == Reach::away) return FolderState::away;
    if (disk.reach == Reach::unreadable) return FolderState::unreadable;
    if (disk.listing.run != 0 && disk.listing.run != run) return FolderState::foreign;
    if (disk.listing.newest_record == Stamp()) return FolderState::empty;
    return disk.listing.is_copy ? FolderState::copy : FolderState::current;
  };
  std::vector<FolderState> states;
  Stamp newest;
  for (const SeenDisk& disk : disks) {
    states.push_back(by_itself(disk));
    if (counts(states.back())) newest = std::max(newest, disk.listing.newest_record);
  }
  for (std::size_t at = 0; at < disks.size(); ++at) {
    if (states[at] == FolderState::current && disks[at].listing.newest_record < newest)
      states[at] = FolderState::stale;
  }
  return states;
}

std::optional<std::size_t> teller_among(std::span<const SeenDisk> disks, std::uint64_t named_run) {
  return Judge(disks, {.named_run = named_run}).teller();
}

bool requests_stand(std::span<const SeenDisk> disks, const DiskRecord& newest) {
  return Judge(disks, {.named_run = newest.run}).requests_stand(newest);
}

DiskVerdict judge_disks(std::span<const SeenDisk> disks, const std::optional<DiskRecord>& newest,
                        const DiskTerms& terms) {
  return Judge(disks, terms).verdict(newest);
}

}  // namespace gridcast::storage

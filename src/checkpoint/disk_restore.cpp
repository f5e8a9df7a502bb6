// Opening a run, and loading its checkpoint. disk_steps.hpp has the invariants.
#include <algorithm>

#include "checkpoint/checkpoint_steps.hpp"
#include "engine/stored_names.hpp"
#include "os/machine.hpp"

namespace gridcast::checkpoint {

using storage::CheckpointFolder;
using Reply = storage::DiskReply::State;

// What one rank finds in its folder.
struct DiskSteps::Survey {
  storage::Listing listing;
  std::uint64_t record_size = 0;  // Of its newest, or 0 if that cannot be read.
  std::uint64_t machine = 0;
  std::uint64_t nonce = 0;
  RanksDisk seat;
  bool is_read = false;
};

// All but the last four are the same on every rank.
struct DiskSteps::Loading {
  std::vector<Survey> surveys;
  DiskReplies idle;
  storage::Stamp newest;
  std::optional<storage::DiskRecord> record;
  std::vector<std::uint64_t> has_own;
  struct Find {
    std::uint64_t finder = 0;  // 1 + a rank that has found the image whole.
    std::uint64_t size = 0;
  };
  std::vector<Find> finds;  // By rank.
  std::vector<Rank> partners;
  bool is_overtaken = false;  // An older attempt has written a record since the survey.

  base::Bytes own;
  std::map<Rank, base::Bytes> found;  // One image at most. Any others are read again.
  std::string flaw;                   // Of the file that this rank wanted.
  std::string why_unread;             // Of its whole folder.

  storage::PartId part(Rank rank) const {
    return {record->run, *record->checkpoint, static_cast<std::uint64_t>(rank)};
  }
  std::vector<storage::SeenDisk> ranks_disks() const;
  storage::DiskSet voters(const storage::DiskRecord& next,
                          const std::vector<storage::Listing>& claimed,
                          const DiskReplies& replies) const;
};

namespace {

// Gives nothing, and the reason, for a file that cannot be used.
template <class Read>
auto attempted(Read read) -> std::pair<std::optional<decltype(read())>, std::string> {
  try {
    return {read(), {}};
  } catch (const std::runtime_error& error) {
    return {std::nullopt, error.what()};
  }
}

// Ranks read only the disks that they sit on. So an idle one whose record is newer has no vote: if
// the others are a majority, that record was never confirmed.
bool has_a_vote(const storage::DiskReply& idle, const storage::Stamp& newest) {
  return idle.state == Reply::done && idle.listing.newest_record <= newest;
}

// All that a verdict needs but the idle machines' replies. A copy may go to the disk's thread.
struct Evidence {
  std::vector<storage::SeenDisk> ranks_disks;
  std::vector<std::string> idle_names;
  std::optional<storage::DiskRecord> record;
  storage::DiskTerms terms;
  bool is_open = false;  // The job knows its run, and passes over idle disks of another.

  storage::DiskVerdict verdict(const DiskReplies& idle) const {
    const storage::Stamp newest = record ? record->stamp : storage::Stamp();
    std::vector<storage::SeenDisk> disks = ranks_disks;
    std::string unread;
    bool has_forked = false;  // As --lost-disks or a snapshot can make it.
    for (std::size_t at = 0; at < idle.size(); ++at) {
      const storage::Listing& listing = idle[at].listing;
      if (idle[at].state == Reply::away && listing.run == 0) continue;
      const bool is_foreign = record && listing.run != 0 && listing.run != record->run;
      const bool counts = is_foreign ? !is_open : has_a_vote(idle[at], newest);
      disks.push_back({.owner = idle_names[at],
                       .reach = counts ? storage::Reach::here : storage::Reach::away,
                       .listing = listing,
                       .has_ranks = false});
      if (is_foreign || listing.newest_record <= newest) continue;
      unread = idle_names[at];
      has_forked = has_forked || terms.lost_disks || idle[at].last_fruitful > newest.attempt.number;
    }
    storage::DiskVerdict verdict = judge_disks(disks, record, terms);
    if (unread.empty() || (verdict.may_begin() && !has_forked)) return verdict;
    return {.why = fmt::format("the run's newest `confirmed-` file is on {}, where no rank reads "
                               "it. Nothing was changed. Start the job again, or if that file is "
                               "of another run, empty its folder",
                               unread)};
  }
};

std::vector<std::string> names_of(const std::vector<std::uint64_t>& machines,
                                  const storage::MachinesNote& all) {
  std::vector<std::string> names;
  names.reserve(machines.size());
  for (const std::uint64_t at : machines)
    names.push_back(at < all.names.size() ? all.names[at] : fmt::format("machine {}", at));
  return names;
}

std::string lack_of_claims(const storage::DiskRecord& newest, storage::Votes votes, bool is_live,
                           const DiskReplies& idle) {
  for (const storage::DiskReply& reply : idle) {
    if (has_a_vote(reply, newest.stamp)) reply.listing.add_to(votes);
  }
  return lack_of_majority(newest, votes, is_live);
}

}  // namespace

storage::DiskTerms DiskSteps::terms() const {
  std::vector<std::pair<int, int>> homes;
  for (Rank rank = 0; rank < ranks_; ++rank) {
    const Position home = world_.identity().position(rank);
    homes.emplace_back(home.row, home.column);
  }
  const bool wraps = world_.identity().grid.wrap;
  return {.named_run = settings_.named_run,
          .ranks = homes.size(),
          .layout = storage::layout_of(homes, wraps),
          .lost_disks = settings_.lost_disks && !is_open(),
          .is_live = is_live(),
          .any_grid = settings_.any_grid,
          .was_torus = wraps || settings_.named_run == 0};  // Its launchers have compared `wrap`.
}

std::vector<storage::SeenDisk> DiskSteps::Loading::ranks_disks() const {
  std::vector<storage::SeenDisk> disks;
  disks.reserve(surveys.size());
  for (const Survey& survey : surveys) {
    disks.push_back({fmt::format("rank {}", disks.size()),
                     survey.is_read ? storage::Reach::here : storage::Reach::unreadable,
                     survey.listing, survey.record_size > 0});
    disks.back().host = std::to_string(survey.seat.machine);
  }
  return disks;
}

Request DiskSteps::survey(Loading& loading) {
  Survey mine;
  Request request = step("disk survey", [&] {
    const auto [listing, why_unread] = on_disk(
        [](const CheckpointFolder& folder) { return attempted([&] { return folder.examine(); }); });
    loading.why_unread = why_unread;
    mine = {.listing = listing.value_or(storage::Listing()),
            .machine = os::machine_identity(),
            .nonce = storage::random_name(),
            .seat = own_disk({}),
            .is_read = listing.has_value()};
    std::tie(loading.record, loading.flaw) =
        on_disk([stamp = mine.listing.newest_record](const CheckpointFolder& folder) {
          return attempted([&] { return folder.read_record(stamp); });
        });
    if (loading.record) mine.record_size = base::encode(*loading.record).size();
    const std::uint64_t run = is_open() ? state_.record->run : settings_.named_run;
    if (run != 0 && mine.listing.run != 0 && mine.listing.run != run) {
      throw std::runtime_error(
          fmt::format("the folder of rank {} holds another run than the others", self_));
    }
    loading.surveys.resize(ranks_);
    return Communicator::typed(Collective::allgather, std::span(&mine, 1), loading.surveys);
  });
  if (has_failed(request)) return request;
  for (const Survey& survey : loading.surveys)
    loading.newest = std::max(loading.newest, survey.listing.newest_record);
  if (loading.newest == storage::Stamp()) {
    loading.record.reset();
    return request;
  }
  for (Rank rank = 0; rank < ranks_; ++rank) {
    const Survey& survey = loading.surveys[rank];
    if (survey.listing.newest_record == loading.newest && survey.record_size > 0)
      return tell(rank, survey.record_size, loading.record);
  }
  return step("no record", [&] {
    if (mine.listing.newest_record != loading.newest) return Call();
    throw std::runtime_error(fmt::format(
        "{} {}", (settings_.folder / CheckpointFolder::file_of(loading.newest)).string(),
        loading.flaw));
  });
}

Request DiskSteps::survey_idle(Loading& loading) {
  const Evidence evidence{loading.ranks_disks(),
                          names_of(state_.idle_machines, settings_.idle.machines), loading.record,
                          terms(), is_open()};
  return ask_idle(loading.idle, {}, [evidence](const DiskReplies& idle) {
    return evidence.verdict(idle).kind != storage::DiskVerdict::Kind::wait;
  });
}

std::string DiskSteps::objection_to(const Loading& loading) const {
  if (is_open()) {
    storage::Votes votes;
    for (const Survey& survey : loading.surveys) {
      if (survey.listing.newest_claim > state_.record->stamp.attempt)
        return "a newer job has claimed the run's disks, so this one must end";
      survey.listing.add_to(votes);
    }
    if (std::string lack = lack_of_claims(*state_.record, votes, is_live(), loading.idle);
        !lack.empty())
      return lack;
    if (state_.confirmed_call != 0 &&
        loading.newest < storage::Stamp{state_.record->stamp.attempt, state_.confirmed_call}) {
      return "no rank's disk has the last `confirmed-` file that this job wrote. Nothing was "
             "changed";
    }
  }
  const Evidence evidence{loading.ranks_disks(),
                          names_of(state_.idle_machines, settings_.idle.machines), loading.record,
                          terms(), is_open()};
  return evidence.verdict(loading.idle).why;
}

// Ranks may have moved since the save. Those that share a disk share out the search of it.
Request DiskSteps::search_for_parts(Loading& loading) {
  std::vector<Loading::Find> mine;
  return step("search", [&] {
    const Survey& own = loading.surveys[self_];
    const auto is_fellow = [&](const Survey& other) {
      return other.listing.disk == own.listing.disk && other.machine == own.machine &&
             (own.listing.disk != 0 || &other == &own);
    };
    const auto fellows = std::ranges::count_if(loading.surveys, is_fellow);
    const auto turn = std::ranges::count_if(std::span(loading.surveys).first(self_), is_fellow);
    std::tie(mine, loading.found) =
        on_disk([fellows, turn, self = self_, has_own = loading.has_own,
                 wanted = loading.part(0)](const CheckpointFolder& folder) {
          std::pair found(std::vector<Loading::Find>(has_own.size()), decltype(Loading::found){});
          auto& [finds, kept] = found;
          int seen = 0;
          // Other disks may have all that is in a folder that cannot be read.
          const auto ranks = attempted([&] { return folder.ranks_in(wanted.checkpoint); }).first;
          if (!ranks) return found;
          for (const std::uint64_t rank : *ranks) {
            if (rank >= has_own.size() || has_own[rank] != 0 || seen++ % fellows != turn) continue;
            auto image = attempted([&] {
                           return folder.read_part({wanted.run, wanted.checkpoint, rank});
                         }).first;
            if (!image) continue;
            finds[rank] = {static_cast<std::uint64_t>(self) + 1, image->size()};
            if (kept.empty()) kept[static_cast<Rank>(rank)] = std::move(*image);
          }
          return found;
        });
    loading.finds.resize(ranks_);
    return maximum(std::as_bytes(std::span(mine)),
                   std::as_writable_bytes(std::span(loading.finds)));
  });
}

// One rank may have found any number of images for others, so it sends one in each round.
Request DiskSteps::deliver_parts(Loading& loading) {
  std::vector<Loading::Find>& due = loading.finds;
  for (;;) {
    Pattern pattern;
    base::Bytes going;
    Request request = step("deliver", [&] {
      pattern.name = pattern_name("deliver", due);
      std::set<Rank> senders;
      for (Rank rank = 0; rank < ranks_; ++rank) {
        const Rank finder = static_cast<Rank>(due[rank].finder) - 1;
        if (finder < 0 || !senders.insert(finder).second) continue;
        if (finder == self_) pattern.sends = {{rank, due[rank].size}};
        if (rank == self_) pattern.receives = {{finder, due[rank].size}};
        due[rank] = {};
      }
      for (const auto& [rank, size] : pattern.sends) {
        going = std::move(std::exchange(loading.found, {})[rank]);
        if (!going.empty()) continue;
        going = on_disk([part = loading.part(rank)](const CheckpointFolder& folder) {
          auto [image, flaw] = attempted([&] { return folder.read_part(part); });
          if (image) return std::move(*image);
          throw std::runtime_error((folder.path() / CheckpointFolder::file_of(part)).string() +
                                   " " + flaw);
        });
      }
      std::span<std::byte> coming;
      for (const auto& [finder, size] : pattern.receives) coming = loading.own = base::Bytes(size);
      return Communicator::typed(pattern, std::span<const std::byte>(going), coming);
    });
    if (has_failed(request) || std::ranges::none_of(due, &Loading::Find::finder)) return request;
  }
}

Request DiskSteps::read_parts(Loading& loading, const RankState& wanted) {
  std::uint64_t has_own = 0;
  Request request = step("read", [&] {
    store_.draft = {};
    auto [image, flaw] = on_disk([part = loading.part(self_)](const CheckpointFolder& folder) {
      return attempted([&] { return folder.read_part(part); });
    });
    loading.flaw = std::move(flaw);
    if (image) {
      if (!world_.session->serves_newcomers())
        StateImage(wanted, ImageMemory::real()).require_fit(*image);
      loading.own = std::move(*image);
      has_own = 1;
    }
    loading.has_own.resize(ranks_);
    return Communicator::typed(Collective::allgather, std::span(&has_own, 1), loading.has_own);
  });
  if (!has_failed(request) && std::ranges::count(loading.has_own, 0) > 0)
    request = search_for_parts(loading);
  if (!has_failed(request) && std::ranges::any_of(loading.finds, &Loading::Find::finder))
    request = deliver_parts(loading);
  if (has_failed(request)) return request;
  request = step("load", [&] {
    if (loading.own.empty()) {
      throw std::runtime_error(
          fmt::format("{} {}. No other disk has it whole. Nothing was changed",
                      (settings_.folder / CheckpointFolder::file_of(loading.part(self_))).string(),
                      loading.flaw));
    }
    loading.found.clear();
    const base::Bytes own = std::exchange(loading.own, {});
    store_.draft.own.make_room_for({{self_, own.size()}}, ImageMemory::real());
    std::ranges::copy(own, store_.draft.own.bytes().begin());
    return Call();
  });
  if (has_failed(request)) return request;
  store_.confirmed = std::exchange(store_.draft, {});
  const auto save = state_.saves.find(loading.part(self_).checkpoint);
  store_.confirmed.save = save != state_.saves.end() ? save->second : 0;
  store_.sizes.clear();
  state_.has_unwritten_checkpoint = true;  // A disk may lack its copies.
  return request;
}

// Those of an attempt's first record. They change with the next checkpoint, and now only if there
// is none yet, or if copies are to become disks.
storage::DiskSet DiskSteps::Loading::voters(const storage::DiskRecord& next,
                                            const std::vector<storage::Listing>& claimed,
                                            const DiskReplies& replies) const {
  storage::DiskSet last = next.disk_sets.empty() ? storage::DiskSet() : next.disk_sets.back();
  storage::Candidates here;
  bool has_copies = false;
  const auto add = [&](const storage::Listing& disk, std::vector<storage::DiskName>& to) {
    has_copies = has_copies || disk.copy_of != 0;
    if (disk.disk != 0 && (!next.checkpoint || disk.newest_record != storage::Stamp())) {
      to.push_back(disk.disk);
    } else {
      here.is_any_away = true;
    }
  };
  // If partners share a disk, no save succeeds until all do. Any other is a bare mount point.
  for (std::size_t rank = 0; rank < partners.size(); ++rank) {
    if (claimed[rank].disk == claimed[partners[rank]].disk) add(claimed[rank], here.holders);
  }
  const bool is_shared = !here.holders.empty();
  for (const storage::Listing& disk : claimed) add(disk, is_shared ? here.others : here.holders);
  for (const storage::DiskReply& reply : replies)
    add(reply.state == Reply::done ? reply.listing : storage::Listing(), here.others);
  return next.checkpoint && !last.empty() && !has_copies ? last : choose_voters(here, last);
}

Request DiskSteps::claim(Loading& loading) {
  storage::DiskRecord next = loading.record.value_or(storage::DiskRecord());
  storage::AttemptId attempt = loading.newest.attempt;
  const auto note = [&](const storage::Listing& listing) {
    attempt = std::max(attempt, listing.newest_claim);
    if (next.run == 0) next.run = listing.run;
  };
  for (const Survey& survey : loading.surveys) note(survey.listing);
  for (const storage::DiskReply& reply : loading.idle) note(reply.listing);
  attempt = {attempt.number + 1, loading.surveys.front().nonce};
  if (settings_.named_run != 0) attempt = settings_.attempt;
  if (next.run == 0) next.run = attempt.nonce;
  if (settings_.lost_disks) next.disk_sets.clear();

  if (!loading.record) {
    Request marked = step("founding", [&] {
      on_disk([run = next.run, attempt](const CheckpointFolder& folder) {
        return folder.note_founding(run, attempt), 0;
      });
      return Call();
    });
    if (has_failed(marked)) return marked;
  }
  storage::Listing mine;
  std::vector<storage::Listing> all;
  Request request = step("claim", [&] {
    if (loading.surveys[self_].is_read) {
      mine = on_disk([run = next.run, attempt](const CheckpointFolder& folder) {
        return folder.claim(run, attempt);
      });
    }
    all.resize(ranks_);
    if (!next.checkpoint) loading.partners = writers_of_copies();
    return Communicator::typed(Collective::allgather, std::span(&mine, 1), all);
  });
  if (has_failed(request)) return request;
  storage::Votes votes;
  for (const storage::Listing& listing : all) {
    listing.add_to(votes);
    loading.is_overtaken = loading.is_overtaken || listing.newest_record > loading.newest;
  }
  if (loading.is_overtaken) return request;
  const bool trusts_senior = is_live() || is_one_shared_folder(loading.ranks_disks());
  const auto lack = std::bind_front(lack_of_claims, next, std::move(votes), trusts_senior);
  DiskReplies idle;
  if (!state_.idle_machines.empty()) {
    request = ask_idle(idle, {.run = next.run, .attempt = attempt, .is_founding = !loading.record},
                       [lack](const DiskReplies& so_far) { return lack(so_far).empty(); });
  }
  if (has_failed(request)) return request;
  if (const std::string why = lack(idle); !why.empty()) return refuse(why);
  const storage::DiskSet voters = loading.voters(next, all, idle);
  open(loading, std::move(next), all, voters);
  begin_record({attempt, request.sequence()}, voters);
  return finish_phases();
}

void DiskSteps::open(const Loading& loading, storage::DiskRecord record,
                     const std::vector<storage::Listing>& claimed,
                     const storage::DiskSet& voters) noexcept {
  // Nobody need have synced a copy's files.
  const auto is_as_left = [&](const storage::Listing& it) {
    return !it.is_copy && !it.may_be_copy && it.copy_of == 0 &&
           std::ranges::binary_search(voters, it.disk);
  };
  std::vector<RanksDisk> disks;
  std::set<storage::DiskName> missing(voters.begin(), voters.end());
  for (const storage::DiskReply& reply : loading.idle) {
    if (reply.state == Reply::done) missing.erase(reply.listing.disk);
  }
  for (const storage::Listing& listing : claimed) {
    missing.erase(listing.disk);
    disks.push_back(loading.surveys[disks.size()].seat);
    disks.back().names = listing.names();
  }
  state_.is_complete = missing.empty() && std::ranges::all_of(claimed, is_as_left) &&
                       std::ranges::count(loading.has_own, 0) == 0;
  has_opened_ = true;
  state_.resumed_from = record.checkpoint.value_or(storage::Stamp());
  if (record.checkpoint && record.names.empty() && storage::lacks_wrap(record, terms().layout))
    record.names = engine::StoredNames::unknown();
  record.ranks = ranks_;
  record.layout = terms().layout;
  state_.record = std::move(record);
  state_.disk = std::make_shared<storage::FolderNames>(disks[self_].names);
  note_disks(disks);
}

// It makes a collective only if there are idle machines, or to refuse.
Request DiskSteps::judge(Loading& loading, Request surveyed) {
  std::vector<RanksDisk> seats;
  seats.reserve(ranks_);
  for (const Survey& survey : loading.surveys) seats.push_back(survey.seat);
  state_.idle_machines = idle_beside(seats);
  Request request = state_.idle_machines.empty() ? std::move(surveyed) : survey_idle(loading);
  if (has_failed(request)) return request;
  const std::string objection = objection_to(loading);
  if (objection.empty()) return request;
  if (std::ranges::all_of(loading.surveys, &Survey::is_read)) return refuse(objection);
  return step("unread", [&] {
    if (loading.why_unread.empty()) return Call();
    throw std::runtime_error(loading.why_unread + ", and " + objection);
  });
}

Request DiskSteps::load(const RankState* wanted) {
  give_up_phase();
  for (;;) {
    Loading loading;
    Request request = survey(loading);
    if (!has_failed(request)) request = judge(loading, std::move(request));
    if (has_failed(request)) return request;
    if (loading.record && loading.record->checkpoint) {
      if (wanted == nullptr) return refuse_to_replace();
      request = read_parts(loading, *wanted);
    }
    if (has_failed(request)) return request;
    if (is_open()) {
      // If its last record has reached no disk, the job has gone on from the one before.
      state_.record->checkpoint = loading.record ? loading.record->checkpoint : std::nullopt;
      if (loading.record) state_.record->names = std::move(loading.record->names);
      return request;
    }
    request = claim(loading);
    if (!loading.is_overtaken) return request;
  }
}

}  // namespace gridcast::checkpoint

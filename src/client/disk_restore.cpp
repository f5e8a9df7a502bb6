// Opening a run, and loading its checkpoint. disk_steps.hpp has the invariants.
#include <algorithm>

#include "base/checksum.hpp"
#include "client/disk_steps.hpp"
#include "os/machine.hpp"

namespace gridcast::client {

using storage::CheckpointFolder;
using ImagesByRank = std::map<Rank, base::Bytes>;

// What one rank finds in its folder.
struct DiskSteps::Survey {
  storage::Listing listing;
  std::uint64_t record_size = 0;  // Of its newest, or 0 if that cannot be read.
  std::uint64_t machine = 0;
  std::uint64_t nonce = 0;
};

// All but the last three are the same on every rank.
struct DiskSteps::Loading {
  std::vector<Survey> surveys;
  storage::Votes votes;
  storage::Stamp newest;
  std::optional<storage::DiskRecord> record;
  std::vector<std::uint64_t> has_own;
  std::vector<std::uint64_t> finders;  // By rank: 1 + another that has found its image.
  std::vector<Rank> partners;
  bool is_overtaken = false;  // An older attempt has written a record since the survey.

  base::Bytes own;
  ImagesByRank found;
  std::string flaw;  // Of the file that this rank wanted.

  storage::PartId part(Rank rank) const {
    return {record->run, *record->checkpoint, static_cast<std::uint64_t>(rank)};
  }
  storage::DiskSet voters(const storage::DiskRecord& next,
                          const std::vector<storage::Listing>& claimed) const;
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

void fill(Images& images, const ImagesByRank& from) {
  std::vector<PeerCount> list;
  for (const auto& [rank, image] : from) list.push_back({rank, image.size()});
  images.make_room_for(std::move(list), ImageMemory::real());
  std::byte* next = images.bytes().data();
  for (const auto& [rank, image] : from) next = std::ranges::copy(image, next).out;
}

}  // namespace

std::uint64_t DiskSteps::layout() const {
  std::vector<std::pair<int, int>> homes;
  for (Rank rank = 0; rank < ranks_; ++rank) {
    const Position home = world_.identity().position(rank);
    homes.emplace_back(home.row, home.column);
  }
  return base::checksum(base::encode(homes));
}

Request DiskSteps::survey(Loading& loading) {
  Survey mine;
  Request request = step("disk survey", [&] {
    mine = {on_disk([](const CheckpointFolder& folder) { return folder.examine(); }), 0,
            os::machine_identity(), storage::random_name()};
    std::tie(loading.record, loading.flaw) =
        on_disk([stamp = mine.listing.newest_record](const CheckpointFolder& folder) {
          return attempted([&] { return folder.read_record(stamp); });
        });
    if (loading.record) mine.record_size = base::encode(*loading.record).size();
    loading.surveys.resize(ranks_);
    return Communicator::typed(Collective::allgather, std::span(&mine, 1), loading.surveys);
  });
  if (has_failed(request)) return request;
  for (const Survey& survey : loading.surveys) {
    survey.listing.add_to(loading.votes);
    loading.newest = std::max(loading.newest, survey.listing.newest_record);
  }
  for (const auto& [name, copy_of] : settings_.newest_disk.all_names)
    loading.votes.unused.insert({.name = name, .copy_of = copy_of});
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
    throw std::runtime_error(
        fmt::format("{} {}", CheckpointFolder(settings_.folder).file_of(loading.newest).string(),
                    loading.flaw));
  });
}

std::string DiskSteps::objection_to(const Loading& loading) const {
  std::uint64_t run = is_open() ? state_.record->run : loading.record ? loading.record->run : 0;
  const bool is_named = settings_.named_run != 0;
  if (is_named) run = settings_.named_run;
  if (is_named && !loading.record)
    return "no rank finds the run's record: is their `checkpoint-folder` that of the command?";
  // A job that begins afresh marks all its disks before it claims any, and a record comes before
  // the marks go. So claims with few marks and no record are of a run whose disks are away.
  const auto is_founding = [](const Survey& survey) { return survey.listing.is_founding; };
  const bool are_most_founding = 2 * std::ranges::count_if(loading.surveys, is_founding) > ranks_;
  for (Rank rank = 0; rank < ranks_; ++rank) {
    const storage::Listing& listing = loading.surveys[rank].listing;
    if (run == 0) run = listing.run;
    if (listing.run != 0 && listing.run != run)
      return fmt::format("the folder of rank {} holds another run than the others", rank);
    if (!is_named && listing.newest_run_record != storage::Stamp())
      return "the folder holds a named run, which only `gridcast resume` may go on with";
    if (!loading.record && listing.checkpoints > 0)
      return "the folder holds checkpoints, but no `confirmed-` file says which is whole";
    if (!loading.record && listing.newest_claim.number > 0 &&
        !(listing.is_founding && are_most_founding)) {
      return fmt::format(
          "the folder of rank {} is of a run whose other disks are not here. Bring them back, or "
          "to begin afresh, choose another folder",
          rank);
    }
    if (is_open() && listing.newest_claim > state_.record->stamp.attempt)
      return "a newer job has claimed the run's disks, so this one must end";
  }
  if (is_open()) {
    if (std::string lack = lack_of_majority(*state_.record, loading.votes); !lack.empty())
      return lack;
    if (state_.confirmed_call != 0 &&
        loading.newest < storage::Stamp{state_.record->stamp.attempt, state_.confirmed_call}) {
      return "no disk has the last `confirmed-` file that this job wrote. Nothing was changed";
    }
  }
  if (!loading.record) return {};
  const storage::DiskRecord& record = *loading.record;
  if (record.checkpoint &&
      (std::cmp_not_equal(record.ranks, ranks_) || record.layout != layout())) {
    return fmt::format(
        "the checkpoint on disk is of another grid, with {} ranks. To begin afresh, "
        "choose another folder",
        record.ranks);
  }
  return settings_.lost_disks || is_open() ? "" : lack_of_majority(record, loading.votes);
}

// Ranks read only the disks that they sit on. If those are a majority, a newer record elsewhere was
// never confirmed, unless --lost-disks or a snapshot has forked the run. A machine that came late
// may know more than the others, so each rank speaks for itself.
Request DiskSteps::require_newest_disk(const Loading& loading) {
  return step("newest", [&] {
    const NewestDisk& known = settings_.newest_disk;
    if (!known.clash.empty()) throw std::runtime_error(known.clash);
    if (known.record <= loading.newest) return Call();
    if (loading.record && known.last_fruitful <= loading.newest.attempt.number &&
        lack_of_majority(*loading.record, {loading.votes.originals}).empty()) {
      return Call();
    }
    throw std::runtime_error(fmt::format(
        "the run's newest `confirmed-` file is on {}, where no rank reads it. Nothing was changed. "
        "Order the hosts so that those with the run's disks get ranks. If it is of another run, "
        "empty that folder",
        known.machine));
  });
}

// Ranks may have moved since the save. Those that share a disk share out the search of it.
Request DiskSteps::search_for_parts(Loading& loading) {
  std::vector<std::uint64_t> mine;
  return step("search", [&] {
    const Survey& own = loading.surveys[self_];
    const auto is_fellow = [&](const Survey& other) {
      return other.listing.disk == own.listing.disk && other.machine == own.machine &&
             (own.listing.disk != 0 || &other == &own);
    };
    const auto fellows = std::ranges::count_if(loading.surveys, is_fellow);
    const auto turn = std::ranges::count_if(std::span(loading.surveys).first(self_), is_fellow);
    loading.found = on_disk(
        [=, has_own = loading.has_own, wanted = loading.part(0)](const CheckpointFolder& folder) {
          ImagesByRank found;
          int seen = 0;
          // Other disks may have all that is in a folder that cannot be read.
          const auto ranks = attempted([&] { return folder.ranks_in(wanted.checkpoint); }).first;
          if (!ranks) return found;
          for (const std::uint64_t rank : *ranks) {
            if (rank >= has_own.size() || has_own[rank] != 0 || seen++ % fellows != turn) continue;
            auto image = attempted([&] {
                           return folder.read_part({wanted.run, wanted.checkpoint, rank});
                         }).first;
            if (image) found[static_cast<Rank>(rank)] = std::move(*image);
          }
          return found;
        });
    mine.resize(ranks_);
    loading.finders.resize(ranks_);
    for (const auto& [rank, image] : loading.found) mine[rank] = self_ + 1;
    return maximum(std::as_bytes(std::span(mine)),
                   std::as_writable_bytes(std::span(loading.finders)));
  });
}

// What one rank has found for another counts as a copy, which the restore then fetches.
Request DiskSteps::read_parts(Loading& loading, const RankState& wanted) {
  std::uint64_t has_own = 0;
  Request request = step("read", [&] {
    store_.draft = {};
    auto [image, flaw] = on_disk([part = loading.part(self_)](const CheckpointFolder& folder) {
      return attempted([&] { return folder.read_part(part); });
    });
    loading.flaw = std::move(flaw);
    if (image) {
      StateImage(wanted, ImageMemory::real()).require_fit(*image);
      loading.own = std::move(*image);
      has_own = 1;
    }
    loading.has_own.resize(ranks_);
    return Communicator::typed(Collective::allgather, std::span(&has_own, 1), loading.has_own);
  });
  if (!has_failed(request) && std::ranges::count(loading.has_own, 0) > 0)
    request = search_for_parts(loading);
  if (has_failed(request)) return request;
  request = step("load", [&] {
    ImagesByRank own;
    if (has_own != 0) {
      own[self_] = std::move(loading.own);
    } else if (loading.finders[self_] == 0) {
      throw std::runtime_error(fmt::format(
          "{} {}. No other disk has it whole. Nothing was changed",
          CheckpointFolder(settings_.folder).file_of(loading.part(self_)).string(), loading.flaw));
    }
    std::erase_if(loading.found, [&](const auto& image) {
      return std::cmp_not_equal(loading.finders[image.first], self_ + 1);
    });
    fill(store_.draft.own, std::exchange(own, {}));
    fill(store_.draft.copies, std::exchange(loading.found, {}));
    return Call();
  });
  if (has_failed(request)) return request;
  store_.confirmed = std::exchange(store_.draft, {});
  store_.sizes.clear();
  state_.has_unwritten_checkpoint = true;  // A disk may lack its copies.
  return request;
}

// The newest set of an attempt's first record. No parts are written for it, so it gains no disk
// that lacks them.
storage::DiskSet DiskSteps::Loading::voters(const storage::DiskRecord& next,
                                            const std::vector<storage::Listing>& claimed) const {
  storage::DiskSet holders;
  if (next.checkpoint && !next.disk_sets.empty()) {
    // Copies that are up to date take the place of a disk that is not here.
    const storage::DiskSet& last = next.disk_sets.back();
    holders = last;
    for (const storage::Listing& it : claimed) {
      const storage::DiskName place = it.names().place_in(last);
      if (it.newest_record != newest || place == 0 || votes.originals.contains(place)) continue;
      std::erase(holders, place);
      if (std::ranges::count(holders, it.disk) == 0) holders.push_back(it.disk);
    }
    return set_of(std::move(holders));
  }
  if (!next.checkpoint) {
    // If partners share a disk, no save succeeds until all do. Any other is a bare mount point.
    for (std::size_t rank = 0; rank < claimed.size(); ++rank) {
      if (claimed[rank].disk == claimed[partners[rank]].disk) holders.push_back(claimed[rank].disk);
    }
    holders = set_of(std::move(holders));
    if (holders.size() == 1) return holders;
  }
  for (std::size_t rank = 0; rank < claimed.size(); ++rank) {
    const std::size_t reader = !next.checkpoint || has_own[rank] != 0 ? rank : finders[rank] - 1;
    holders.push_back(claimed[reader].disk);
  }
  return set_of(std::move(holders));
}

Request DiskSteps::claim(Loading& loading) {
  storage::DiskRecord next = loading.record.value_or(storage::DiskRecord());
  storage::AttemptId attempt = loading.newest.attempt;
  for (const Survey& survey : loading.surveys) {
    attempt = std::max(attempt, survey.listing.newest_claim);
    next.run = std::max(next.run, survey.listing.run);
  }
  attempt = {attempt.number + 1, loading.surveys.front().nonce};
  if (settings_.named_run != 0) attempt = settings_.attempt;
  if (next.run == 0) next.run = attempt.nonce;
  if (settings_.lost_disks) next.disk_sets.clear();

  if (!loading.record) {
    Request marked = step("founding", [&] {
      on_disk(
          [attempt](const CheckpointFolder& folder) { return folder.note_founding(attempt), 0; });
      return Call();
    });
    if (has_failed(marked)) return marked;
  }
  storage::Listing mine;
  std::vector<storage::Listing> all;
  Request request = step("claim", [&] {
    mine = on_disk([run = next.run, attempt](const CheckpointFolder& folder) {
      return folder.claim(run, attempt);
    });
    all.resize(ranks_);
    if (!next.checkpoint)
      loading.partners = store_.partners(*world_.session->latest_era(), world_.identity().homes);
    return Communicator::typed(Collective::allgather, std::span(&mine, 1), all);
  });
  if (has_failed(request)) return request;
  storage::DiskSet disks;
  storage::Votes votes{.unused = loading.votes.unused};
  for (const storage::Listing& listing : all) {
    listing.add_to(votes);
    disks.push_back(listing.disk);
    loading.is_overtaken = loading.is_overtaken || listing.newest_record > loading.newest;
  }
  if (loading.is_overtaken) return request;
  disks = set_of(std::move(disks));
  if (const std::string lack = lack_of_majority(next, votes); !lack.empty()) return refuse(lack);
  const storage::DiskSet voters = loading.voters(next, all);
  // Nobody need have synced a copy's files.
  const auto was_copied = [](const storage::Listing& it) { return it.is_copy || it.copy_of != 0; };
  state_.is_complete = voters == disks && std::ranges::count(loading.has_own, 0) == 0 &&
                       std::ranges::none_of(all, was_copied);
  has_opened_ = true;
  next.ranks = ranks_;
  next.layout = layout();
  state_.record = std::move(next);
  state_.disk = std::make_shared<storage::FolderNames>(mine.names());
  begin_record({attempt, request.sequence()}, voters);
  return finish_phases();
}

Request DiskSteps::load(const RankState* wanted) {
  give_up_phase();
  for (;;) {
    Loading loading;
    Request request = survey(loading);
    if (has_failed(request)) return request;
    if (const std::string objection = objection_to(loading); !objection.empty())
      return refuse(objection);
    if (!is_open()) request = require_newest_disk(loading);
    if (has_failed(request)) return request;
    if (loading.record && loading.record->checkpoint) {
      if (wanted == nullptr) return refuse_to_replace();
      request = read_parts(loading, *wanted);
    }
    if (has_failed(request)) return request;
    if (is_open()) {
      // If its last record has reached no disk, the job has gone on from the one before.
      state_.record->checkpoint = loading.record ? loading.record->checkpoint : std::nullopt;
      return request;
    }
    request = claim(loading);
    if (!loading.is_overtaken) return request;
  }
}

}  // namespace gridcast::client

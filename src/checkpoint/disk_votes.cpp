// Which disks a record names, and how it gets their votes. disk_steps.hpp has the invariants.
//
// An errand is heard by every launcher, so idle machines get one only if it is news or is needed:
// the voters or the idle machines have changed, the run has its first checkpoint, or the ranks' own
// disks are no majority. A disk with an old record votes as well as any.
#include <algorithm>

#include "checkpoint/disk_steps.hpp"

namespace gridcast::checkpoint {
namespace {

using storage::CheckpointFolder;
using State = storage::DiskReply::State;

storage::Votes votes_of(const std::vector<RanksDisk>& disks) {
  storage::Votes votes;
  for (const RanksDisk& disk : disks) {
    votes.folders.insert(disk.names);
    votes.originals.insert(disk.names.name);
  }
  return votes;
}

bool any_will_do(const DiskReplies& /*idle*/) { return true; }

// Whether it has a record and that attempt's claim, as far as is known.
bool may_vote(const storage::DiskReply& reply, const storage::AttemptId& attempt) {
  return reply.state != State::away && reply.listing.newest_claim == attempt &&
         reply.listing.newest_record != storage::Stamp();
}

std::string lack_of_voters(const storage::DiskRecord& record, storage::Votes votes,
                           const DiskReplies& idle) {
  for (const storage::DiskReply& reply : idle) {
    if (reply.state != State::away && reply.listing.newest_claim == record.stamp.attempt)
      reply.listing.add_to(votes);
  }
  return lack_of_majority(record, votes, /*is_live=*/true);
}

std::string lack_of_votes(const storage::DiskRecord& record, storage::Votes votes,
                          const DiskReplies& idle) {
  for (const storage::DiskReply& reply : idle) {
    if (reply.state == State::done && reply.listing.newest_record == record.stamp)
      reply.listing.add_to(votes);
  }
  return lack_of_majority(record, votes, /*is_live=*/true);
}

}  // namespace

RanksDisk DiskSteps::own_disk(const storage::FolderNames& names) const {
  return {names, settings_.idle.machines.self, settings_.idle.machines.names.size()};
}

std::vector<std::uint64_t> DiskSteps::idle_beside(const std::vector<RanksDisk>& disks) {
  std::set<std::uint64_t> seats;
  for (const RanksDisk& disk : disks) seats.insert(disk.machine);
  std::vector<std::uint64_t> idle;
  for (std::uint64_t machine = 0; machine < disks.front().machines; ++machine) {
    if (!seats.contains(machine)) idle.push_back(machine);
  }
  return idle;
}

// The map shows a death seconds before the launchers do. A machine with no node in it is live only
// once it has replied to an errand that was sent after that.
std::set<std::uint64_t> DiskSteps::live_machines() const {
  const std::vector<std::size_t>& machine_of_node = settings_.idle.machines.machine_of_node;
  std::vector<bool> is_dead(machine_of_node.size());
  if (!world_.session->out_of_reach()) {
    for (const NodeId node : world_.session->counters().dead) {
      if (index(node) < is_dead.size()) is_dead[index(node)] = true;
    }
  }
  std::set<std::uint64_t> live = state_.retired;
  for (std::size_t node = 0; node < is_dead.size(); ++node) {
    if (!is_dead[node]) live.insert(machine_of_node[node]);
  }
  return live;
}

std::function<DiskReplies()> DiskSteps::errand_task(storage::DiskErrand errand,
                                                    IdleDisks::Test suffice,
                                                    std::set<std::uint64_t> expected) {
  errand.name = storage::random_name();
  errand.machines = state_.idle_machines;
  errand.is_awaited = !expected.empty();
  state_.errand = errand;
  state_.live_at_errand = live_machines();
  // It ends in time to say what is lacking, before this rank's own disk is blamed.
  return [idle = settings_.idle, errand = std::move(errand), suffice = std::move(suffice),
          expected = std::move(expected), longest = settings_.disk_timeout * 3 / 4] {
    return idle.ask(errand, suffice, expected, longest);
  };
}

Request DiskSteps::tell_of_idle(DiskReplies& replies, const std::function<DiskReplies()>& find) {
  return step("idle", [&] {
    replies = self_ == 0 ? find() : DiskReplies(state_.idle_machines.size());
    const std::span<std::byte> bytes = std::as_writable_bytes(std::span(replies));
    return Call{.collective = Collective::broadcast, .input = bytes, .output = bytes};
  });
}

Request DiskSteps::ask_idle(DiskReplies& replies, const storage::DiskErrand& errand,
                            const IdleDisks::Test& suffice) {
  return tell_of_idle(replies, [&] {
    return on_disk([task = errand_task(errand, suffice, live_machines())](
                       const CheckpointFolder& /*folder*/) { return task(); });
  });
}

// A *canvass* gives idle disks the claim and the last confirmed record, so that they can vote.
std::function<DiskReplies()> DiskSteps::canvass(IdleDisks::Test suffice) {
  const storage::DiskRecord& record = *state_.record;
  if (state_.is_record_confirmed()) state_.last_confirmed = record;
  state_.owes_idle_a_record = true;
  return errand_task({.run = record.run,
                      .attempt = record.stamp.attempt,
                      .record = state_.last_confirmed,
                      .confirmed = state_.last_confirmed},
                     std::move(suffice), live_machines());
}

// It waits a moment for machines that have yet to be asked. One that is not live counts as away,
// unless its vote is needed.
DiskReplies DiskSteps::known_replies() {
  const std::vector<std::uint64_t>& idle = state_.idle_machines;
  DiskReplies all = state_.errand.machines == idle
                        ? settings_.idle.replies_to(state_.errand)
                        : DiskReplies(idle.size(), {.state = State::awaited});
  for (std::size_t at = 0; at < idle.size(); ++at) {
    if (all[at].state == State::done && !state_.live_at_errand.contains(idle[at]))
      state_.retired.insert(idle[at]);
    if (all[at].state == State::away) state_.retired.erase(idle[at]);
  }
  std::erase_if(state_.retired, [&](auto at) { return !std::ranges::binary_search(idle, at); });
  const auto only_live = [&, machines = live_machines()](DiskReplies replies) {
    for (std::size_t at = 0; at < idle.size(); ++at) {
      if (!machines.contains(idle[at])) replies[at] = {};
    }
    return replies;
  };
  const auto is_unasked = [this](const storage::DiskReply& reply) {
    return (reply.state == State::awaited || reply.state == State::done) &&
           !may_vote(reply, state_.record->stamp.attempt);
  };
  if (std::ranges::any_of(only_live(all), is_unasked)) all = canvass(any_will_do)();
  DiskReplies live = only_live(all);
  return lack_of_voters(*state_.record, state_.ranks_votes, live).empty() ? live : all;
}

// The phase goes on until enough idle disks can vote, or no more will.
void DiskSteps::begin_wait_for_voters() noexcept {
  state_.has_waited_for_voters = true;
  if (self_ != 0) return;
  const auto lack = std::bind_front(lack_of_voters, *state_.record, state_.ranks_votes);
  begin(state_.phase, canvass([lack](const DiskReplies& idle) { return lack(idle).empty(); }));
}

// Gives what the thread is to do once the record is on this rank's disk.
std::function<void()> DiskSteps::gathering_of_votes() {
  const storage::DiskRecord& record = *state_.record;
  const storage::DiskErrand& last = state_.errand;
  if (self_ != 0 || (state_.idle_machines.empty() && last.machines.empty())) return [] {};
  const auto lack = std::bind_front(lack_of_votes, record, state_.ranks_votes);
  // An old record that has no checkpoint could make the run begin afresh.
  const bool is_first = record.checkpoint && last.record && !last.record->checkpoint;
  const bool is_news = std::exchange(state_.owes_idle_a_record, false) ||
                       last.machines != state_.idle_machines || !last.record ||
                       last.record->disk_sets != record.disk_sets || is_first;
  if (!is_news && lack(DiskReplies()).empty()) return [] {};
  const auto ask = errand_task(
      {.run = record.run,
       .attempt = record.stamp.attempt,
       .record = record,
       .confirmed = state_.last_confirmed},
      [lack](const DiskReplies& idle) { return lack(idle).empty(); },
      is_first ? live_machines() : std::set<std::uint64_t>());
  return [ask, lack] {
    if (const std::string why = lack(ask()); !why.empty()) throw std::runtime_error(why);
  };
}

void DiskSteps::begin_record(const storage::Stamp& stamp, const storage::DiskSet& disks) noexcept {
  storage::DiskRecord& record = *state_.record;
  record.stamp = stamp;
  std::erase(record.disk_sets, disks);
  record.disk_sets.push_back(disks);
  begin(DiskPhase::recording,
        [path = settings_.folder, record, disk = state_.disk->name, on_record = settings_.on_record,
         older = state_.older, gather_votes = gathering_of_votes()] {
          if (disk != 0) {
            const CheckpointFolder folder(path);
            folder.write_record(record, disk);
            on_record(record.stamp);
            older->last_request = folder.list().last_request;
          }
          gather_votes();
        });
}

void DiskSteps::begin_removal() noexcept {
  const storage::DiskRecord& record = *state_.record;
  std::function<DiskReplies()> tell_idle;
  if (self_ == 0) state_.last_confirmed = record;
  if (storage::DiskErrand last = state_.errand; last.record && last.record->stamp == record.stamp) {
    last.confirmed = record;
    tell_idle = errand_task(std::move(last), any_will_do, {});
  }
  begin(DiskPhase::idle,
        [path = settings_.folder, record, self = self_, tell_idle, thin_out = thinning_out()] {
          if (tell_idle) tell_idle();
          const CheckpointFolder folder(path);
          folder.remove_all_before(record, self);
          thin_out(folder);
        });
  state_.is_removing = true;
}

void DiskSteps::note_disks(const std::vector<RanksDisk>& disks) noexcept {
  state_.ranks_votes = votes_of(disks);
  state_.ranks_on_disk = std::ranges::count(disks, disks[self_].names, &RanksDisk::names);
  state_.idle_machines = idle_beside(disks);
  // A folder that machines share is the only voter, and idle ones have it too.
  const auto is_elsewhere = [&](const RanksDisk& it) { return it.machine != disks[0].machine; };
  if (state_.ranks_votes.originals.size() == 1 && std::ranges::any_of(disks, is_elsewhere) &&
      lack_of_majority(*state_.record, state_.ranks_votes, /*is_live=*/true).empty()) {
    state_.idle_machines.clear();
  }
}

Request DiskSteps::record_written() {
  const RanksDisk mine = own_disk(*state_.disk);
  std::vector<RanksDisk> disks;
  std::vector<Rank> partners;
  Request request = step("disks", [&] {
    disks.resize(ranks_);
    partners = writers_of_copies();
    return Communicator::typed(Collective::allgather, std::span(&mine, 1), disks);
  });
  if (has_failed(request)) return request;
  note_disks(disks);
  DiskReplies idle;
  if (!state_.idle_machines.empty())
    request = tell_of_idle(idle, [this] { return known_replies(); });
  if (has_failed(request)) return request;
  const std::string objection = begin_record_of_parts(stamp_of(request), disks, partners, idle);
  return objection.empty() ? std::move(request) : refuse(objection);
}

// Returns why not. A rank that stayed behind in the writing phase would remove what others record.
std::string DiskSteps::begin_record_of_parts(const storage::Stamp& stamp,
                                             const std::vector<RanksDisk>& disks,
                                             const std::vector<Rank>& partners,
                                             const DiskReplies& idle) noexcept {
  storage::DiskRecord& record = *state_.record;
  storage::Candidates here;
  for (const RanksDisk& disk : disks) here.holders.push_back(disk.names.name);
  for (const storage::DiskReply& reply : idle) {
    if (may_vote(reply, record.stamp.attempt)) {
      here.others.push_back(reply.listing.disk);
    } else {
      here.is_any_away = true;
    }
  }
  std::string lack = lack_of_voters(record, state_.ranks_votes, idle);
  if (!lack.empty() && !idle.empty() && !state_.has_waited_for_voters) {
    begin_wait_for_voters();
    return {};
  }
  if (!lack.empty()) return lack;
  if (state_.phase == DiskPhase::claiming) {
    state_.is_complete = false;  // It is about to be replaced, so nobody has looked.
    begin_record(stamp, storage::DiskSet(record.disk_sets.back()));
    return {};
  }
  const std::size_t in_use = state_.ranks_votes.originals.size();
  for (Rank rank = 0; rank < ranks_ && in_use > 1; ++rank) {
    if (here.holders[rank] != here.holders[partners[rank]]) continue;
    return fmt::format(
        "rank {} and its partner, rank {}, share one of the job's {} disks. Give all ranks one "
        "shared folder, or each machine its own, and name any that share one in `racks`",
        rank, partners[rank], in_use);
  }
  record.checkpoint = state_.writing;
  record.names = std::exchange(state_.names, {});
  state_.is_complete = true;
  begin_record(stamp, choose_voters(here, record.disk_sets.back()));
  return {};
}

}  // namespace gridcast::checkpoint

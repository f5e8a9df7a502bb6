// What a rank and its node say to each other. All of it can be encoded, since a node's further
// ranks are other processes.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/checksum.hpp"
#include "base/codec.hpp"
#include "base/time.hpp"
#include "engine/envelope.hpp"
#include "engine/replay.hpp"
#include "grid/loaded_file.hpp"
#include "grid/movers.hpp"
#include "grid/rank_table.hpp"

namespace gridcast::engine {

using gridcast::Slot;
// In the memory of the rank that made the call, or of the node if that can reach the buffer.
using Address = std::uintptr_t;

// What the calls that carry messages' bodies are made on. No communicator has it.
inline constexpr CommunicatorId kBodies{UINT64_MAX};

// A call's number within its batch, from 0.
using BatchPlace = std::uint64_t;

enum class SplitBy : std::uint8_t { colour, rows, columns, nothing };

// What a split by colour gathers from each rank.
struct SplitChoice {
  std::int32_t colour = 0;
  std::int32_t key = 0;
};

// Every node hears why a call was refused, so the text is kept short.
constexpr std::size_t kLongestReason = 240;

// Ranks as runs of equal steps, which is short for the sets that occur.
class RankList {
 public:
  RankList() = default;
  explicit RankList(const std::vector<Rank>& ranks);
  std::vector<Rank> expand() const;
  bool empty() const { return runs_.empty(); }
  // Whether it could be a set of ranks below `size`. Ask before expanding one from the wire.
  bool within(int size) const;
  bool operator==(const RankList&) const = default;
  auto fields() { return std::tie(runs_); }

 private:
  struct Run {
    Rank first = 0;
    int step = 0;
    int count = 0;
    bool operator==(const Run&) const = default;
    auto fields() { return std::tie(first, step, count); }
  };
  std::vector<Run> runs_;
};

// Both are for lists that ascend.
RankList united(const RankList& one, const RankList& other);
RankList without(const RankList& all, const RankList& some);

// A change of members that a rank's program was never given, since it dropped the batch or the
// request that failed for it. It stays due: the rank's next call is refused, and all ranks get
// `membership_changed` for that call. So the program hears of it, and stays in step.
struct DueChange {
  RankList left;
  RankList came;

  bool empty() const { return left.empty() && came.empty(); }
  void add(const DueChange& other);
  bool is_told_by(const DueChange& told) const;
  auto fields() { return std::tie(left, came); }
};

// The batch that an inner call is part of, and the communicator that it is on (inner_calls.hpp).
struct OuterBatch {
  CommunicatorId outer{};
  Sequence sequence = 0;
  CommunicatorId inner{};  // The outer one itself, for a call that may not be made inside.
  bool is_closed = false;  // By a restore. The node sets this, and may no longer know its ranks.

  CommunicatorId ranks_of() const { return is_closed ? outer : inner; }
  CommunicatorId id_of_calls() const {
    return static_cast<CommunicatorId>(base::checksum_of_numbers(outer, sequence, inner, inner));
  }
  auto fields() { return std::tie(outer, sequence, inner, is_closed); }
};

struct PeerMessage {
  Rank peer = 0;
  std::size_t count = 0;

  bool operator==(const PeerMessage&) const = default;
  auto fields() { return std::tie(peer, count); }
};
using Messages = std::vector<PeerMessage>;

struct RankTrade {
  Rank from = 0;
  Rank to = 0;
  std::size_t count = 0;  // Never 0.

  auto fields() { return std::tie(from, to, count); }
};

// All that a mover holds of the checkpoint, which it gives to an idle node (deliveries.hpp).
struct Entrusted {
  NodeId successor{};
  Sequence save = 0;  // As in a Moment.
  Messages images;    // The ranks that they are of, ascending, and their sizes.

  std::vector<PeerCount> in_slot(Slot slot, Slot slots) const {
    std::vector<PeerCount> own;
    for (const auto& [rank, size] : images) {
      if (rank % slots == slot) own.push_back({rank, size});
    }
    return own;
  }
  auto fields() { return std::tie(successor, save, images); }
};

// Where a rank is among its saves and restores. Each is known by the number of its last step on the
// world, plus 1, so that 0 stands for none. See register.hpp.
struct Moment {
  static constexpr Sequence kBeginning = 1;    // Of the run, to which start_over() goes back.
  static constexpr Sequence kUnknownSave = 2;  // No save of this attempt is earlier.

  Sequence save = 0;     // The last save that the rank has called for, or a restore since.
  Sequence restore = 0;  // The last that has succeeded.
  auto fields() { return std::tie(save, restore); }
};

// Of a call of the world that a newcomer may have to make again. See replay.hpp.
struct Recorded {
  Sequence base = 0;  // The begin_timestep() that made the confirmed checkpoint.
  // Of this rank's fingerprint and input, and of its batch's earlier ones.
  std::uint64_t digest = 0;
  bool is_kept_by_ranks = false;  // A batch's short result, which no spare then hears.
  // The digest lacks the input, which the node adds (digest_keeping.hpp). Only for an allreduce.
  bool lacks_input = false;
  auto fields() { return std::tie(base, digest, is_kept_by_ranks, lacks_input); }
};
using KeptDigests = std::vector<std::pair<Rank, std::uint64_t>>;

class InputCopy;

// One rank's call, already checked. The input and the output never overlap.
struct CollectiveArgs {
  CommunicatorId communicator{};
  Sequence sequence = 0;
  Collective collective = Collective::barrier;
  Type type = Type::byte;
  std::size_t element = 1;
  Op op = Op::sum;
  Address combine = 0;          // Of a gridcast::CombineFunction, for Op::custom.
  std::uint64_t signature = 0;  // A hash of Call::signature, or of what stands in for it.
  bool takes_turns = true;
  Rank root = 0;
  std::size_t count = 0;  // Elements in the vector, in an even block, or in a halo's side.
  std::vector<std::size_t> counts;  // Elements in each rank's block, if they are uneven.
  Address input = 0;
  Address output = 0;
  std::optional<Duration> deadline;
  // On the node's clock. A real rank says so, since the node may read it much later.
  Time issued_at = kNever;
  std::string name;         // Of a split, a subgroup or an exchange's pattern.
  RankList subgroup;        // Its world ranks, if this is the first call of a subgroup.
  CommunicatorId parent{};  // Of that subgroup.
  SplitBy split_by = SplitBy::colour;
  std::string refusal;  // If set, the call has no arguments. It only fails its number everywhere.
  // Of an exchange or an alltoallv. They are this rank's own, and so no part of its fingerprint.
  Messages sends;
  Messages receives;
  Era era = 0;
  std::optional<Collective> part_of;  // The save, restore or finish of which this is a step.
  bool confirms_checkpoint = false;
  bool ends_job = false;      // Once it has succeeded, every rank only leaves. See comm_table.hpp.
  Sequence goes_back_to = 0;  // Of a restore's last step: the save that it gives, as in a Moment.
  base::Bytes stored_names;   // If that save is unknown: the StoredNames on disk, if any.
  Moment moment;
  // Set in a batch, whose calls and end all bear one sequence number.
  std::optional<BatchPlace> place;
  // Not 0 if only the rank itself can reach the buffers (see staging.hpp). It knows them by this.
  std::uint64_t loan = 0;
  // The node's ranks have one output, which is the first slot's, even if that is the root's. See
  // client/library_buffers.hpp.
  bool shares_result = false;
  bool clears_gaps = false;     // In that output, since its ranks have seen zeros there.
  bool is_request = false;      // Only with `rank-timeout`. A RequestWait says when the rank waits.
  bool is_unawaited = false;    // The program will not be given its outcome.
  bool was_overlooked = false;  // Nor did it look when an earlier call of this batch failed.
  DueChange due_change;         // The node adds what it knows of.
  // Of an inner call, whose communicator is then `id_of_calls()`.
  std::optional<OuterBatch> outer_batch;
  // These are for replay.hpp. Every rank's call must be `recorded`, or none.
  bool declares_replay = false;
  std::optional<Recorded> recorded;
  bool is_recall = false;
  bool is_redo = false;
  ReplayNumber replay = 0;  // Of a side call.
  bool frees_world = false;
  std::vector<RankTrade> deliveries;  // See deliveries.hpp.
  std::optional<Entrusted> entrusts;  // By those.
  bool sends_heard_images = false;    // An exchange's input is what those brought to this node.
  MailCount mail;                     // Of a save's first step.
  // An `offer` or a `matched`, which the node sends. The call is then on kBodies, its `sequence` is
  // one that this process has never used there, and it lends `body->size` bytes as its `input` or
  // its `output`. Such calls end in any order. The end of their life ends them, after NewLife.
  std::optional<Envelope> body;
  // Set if `input` is a copy that is still to be made, by whoever reaches the buffers. So it is
  // never encoded.
  InputCopy* input_copy = nullptr;

  auto fields() {
    return std::tie(communicator, sequence, collective, type, element, op, combine, signature,
                    takes_turns, root, count, counts, input, output, deadline, issued_at, name,
                    subgroup, parent, split_by, refusal, sends, receives, era, part_of,
                    confirms_checkpoint, goes_back_to, moment, loan, place, is_unawaited,
                    was_overlooked, due_change, is_request, outer_batch, ends_job, stored_names,
                    declares_replay, recorded, is_recall, is_redo, replay, frees_world, deliveries,
                    sends_heard_images, mail, body, shares_result, clears_gaps, entrusts);
  }
  bool settles_names() const { return confirms_checkpoint || goes_back_to != 0; }
  bool is_last_of_its_number() const { return !place || collective == Collective::batch; }
};

// The rank makes no more calls on it, so the other members' fail with `mismatch`.
struct GiveUp {
  CommunicatorId communicator{};
  bool closes = false;  // It then loses its name too, for all its members.
  // If set, the next restore may give it back. So the node only notes that, and when it was.
  std::optional<Moment> until_restore;
  auto fields() { return std::tie(communicator, closes, until_restore); }
};

// NodeRequest::leave is answered by Left, NodeRequest::rejoin by Admitted or Refused, and
// NodeRequest::statistics by NodeCounters. NodeRequest::retire ends the incarnation, and with it
// every open call. So does NodeRequest::hand_over, with `moved`, unless the job cannot do without
// the node (checkpoint/hand_over.cpp).
enum class NodeRequest : std::uint8_t {
  statistics,
  retire,
  rejoin,
  leave,
  hand_over,
  hand_over_and_retire,
  retire_in_next_save
};

// The rank waits for this subgroup to open, and can make no other call until it has an outcome.
struct Blocked {
  CommunicatorId subgroup{};
  auto fields() { return std::tie(subgroup); }
};

// The rank's calls since its last command, and below `next`, have succeeded without the node. Only
// a communicator of one node can do that, and only while the node holds none of its calls. With
// a `next` of 0, it only shows that the rank is making calls.
struct Met {
  CommunicatorId communicator{};
  Sequence next = 0;
  auto fields() { return std::tie(communicator, next); }
};

// A rank's word to all ranks, whatever they are doing.
struct BulletinPost {
  static constexpr std::size_t kLongest = 128;

  std::string text;
  auto fields() { return std::tie(text); }
};

// As NodeRequest::leave, but the world is given up only for this era. Once the rank has heard of
// the next, it may call on the world again, and must then offer again or leave.
struct OfferToLeave {
  Era era = 0;
  auto fields() { return std::tie(era); }
};

// So many of the rank's threads now wait for requests. It may also just have tested one.
struct RequestWait {
  std::uint32_t threads = 0;
  bool is_test = false;
  auto fields() { return std::tie(threads, is_test); }
};

// It holds for every attempt that begins later, also of a call that was made before. So all ranks
// post theirs between the same two recorded calls, or while the world is held.
struct DigestKeepers {
  Rank keeper = 0;         // Of this rank's digests.
  std::vector<Rank> kept;  // The ranks whose keeper this one is.
  auto fields() { return std::tie(keeper, kept); }
};

// The rank asks that this era end, so that all get `restore_needed`. It is void in any other.
struct GoBack {
  Era era = 0;
  std::string reason;  // At most kLongestReason bytes.
  auto fields() { return std::tie(era, reason); }
};

// Any envelope but an `offer`, a `matched` or a `last`. It may be for a rank of the same node.
struct Post {
  Envelope envelope;
  auto fields() { return std::tie(envelope); }
};

// While the world is held, the rank takes back its open calls on it, and their numbers. They end
// with `restore_needed`, though the era goes on.
struct Withdraw {
  auto fields() { return std::tie(); }
};

// The rank has redone the calls of its open batch that had results, and has found those the same.
struct Redone {
  Era era = 0;
  ReplayNumber replay = 0;
  auto fields() { return std::tie(era, replay); }
};

// A newcomer restores alone. It is answered by NamesRestored.
struct RestoreNames {
  auto fields() { return std::tie(); }
};

// The rank has, or no longer has, a lead over a newcomer. See replay.hpp.
struct Ahead {
  bool is_ahead = false;
  auto fields() { return std::tie(is_ahead); }
};

// These two are only for the operator (replay_log.hpp). A rank posts this one when it changes.
struct ReplayOutlook {
  std::string obstacle;  // Why its record allows no replay, as a clause. Empty if it does.
  Sequence base = 0;
  auto fields() { return std::tie(obstacle, base); }
};

// Only with a `timestep-window`.
struct TimestepBegun {
  Duration behind{};  // The job's clock.
  Duration window{};
  auto fields() { return std::tie(behind, window); }
};

struct MessageWait {
  CommunicatorId communicator{};
  Rank peer = any_rank;  // A world rank.
  bool is_send = false;

  bool operator==(const MessageWait&) const = default;
  auto fields() { return std::tie(communicator, peer, is_send); }
};

// See awaited_messages.hpp.
struct MessageWaits {
  static constexpr Duration kPatience = std::chrono::milliseconds(250);

  std::vector<MessageWait> lasting;   // For longer than that, one for each thread.
  std::optional<MessageWait> tested;  // Just now, in vain.
  bool has_progressed = false;        // Some message has succeeded since the rank's last word.
  auto fields() { return std::tie(lasting, tested, has_progressed); }
};

// What a rank has loaded since its last command.
struct LoadedFiles {
  std::vector<LoadedFile> files;
  auto fields() { return std::tie(files); }
};

using Command =
    std::variant<CollectiveArgs, NodeRequest, BulletinPost, Blocked, GiveUp, Met, OfferToLeave,
                 RequestWait, MessageWaits, DigestKeepers, GoBack, Withdraw, Redone, RestoreNames,
                 Ahead, Post, ReplayOutlook, TimestepBegun, LoadedFiles>;

// A communicator, as one of its ranks starts out with it.
struct Opened {
  CommunicatorId id{};
  std::vector<CommunicatorId> ancestors;  // From the world down to the parent.
  std::string path;
  RankList roster;  // World ranks, in rank order.
  RankList members;
  Rank rank = 0;
  Sequence next = 0;
  std::uint64_t successes = 0;
  Era era = 0;  // To which `next` belongs.

  auto fields() {
    return std::tie(id, ancestors, path, roster, members, rank, next, successes, era);
  }
};

// Only in a job that keeps checkpoints, and before Admitted too. See era.hpp. No call succeeds in
// this era with the ranks anywhere else, until there is TakeoverNews.
struct NewEra {
  Era number = 0;
  Holders::Moves moves;
  std::vector<std::uint16_t> machines;          // By node.
  std::uint8_t ports = 1;                       // Of each node.
  std::vector<std::uint16_t> planned_machines;  // By node, as the placement has them.
  std::vector<NodeId> dead;                     // These two are of the era's first map.
  std::vector<Link> cuts;
  bool has_every_rank = false;
  bool mends = false;                  // The ranks that have a holder are to remake lost copies.
  std::optional<Entrusted> entrusted;  // To this node, while it was idle.
  ReplayNumber replay = 0;  // A rank notes here which takeover of the era it has these from.

  std::pair<Era, ReplayNumber> version() const { return {number, replay}; }
  auto fields() {
    return std::tie(number, moves, machines, ports, planned_machines, dead, cuts, has_every_rank,
                    mends, entrusted);
  }
};

// The world is held (replay.hpp). A newcomer gets this after NewEra, and before Admitted.
struct TakeoverNews {
  ReplayNumber replay = 0;
  Sequence next = 0;                    // The world's open number. All earlier ones are decided.
  std::uint64_t successes = 0;          // The world's, so far.
  std::optional<Sequence> since;        // From which this node has heard every shared result.
  std::optional<Sequence> images_from;  // The call that brought it its own ranks' images.
  RankList taken_over;                  // By this decision.
  NewEra places;                        // Where ranks now are. Its number is the present era's.

  auto fields() {
    return std::tie(replay, next, successes, since, images_from, taken_over, places);
  }
};

// The node is out of the map, and the world was held. A rank may be waiting with no call open.
struct HoldEnded {
  auto fields() { return std::tie(); }
};

// A rank's join() waits for this. The world comes first, and then all that have a name for it.
struct Admitted {
  int rows = 1;
  int columns = 1;
  bool wrap = true;
  int ranks_per_node = 1;
  bool job_was_running = false;
  std::vector<Opened> communicators;
  std::vector<NodeId> spares;

  // Every rank is at its home in this.
  RankTable ranks() const {
    return {Shape{rows, columns, wrap}, static_cast<Slot>(ranks_per_node), Holders(spares)};
  }
  auto fields() {
    return std::tie(rows, columns, wrap, ranks_per_node, job_was_running, communicators, spares);
  }
};

// No map admitted the node in time, or gave it ranks.
struct Refused {
  std::string reason;
  bool was_not_needed = false;  // The job has ended well while this node was a spare.
  bool has_moved = false;       // It had given up its ranks in a save, and one of them has ended.
  auto fields() { return std::tie(reason, was_not_needed, has_moved); }
};

// The node will not touch the call's buffers again. Those of a batch's calls come in issue order.
struct Finished {
  CommunicatorId communicator{};
  Sequence sequence = 0;
  Error error = Error::none;
  RankList left;
  RankList came;
  RankList culprits;
  std::string algorithm;
  std::optional<Opened> created;
  std::string reason;
  Epoch epoch{};             // The node's latest map. Only a real driver fills it in.
  KeptDigests kept_digests;  // If a recorded call has committed. See DigestKeeping::kept_by().
  bool is_fence = false;     // Of a batch (batch_run.hpp), and so it has committed.

  auto fields() {
    return std::tie(communicator, sequence, error, left, came, culprits, algorithm, created, reason,
                    epoch, kept_digests, is_fence);
  }
};

// A communicator of the rank's has been closed. It ends only once all have given it up, and the
// rank may have no handle with which to do so.
struct Closing {
  CommunicatorId communicator{};
  auto fields() { return std::tie(communicator); }
};

using AncestorsByPath = std::map<std::string, std::vector<CommunicatorId>>;

// It comes just before the success of a restore, and after the Closing of all that this closes. The
// rank has its part of every other split again. A newcomer that restores alone gets it too.
struct NamesRestored {
  Sequence restore = 0;      // As in a Moment.
  AncestorsByPath left_out;  // Of the splits that gave none.
  auto fields() { return std::tie(restore, left_out); }
};

// For rank 0, just before the success of a save or a restore, once any name is spent.
struct NamesToStore {
  base::Bytes names;  // StoredNames.
  auto fields() { return std::tie(names); }
};

struct NodeCounters {
  struct LinkCount : Statistics::Link {
    auto fields() {
      return std::tie(data_bytes, conflicts, max_flows, busy, health, slow_bytes_per_second,
                      retransmissions, timeouts, backed_up, stalled);
    }
  };
  struct Span : Statistics::Span {
    auto fields() { return std::tie(from, to); }
  };

  // Keeps only the latest few.
  static void remember(std::vector<Span>& spans, Span span) {
    constexpr std::size_t kKept = 16;
    if (spans.size() == kKept) spans.erase(spans.begin());
    spans.push_back(span);
  }

  std::vector<LinkCount> links;
  bool emulated = false;
  std::uint64_t relayed_bytes = 0;
  std::uint64_t resent_bytes = 0;
  std::uint64_t plain_bytes = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t reruns = 0;
  std::vector<std::pair<Epoch, Time>> maps;
  std::vector<std::pair<NodeId, NodeId>> cuts;
  std::vector<NodeId> dead;
  Holders::Moves moves;
  std::vector<NodeId> listeners;
  Duration port_time_lost{};
  std::vector<std::string> bulletins;
  std::uint64_t room_of_listeners = UINT64_MAX;  // The least that any has told this node.
  Wish wish = Wish::stay;
  std::string why_not_replayed;
  std::uint8_t working_links = 0;  // A bit for each Direction, though the map may have cut it.
  // Only a real driver knows these, and the network's counts in `links`. It adds them on the way.
  Duration late{};
  std::vector<Span> pauses;
  std::vector<std::vector<Span>> stalls;  // By Direction.

  auto fields() {
    return std::tie(links, emulated, relayed_bytes, resent_bytes, plain_bytes, sent_bytes, reruns,
                    maps, cuts, dead, moves, port_time_lost, bulletins, wish, working_links, late,
                    pauses, stalls, room_of_listeners, listeners, why_not_replayed);
  }
};

// The node is done, and all its ranks may exit.
struct Left {
  auto fields() { return std::tie(); }
};

// No node sends this. A local rank's own library does, once it has waited long enough for its
// leader.
struct LeaderIsSilent {
  auto fields() { return std::tie(); }
};

// Nor does any send this, which is not counted as a notice. See client/local_mail.hpp.
struct RingsHaveNews {
  auto fields() { return std::tie(); }
};

// As a notice, it comes just before the success of a call that confirms a checkpoint, and is of the
// map under which all were prepared for that (commit.hpp). So every rank gets the same.
struct GridDamage {
  std::vector<NodeId> dead;
  std::vector<Link> cuts;

  auto fields() { return std::tie(dead, cuts); }
  bool operator==(const GridDamage&) const = default;
};

// A `whole`, an `offer`, a `credit` or a `last`. It may come before its communicator is open here.
struct Delivered {
  Envelope envelope;
  auto fields() { return std::tie(envelope); }
};

// It comes before any outcome that tells of the same change, whether or not a call is open.
struct NewLife {
  CommunicatorId communicator{};
  Life life = 0;
  Error error = Error::none;  // These three are as its collectives give them.
  RankList left;
  RankList came;
  auto fields() { return std::tie(communicator, life, error, left, came); }
};

using Notice = std::variant<Admitted, Refused, Finished, Closing, NodeCounters, Left,
                            LeaderIsSilent, NewEra, GridDamage, NamesRestored, NamesToStore,
                            TakeoverNews, HoldEnded, Delivered, NewLife, RingsHaveNews>;

inline bool tells_of_a_loss(const Notice& notice) {
  const auto* const era = std::get_if<NewEra>(&notice);
  return era != nullptr ? era->mends : std::holds_alternative<TakeoverNews>(notice);
}

}  // namespace gridcast::engine

// What lies behind the public API's Outcome, Request and Communicator.
#pragma once

#include <thread>

#include "client/call_buffers.hpp"
#include "client/job_end.hpp"
#include "client/process_mutex.hpp"

namespace gridcast::client {

class Session;
struct CommHandle;

// What never changes about a communicator.
struct CommIdentity {
  engine::CommunicatorId id{};
  int incarnation = 0;  // Of the session, when this was opened.
  std::string name;     // Its path.
  std::vector<engine::CommunicatorId> ancestors;
  Grid grid;
  RankTable homes;           // A rank is not told where the others run.
  std::vector<Rank> roster;  // Empty for the world.
  int size = 0;
  Rank rank = 0;
  bool holds_whole_nodes = false;
  engine::Life first_life = 0;

  Rank world_rank(Rank of) const { return roster.empty() ? of : roster[of]; }
  Position position(Rank of) const {
    const NodeId home = homes.home(world_rank(of));
    return {homes.shape().row(home), homes.shape().column(home)};
  }
};

using MemberList = std::shared_ptr<const std::vector<Rank>>;

inline constexpr std::string_view kBatchWasAbandoned = "the rank abandoned the batch";

struct CommStatus;

// A batch that is inside no other. Calls may outlive it. See open_batches.hpp.
struct Outermost {
  std::shared_ptr<CommStatus> status;
  engine::Era era = 0;
  Sequence sequence = 0;
  std::map<engine::CommunicatorId, Sequence> inner_calls;  // So many have been made on each.
  std::map<engine::CommunicatorId, Sequence> turns;        // All calls, in inner batches too.
  bool has_lost_a_batch = false;                           // One inside it was abandoned.
  bool has_refused_a_message = false;
};

struct OpenBatch {
  std::shared_ptr<Outermost> outermost;  // Itself, unless it is an inner call.
  Sequence sequence = 0;
  bool is_inner = false;
  std::thread::id thread = std::this_thread::get_id();
  std::vector<engine::CommunicatorId> claimed;
  engine::BatchPlace calls = 0;
  engine::BatchPlace met_calls = 0;                    // Among those.
  std::shared_ptr<const engine::Finished> failure;     // Once any of its calls has failed.
  std::shared_ptr<std::atomic<bool>> failure_is_seen;  // Likewise. By the program.
};

// A communicator as of the last outcome. Guarded by the session's lock.
struct CommStatus {
  std::shared_ptr<const CommIdentity> identity;
  MemberList members;
  Sequence next = 0;
  std::uint64_t successes = 0;
  engine::Era era = 0;              // To which `next` belongs.
  engine::ReplayNumber replay = 0;  // Likewise, on the side communicator.
  int handles = 0;                  // See names.hpp.
  std::optional<OpenBatch> batch;
  std::optional<Sequence> last_failed_batch;
  engine::DueChange due_change;  // Of dropped requests. The next call takes it to the node.
  // The node may hold a change that is due, until a call from this number on has succeeded.
  std::optional<Sequence> change_is_due_at;
  // After each change since the last success, by its number. A later call may be given it again.
  std::map<Sequence, MemberList> members_after;
  // Endpoint::count_upsets() as of the issue of the last call that has had a result from the node.
  // Inner calls of its batches count too.
  std::optional<std::uint64_t> upsets_passed;
  // The first few names under which it has taken an exchange, each with a hash of this rank's
  // lists.
  std::shared_ptr<std::map<std::string, std::uint64_t>> patterns;
  bool has_lost_name = false;
  bool is_unused_since_restore = false;
  bool has_left = false;   // The node takes no more calls on it from this rank.
  bool is_closed = false;  // By a save or a restore.
  Sequence told = 0;       // The program has been given the outcome of the number before this.

  void require_open() const {
    if (has_left) throw std::invalid_argument("this rank has left " + identity->name);
  }
};

// An era that a `restore_needed` tells of, once the program has read that error.
struct EraNews {
  engine::Era era = 0;
  std::shared_ptr<std::atomic<engine::Era>> known;  // See Numbering. Null for any other outcome.

  void tell() const {
    for (engine::Era old = 0; known && old < era && !known->compare_exchange_weak(old, era);) {
    }
  }
};

struct OutcomeData {
  std::shared_ptr<const CommIdentity> identity;
  Collective collective{};
  Sequence sequence = 0;
  Rank root = 0;
  Error error = Error::none;
  MemberList members;
  std::vector<Rank> left;
  std::vector<Rank> came;
  std::vector<Rank> culprits;
  std::string algorithm;
  std::string reason;
  std::shared_ptr<UncheckedFailure> unchecked;  // Null for a success.
  std::optional<engine::BatchPlace> place;      // In a batch.
  std::shared_ptr<std::atomic<bool>> batchs_failure_is_seen;
  EraNews news;
  bool is_inner = false;  // Its number is then its batch's.
  bool saved = false;
  Rank peer = any_rank;  // These four are a message's.
  Tag tag = 0;
  std::size_t bytes = 0;
  std::uint64_t note = 0;
  bool was_withdrawn = false;  // See PendingCall::yields_to_replay.

  void note_look() const {
    if (unchecked) unchecked->dismiss();
    if (batchs_failure_is_seen) *batchs_failure_is_seen = true;
  }
  bool is_provisional() const { return is_inner || (place && collective != Collective::batch); }
};

std::string describe(const OutcomeData& report);
std::string name_of_call(const OutcomeData& report);  // "collective 812", "the send to rank 3".
constexpr bool is_message(Collective call) {
  return call == Collective::send || call == Collective::receive;
}

// Whether it tells of other members, another era, or the end of the rank's incarnation.
constexpr bool ends_a_life(Error error) {
  return error == Error::membership_changed || error == Error::restore_needed ||
         error == Error::stopped || needs_rejoin(error);
}

// For a call that exit() has overtaken. It reads only what no other thread writes.
inline std::shared_ptr<const OutcomeData> evicted_outcome(const OutcomeData& call) {
  return std::make_shared<OutcomeData>(OutcomeData{call.identity, call.collective, call.sequence,
                                                   call.root, Error::evicted,
                                                   std::make_shared<std::vector<Rank>>()});
}

// How a call treats the program's buffers.
enum class CallStyle : std::uint8_t {
  blocking,
  zero_copy_request,
  copying_request,  // They are touched only inside start(), and as the program takes the outcome.
};

// An issued call, with everything that must live for as long as the node may use it.
struct PendingCall {
  std::shared_ptr<Session> session;
  std::shared_ptr<CommStatus> status;
  OutcomeData report;
  CallBuffers buffers;
  CallStyle style = CallStyle::blocking;
  // From start() until the program is given an outcome, which may be long after there is one.
  bool holds_buffers = false;
  bool outlives_exit = false;                // It and its buffers are the library's own.
  std::vector<engine::SplitChoice> choices;  // A split's input, and then its output.
  CombineFunction combine;
  // Of a step of a save or a restore. The two pointers are into the session's CheckpointLayer.
  std::optional<Collective> part_of;
  std::atomic<bool>* notes_success_in = nullptr;
  Sequence* notes_save_in =
      nullptr;                     // As in an engine::Moment. It is written as the call is issued.
  std::optional<JobEnd> ends_job;  // If it succeeds.
  Sequence goes_back_to = 0;       // See engine::CollectiveArgs.
  base::Bytes stored_names;        // Likewise.
  bool parts_messages = false;     // The step is refused if a message crosses it.
  bool frees_world = false;        // Likewise.
  bool declares_replay = false;    // Likewise.
  // If a takeover holds the world, it is withdrawn: it fails, and the next call takes its number.
  bool yields_to_replay = false;
  bool is_recall = false;
  bool is_outside_batches = false;  // It takes its communicator's own number, whatever is open.

  // Of a call that was begun after its incarnation's end, and that the node therefore never gets.
  std::optional<Error> due;
  std::shared_ptr<const OutcomeData> outcome;
  bool is_told = false;          // The program has been given that.
  bool is_open_request = false;  // The program holds a Request, and has yet to ask it for that.
  engine::Era opened_in = 0;     // Of the last restore before that. The next ends its count.
  std::optional<engine::Opened> created;
  // How the node knows it.
  std::tuple<engine::CommunicatorId, Sequence, engine::BatchPlace> key;
  std::shared_ptr<const Outermost> outer;  // Of an inner call.
  engine::Era era = 0;
  std::uint64_t upsets = 0;  // These two are for CommStatus, if it has a result.
  std::optional<std::pair<std::string, std::uint64_t>> pattern;

  // Whose number it bears, and whose failure it shares.
  CommStatus& numbered_by() const { return outer ? *outer->status : *status; }

  // All of this rank's memory that the node may read or write for the call.
  std::span<const std::byte> node_input() const {
    return choices.empty() ? buffers.node_input() : std::as_bytes(std::span(choices).first(1));
  }
  std::span<std::byte> node_output() {
    return choices.empty() ? buffers.node_output()
                           : std::as_writable_bytes(std::span(choices).subspan(1));
  }

  bool is_on_side() const { return status->identity->id == engine::CommunicatorId::side; }
  bool may_be_request() const {
    return style != CallStyle::blocking || notes_success_in != nullptr;
  }
  bool has_output_to_write() const {
    return holds_buffers && style == CallStyle::copying_request && !buffers.output().empty() &&
           !buffers.names_result();
  }
};

struct Access {
  static Outcome outcome(std::shared_ptr<const OutcomeData> report);
  static Request request(std::shared_ptr<PendingCall> pending);
  static Communicator communicator(std::shared_ptr<CommHandle> handle);
  static const OutcomeData& report(const Outcome& outcome) { return *outcome.report_; }
  static PendingCall& pending(const Request& request) { return *request.pending_; }
  static std::shared_ptr<PendingCall> shared_pending(const Request& request) {
    return request.pending_;
  }
  static const std::shared_ptr<CommHandle>& shared_handle(const Communicator& communicator) {
    return communicator.handle_;
  }
  static const CommHandle& handle(const Communicator& communicator) {
    return *communicator.handle_;
  }
};

// How the library reads an outcome. Outcome's own methods would count as telling the program.
inline Error error_of(const Outcome& outcome) { return Access::report(outcome).error; }
inline bool failed(const Outcome& outcome) { return error_of(outcome) != Error::none; }
// Of a restore, which start_over() may then follow.
inline bool finds_no_state(Error error) {
  return error == Error::no_checkpoint || error == Error::state_lost;
}
// For one that goes no further, and so must not be logged as one that the program overlooked.
inline void dismiss(const Outcome& outcome) {
  if (const auto& unchecked = Access::report(outcome).unchecked) unchecked->dismiss();
}

}  // namespace gridcast::client

// MPI's blocking collectives: each goes to Gridcast, or else to the host.
#include <fmt/format.h>

#include <numeric>

#include "arithmetic.hpp"
#include "collectives.hpp"
#include "datatype.hpp"
#include "over_provider.hpp"
#include "summary.hpp"

namespace gridcast::mpi {
namespace {

// What the drop-in knows of a call before it looks at the buffers.
struct Offer {
  const char* function;
  std::optional<Collective> collective;  // None if Gridcast has no such thing.
  // The vector of a broadcast, an allgather or a reduction. Of others, only the summary wants one.
  MPI_Count count;
  MPI_Datatype type;
  std::optional<MPI_Op> op = {};  // Of a reduction.
};

const char* objection_to(const Offer& offer) {
  if (!offer.collective) return kNoSuchCollective;
  return rule().objection_to(*offer.collective, bytes_in(offer.count, offer.type),
                             offer.op && !is_predefined(*offer.op));
}

// A rank that threw here would skip the call.
bool has_one_result_whoever_runs_it(const Offer& offer) noexcept {
  return !offer.op || bytes_in(offer.count, offer.type) == 0 ||
         is_exact(*offer.op, Datatype(offer.type));
}

// On a split node. These wait for all ranks anyway, or may be mistaken for a sum that is taken.
bool is_compared(const Offer& offer) {
  return offer.op || offer.collective == Collective::barrier ||
         offer.collective == Collective::allgather;
}

// Returns null once `take` has run the call on Gridcast, or else why the host is to run it.
template <class Take>
const char* take_or_decline(const Offer& offer, Twin& twin, Take take) try {
  const Collective collective = offer.collective.value_or(Collective::barrier);
  try {
    take();
  } catch (const Declined& declined) {
    // Where speed is not the aim, ranks that disagree get an error at once, and can go on after it.
    if (rule().takes_everything() && rule().split_node().empty()) {
      twin.agree_to_pass_on(offer.function, declined.reason);
    }
    return declined.reason;
  } catch (const Failed&) {
    throw;
  } catch (const std::bad_alloc&) {
    twin.refuse(collective, fmt::format("MPI_{}: out of memory", offer.function));
  } catch (const std::exception& error) {
    twin.refuse(collective, fmt::format("MPI_{}: {}", offer.function, error.what()));
  }
  return nullptr;
} catch (const std::bad_alloc&) {  // Not even a refusal could be made.
  die_of_current_exception();
}

// These give the host's code, if the call is a barrier or a short sum that gains by ByNode.
std::optional<int> run_by_node(const Offer& /*offer*/, Twin& /*twin*/, auto... /*arguments*/) {
  return std::nullopt;
}

std::optional<int> run_by_node(const Offer& /*barrier*/, Twin& twin) {
  ByNode* const by_node = twin.by_node();
  return by_node != nullptr ? std::optional(by_node->barrier()) : std::nullopt;
}

std::optional<int> run_by_node(const Offer& offer, Twin& twin, const void* mine, void* total,
                               std::integral auto count, MPI_Datatype type, MPI_Op op) {
  constexpr std::size_t kLongest = 256 << 10;
  const bool suits = rule().is_over_provider() && offer.collective == Collective::allreduce &&
                     count > 0 && bytes_in(count, type) < kLongest;
  ByNode* const by_node = suits ? twin.by_node() : nullptr;
  // The host complains of wrong arguments.
  const bool has_buffers = mine != nullptr && total != nullptr && total != MPI_IN_PLACE;
  if (by_node == nullptr || !has_buffers || !has_operation(type, op)) return std::nullopt;
  return by_node->allreduce(mine, total, static_cast<int>(count), type, op);
}

template <class Host, class Take, class... Arguments>
int route(const Offer& offer, Host host, Take take, MPI_Comm comm, Arguments... arguments) {
  CountedCall counted(offer.function, offer.count, offer.type);
  Twin* twin = twin_of(comm);
  const char* reason = "a communicator that Gridcast does not serve";
  if (twin != nullptr) {
    try {
      twin->require_in_step();
      reason = objection_to(offer);
      if (reason == nullptr) counted.mark_as_long();
      if (rule().takes_everything()) {
        reason = nullptr;
      } else if (reason == nullptr) {
        reason = twin->objection();
      }
      if (reason == nullptr && twin->objection_of_machines() != nullptr &&
          has_one_result_whoever_runs_it(offer)) {
        reason = twin->objection_of_machines();
      }
      if (reason == nullptr) {
        if (in_forked_child()) return refuse_forked_child();
        reason = take_or_decline(offer, *twin, [&] { take(*twin, arguments...); });
      }
      if (reason != nullptr && is_compared(offer))
        twin->require_that_no_rank_takes_it(offer.collective != Collective::reduce);
    } catch (...) {
      return raise_current_exception(comm);
    }
    if (reason == nullptr) return MPI_SUCCESS;
    twin->count_call_left_to_host();
    if (const std::optional<int> code = run_by_node(offer, *twin, arguments...)) {
      counted.pass_on("too short to take, so done node by node");
      if (*code != MPI_SUCCESS) GRIDCAST_HOST(Comm_call_errhandler)(comm, *code);
      return *code;
    }
  }
  counted.pass_on(reason);
  const BlockingCall blocking;
  return host(arguments..., comm);
}

constexpr auto kDecline = [](auto&&... /*arguments*/) { throw Declined{kNoSuchCollective}; };

// Under another launcher, the host sends each block straight to its rank, which is as fast.
std::optional<Collective> alltoall_if_offered() {
  return rule().is_over_provider() ? std::optional(Collective::alltoall) : std::nullopt;
}

// The count of a rank's own block. Beside MPI_IN_PLACE, its datatype may be anything at all.
MPI_Count own(const void* mine, MPI_Count count) { return mine == MPI_IN_PLACE ? 0 : count; }

// The elements in a block for each rank. `blocks` is a count, or an array of counts.
template <class Blocks>
MPI_Count total_of(Blocks blocks, MPI_Comm comm) {
  const Twin* twin = twin_of(comm);
  if (twin == nullptr) return 0;
  if constexpr (std::is_pointer_v<Blocks>) {
    return blocks == nullptr ? 0 : std::accumulate(blocks, blocks + twin->size(), MPI_Count{0});
  } else {
    return MPI_Count{blocks} * twin->size();
  }
}

// The same, if the summary wants them.
template <class Blocks>
MPI_Count summarized(Blocks blocks, MPI_Comm comm) {
  return counting() ? total_of(blocks, comm) : 0;
}

}  // namespace
}  // namespace gridcast::mpi

using namespace gridcast::mpi;
using gridcast::Collective;

#define GRIDCAST_OFFER(function, collective, count, type, take, ...)         \
  route({#function, collective, count, type}, GRIDCAST_HOST(function), take, \
        comm __VA_OPT__(, ) __VA_ARGS__)

#define GRIDCAST_OFFER_SUM(function, collective, count, take, ...) \
  route({#function, collective, count, type, op}, GRIDCAST_HOST(function), take, comm, __VA_ARGS__)

GRIDCAST_ENTRY(Barrier)(MPI_Comm comm) {
  return GRIDCAST_OFFER(Barrier, Collective::barrier, 0, MPI_BYTE, barrier);
}

#define ENTRY GRIDCAST_ENTRY
#define OFFER GRIDCAST_OFFER
#define OFFER_SUM GRIDCAST_OFFER_SUM
#define Count int
#define Displacement int
#include "counted_entries.inc"
#undef ENTRY
#undef OFFER
#undef OFFER_SUM
#undef Count
#undef Displacement

#if MPI_VERSION >= 4
#define ENTRY(function) GRIDCAST_ENTRY(function##_c)
#define OFFER(function, ...) GRIDCAST_OFFER(function##_c, __VA_ARGS__)
#define OFFER_SUM(function, ...) GRIDCAST_OFFER_SUM(function##_c, __VA_ARGS__)
#define Count MPI_Count
#define Displacement MPI_Aint
#include "counted_entries.inc"
#endif

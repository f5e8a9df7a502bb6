#include "twins.hpp"

#include <fmt/format.h>

#include <map>
#include <mutex>

#include "waiting.hpp"

namespace gridcast::mpi {
namespace {

struct Twins {
  int keyval = MPI_KEYVAL_INVALID;
  std::mutex mutex;
  std::map<MPI_Comm, Communicator> open;
};

// Never destroyed: a rank that exits without MPI_Finalize must not wait for the others.
Twins& twins() {
  static auto* const all = new Twins;
  return *all;
}

// The host calls this however the communicator is freed, and before it reuses the handle.
int forget(MPI_Comm comm, int /*keyval*/, void* /*value*/, void* /*state*/) {
  if (in_forked_child()) return MPI_SUCCESS;  // The mutex may have been held at the fork.
  const std::scoped_lock lock(twins().mutex);
  twins().open.erase(comm);
  return MPI_SUCCESS;
}

void adopt(MPI_Comm comm, Communicator twin) {
  PMPI_Comm_set_attr(comm, twins().keyval, nullptr);
  const std::scoped_lock lock(twins().mutex);
  twins().open.emplace(comm, std::move(twin));
}

// The rank in `parent` of the child's rank 0.
int colour_of(MPI_Comm child, MPI_Comm parent) {
  MPI_Group part = MPI_GROUP_NULL;
  MPI_Group whole = MPI_GROUP_NULL;
  PMPI_Comm_group(child, &part);
  PMPI_Comm_group(parent, &whole);
  const int first = 0;
  int colour = 0;
  PMPI_Group_translate_ranks(part, 1, &first, whole, &colour);
  PMPI_Group_free(&part);
  PMPI_Group_free(&whole);
  return colour;
}

Outcome outcome_of(Communicator& twin, Call call) {
  call.zero_copy = true;  // To the program this is a blocking call.
  Request request = twin.start(call);
  return wait_beside_host([&](auto pause) { return request.wait_for(pause); });
}

// MPI cannot report a result that lacks a rank.
void require_success(const Communicator& twin, const Outcome& outcome) {
  if (!outcome) throw Failed(outcome.message());
  if (std::ssize(outcome.members()) != twin.size()) {
    throw Failed(fmt::format("only {} of the communicator's {} ranks are left",
                             outcome.members().size(), twin.size()));
  }
}

}  // namespace

void open_twins(Communicator world) {
  PMPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, forget, &twins().keyval, nullptr);
  adopt(MPI_COMM_WORLD, std::move(world));
}

void close_twins() {
  std::map<MPI_Comm, Communicator> last;
  {
    const std::scoped_lock lock(twins().mutex);
    last.swap(twins().open);
  }
  if (last.empty()) return;
  // The host is served until all ranks are here, and not while they leave: MPICH over UCX's TCP
  // hangs if one rank polls while another is already finalizing.
  // The rank leaves whatever comes of this. A failure is logged, since nobody looks at it.
  (void)outcome_of(last.at(MPI_COMM_WORLD),
                   {.collective = Collective::barrier, .signature = "Finalize"});
}

Communicator* twin_of(MPI_Comm comm) {
  const std::scoped_lock lock(twins().mutex);
  const auto found = twins().open.find(comm);
  return found == twins().open.end() ? nullptr : &found->second;
}

void make_twin(MPI_Comm parent, MPI_Comm child) {
  Communicator* twin = twin_of(parent);
  if (twin == nullptr) return;
  int colour = -1;
  int rank = 0;
  if (child != MPI_COMM_NULL) {
    colour = colour_of(child, parent);
    PMPI_Comm_rank(child, &rank);
  }
  const std::string name = fmt::format("mpi{}", twin->next_sequence());
  Split split;
  try {
    split = run_beside_host([&] { return twin->split(name, colour, rank); });
  } catch (const std::system_error& no_thread) {
    refuse(*twin, Collective::split, no_thread.what());
  }
  require_success(*twin, split.outcome);
  if (split.communicator) adopt(child, std::move(*split.communicator));
}

void refuse_twin(MPI_Comm parent, int code) {
  Communicator* twin = twin_of(parent);
  if (twin == nullptr) return;
  const Outcome refused = outcome_of(*twin, {.collective = Collective::split,
                                             .refusal = "the host MPI says: " + host_error(code)});
  (void)refused.error();  // The host has reported it.
}

void complete(Communicator& twin, const Call& call) {
  require_success(twin, outcome_of(twin, call));
}

void refuse(Communicator& twin, Collective collective, const std::string& reason) {
  complete(twin, {.collective = collective, .refusal = reason});
}

void agree_to_pass_on(Communicator& twin, std::string_view function, std::string_view reason) {
  if (function.ends_with("_c")) function.remove_suffix(2);  // It matches the form with int counts.
  complete(twin, {.signature = fmt::format("{}: {}", function, reason)});
}

}  // namespace gridcast::mpi

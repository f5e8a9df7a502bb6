// MPI_Init and MPI_Finalize, where a rank joins Gridcast and leaves it.
#include <fmt/format.h>
#include <sysexits.h>

#include <cstdlib>
#include <mutex>
#include <utility>

#include "job.hpp"
#include "joining.hpp"
#include "open_mpi_flaws.hpp"
#include "over_provider.hpp"
#include "summary.hpp"
#include "twins.hpp"

namespace gridcast::mpi {
namespace {

// Another MPI's handles would crash the first call. Its library is searched before this one's.
void require_right_host() {
  if (host_library().find("libmpi_abi.") != std::string_view::npos) {  // MPI 5.0 fixes that name.
    fmt::print(stderr,
               "gridcast: this program was built for MPI's standard ABI, which the drop-in does "
               "not have: build it with `mpicc`, or run it without LD_PRELOAD\n");
    std::_Exit(kBadInput);
  }
  if (host_version().starts_with("Open MPI") == kForOpenMpi) return;
  fmt::print(stderr, "gridcast: this program uses another MPI: load libgridcast_{}.so instead\n",
             kForOpenMpi ? "mpich" : "openmpi");
  std::_Exit(kBadInput);
}

// The rank begins to leave before it waits for the summary, or a rank whose call needs it would
// wait too.
void end_service() noexcept {
  static bool has_ended = false;
  if (std::exchange(has_ended, true)) return;
  const std::optional<OwnSummary> summary = stop_counting(gridcast_world());
  finish_comparisons();
  close_twins();
  begin_leaving();
  if (summary) print_summary(*summary);
}

// MPI_Finalize first deletes the attributes of MPI_COMM_SELF, whose callbacks may make any call.
// The oldest goes last, so this runs once the program has made all its calls.
int last_callback(MPI_Comm /*comm*/, int /*keyval*/, void* /*value*/, void* /*state*/) {
  end_service();
  return MPI_SUCCESS;
}

// While a session is open, MPICH's MPI_Finalize runs no callback and waits for nobody. It leaves
// both to the last MPI_Session_finalize, and so does the drop-in.
std::mutex sessions_mutex;
int open_sessions = 0;
bool is_finalized = false;

void leave_if_nothing_is_open() {
  if (!is_finalized || open_sessions > 0) return;
  close_twins();  // If a callback of the program's failed, the host may have skipped ours.
  finish_leaving();
}

template <class Host, class... Arguments>
int initialize(Host host, Arguments... arguments) {
  require_right_host();
  require_host_with_libfabric();
  const MendedCall mended;
  const int code = host(arguments...);
  if (code != MPI_SUCCESS) return code;
  note_this_process_is_the_rank();
  join_through_host();
  int keyval = MPI_KEYVAL_INVALID;
  GRIDCAST_HOST(Comm_create_keyval)(copy_attribute<false>, last_callback, &keyval, nullptr);
  GRIDCAST_HOST(Comm_set_attr)(MPI_COMM_SELF, keyval, nullptr);
  return MPI_SUCCESS;
}

// The host's Fortran library is out of sight if it came with one that was opened with RTLD_LOCAL.
// All that it would do is call the C function. Fortran 2008 may leave `error` out.
void call_next(const char* name, void* error) {
  if (void* const next = dlsym(RTLD_NEXT, name))
    return reinterpret_cast<void (*)(void*)>(next)(error);
  const int code = PMPI_Finalize();
  if (error != nullptr) *static_cast<MPI_Fint*>(error) = code;
}

}  // namespace
}  // namespace gridcast::mpi

using namespace gridcast::mpi;

GRIDCAST_ENTRY(Init)(int* argc, char*** argv) {
  return initialize(GRIDCAST_HOST(Init), argc, argv);
}

GRIDCAST_ENTRY(Init_thread)(int* argc, char*** argv, int required, int* provided) {
  return initialize(GRIDCAST_HOST(Init_thread), argc, argv, required, provided);
}

GRIDCAST_ENTRY(Finalize)() {
  // A child comes here through the exit handlers and destructors that it has inherited.
  if (in_forked_child()) return MPI_SUCCESS;
  const int code = GRIDCAST_HOST(Finalize)();
  const std::scoped_lock lock(sessions_mutex);
  is_finalized = true;
  leave_if_nothing_is_open();
  return code;
}

// MPICH 5 only tells its launcher, and returns. So --mpi has it call abort() instead, which would
// lose this code. 69 is the provider's own.
GRIDCAST_ENTRY(Abort)(MPI_Comm comm, int code) {
  if (kForOpenMpi || !is_meant_for_provider()) return GRIDCAST_HOST(Abort)(comm, code);
  gridcast::abort(static_cast<unsigned char>(code) == EX_UNAVAILABLE ? 1 : code);
}

#if MPI_VERSION >= 4
GRIDCAST_ENTRY(Session_init)(MPI_Info info, MPI_Errhandler handler, MPI_Session* session) {
  require_right_host();
  const MendedCall mended;
  const int code = GRIDCAST_HOST(Session_init)(info, handler, session);
  if (code != MPI_SUCCESS || in_forked_child()) return code;
  const std::scoped_lock lock(sessions_mutex);
  ++open_sessions;
  return code;
}

GRIDCAST_ENTRY(Session_finalize)(MPI_Session* session) {
  const int code = GRIDCAST_HOST(Session_finalize)(session);
  if (code != MPI_SUCCESS || in_forked_child()) return code;
  const std::scoped_lock lock(sessions_mutex);
  --open_sessions;
  leave_if_nothing_is_open();
  return code;
}
#endif

#ifdef OPEN_MPI
// Open MPI's own loop over a communicator's attributes, in whatever language they were set. It
// stops at a callback that fails, and MPI_Finalize goes on without having run ours.
extern "C" GRIDCAST_API int ompi_attr_delete_all(int kind, void* object, void* attributes) {
  static auto* const next =
      reinterpret_cast<decltype(&ompi_attr_delete_all)>(host_symbol(__func__));
  const int code = next(kind, object, attributes);
  if (object == MPI_COMM_SELF) end_service();
  if (code != MPI_SUCCESS && !in_forked_child())
    Freeing::note_failure(static_cast<MPI_Comm>(object));
  return code;
}
#endif

// A Fortran program names none of the functions above, so a linker that keeps only the libraries
// that are needed would silently drop this one. These give every such program a need.
extern "C" {
GRIDCAST_API void mpi_finalize_(void* error) { call_next(__func__, error); }
GRIDCAST_API void mpi_finalize_f08_(void* error) { call_next(__func__, error); }
}

// The line between the drop-in and the host MPI.
//
// The hosts' Fortran bindings turn their handles and sentinels into C's, and then call PMPI_X about
// as often as MPI_X. So the drop-in defines both names, and finds the host's PMPI_X behind its own.
//
// A library of the program's may define MPI_X too, as the standard's profiling interface allows. It
// stays in front, although the drop-in is loaded first:
//
//   our MPI_X  ->  the program's MPI_X  ->  our PMPI_X  ->  the host's PMPI_X
#pragma once

#include <dlfcn.h>

#pragma GCC visibility push(default)
#include <mpi.h>
#pragma GCC visibility pop

#include <stdexcept>
#include <string>
#include <vector>

#include "host_library.hpp"
#include "programs_layer.hpp"

// The host's own function. The linker knows none of the host's names.
#define GRIDCAST_HOST(function) gridcast::mpi::kept<decltype(&PMPI_##function), "PMPI_" #function>()

// Open MPI's handles, such as MPI_INT, are the addresses of its variables.
#undef OMPI_PREDEFINED_GLOBAL
#define OMPI_PREDEFINED_GLOBAL(type, variable) (gridcast::mpi::kept<type, #variable>())

// Defines MPI_function, and begins the definition of PMPI_function. The first is a template's
// friend, which spares listing its parameters. A friend is compiled only if something names it.
#define GRIDCAST_ENTRY(function)                                                        \
  template <class>                                                                      \
  struct Entry##function;                                                               \
  template <class... Parameters>                                                        \
  struct Entry##function<int(Parameters...)> {                                          \
    [[gnu::visibility("default")]] friend int MPI_##function(Parameters... arguments) { \
      static auto* const layer = reinterpret_cast<int (*)(Parameters...)>(              \
          gridcast::mpi::programs_layer("PMPI_" #function));                            \
      if (layer == nullptr) return PMPI_##function(arguments...);                       \
      const int code = layer(arguments...);                                             \
      if constexpr (std::string_view(#function).starts_with("Init")) {                  \
        if (code == MPI_SUCCESS) gridcast::mpi::say_if_passed_by();                     \
      }                                                                                 \
      return code;                                                                      \
    }                                                                                   \
  };                                                                                    \
  template struct Entry##function<decltype(PMPI_##function)>;                           \
  [[gnu::used]] constexpr auto* kEntry##function = &MPI_##function;                     \
  extern "C" int PMPI_##function

namespace gridcast::mpi {

#ifdef OPEN_MPI
inline constexpr bool kForOpenMpi = true;
#else
inline constexpr bool kForOpenMpi = false;
#endif

inline constexpr int kBadInput = 2;  // An exit code.

// A layer that finds PMPI_Init by dlsym(RTLD_NEXT) gets the host's, and the drop-in never starts.
void say_if_passed_by();

// Thrown, with the inputs intact, to leave a valid call to the host. In a correct program the
// reason holds on all ranks alike.
struct Declined {
  const char* reason;
};

// Thrown once a collective has failed, which it then has on all its ranks.
struct Failed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Thrown after a call's last collective, for an error of this rank's own that MPI has a code for.
struct StandardError {
  int code;
};

// Any other exception stops a collective before this rank has made it. See refuse().
inline void require(bool is_valid, const char* what_is_wrong) {
  if (!is_valid) throw std::invalid_argument(what_is_wrong);
}

// Whether this process was forked from a rank. It shares the rank's connections to the host too.
bool in_forked_child();
void note_this_process_is_the_rank();
// Says so, and returns an error code. An error handler would end the parent's job.
int refuse_forked_child();

std::string_view host_library();  // Its file.
std::string host_version();       // As MPI_Get_library_version gives it.

// The host's words for one of its error codes.
std::string host_error(int code);

// For an exception in flight that would leave this rank a call ahead of the others, or behind. They
// can be told of a death, but not of that.
[[noreturn]] void die_of_current_exception() noexcept;

// Gives the exception in flight to the error handler of `comm`, and returns its code.
int raise_current_exception(MPI_Comm comm);

// As MPI_COMM_DUP_FN or MPI_COMM_NULL_COPY_FN, which the linker would look for.
template <bool kCopies>
int copy_attribute(MPI_Comm /*comm*/, int /*keyval*/, void* /*state*/, void* value, void* copy,
                   int* is_copied) {
  if (kCopies) *static_cast<void**>(copy) = value;
  *is_copied = kCopies ? 1 : 0;
  return MPI_SUCCESS;
}

// The drop-in's own duplicates, which are first used in MPI_Init if they ever are. The world's is
// made only for a summary, a split node or ByNode, since that sends messages (see
// launcher_exchange.hpp).
MPI_Comm private_world();
MPI_Comm private_self();

int world_rank();
int world_size();
// Of the members, in their order.
std::vector<int> world_ranks(MPI_Comm comm);
std::vector<int> world_ranks_of_group(MPI_Group group);
// Every rank's string, in rank order, carried by the host.
std::vector<std::string> host_allgather(const std::string& mine, MPI_Comm world);
// The same in MPI_Init, where the world is ours once all ranks have answered (roll_call.hpp).
std::vector<std::string> allgather_in_init(const std::string& mine);
// The same in MPI_Finalize, where only rank 0 is sure to get them.
std::vector<std::string> gather_in_finalize(const std::string& mine);

}  // namespace gridcast::mpi

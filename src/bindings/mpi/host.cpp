#include "host.hpp"

#include <unistd.h>

#include <cstdio>
#include <mutex>
#include <numeric>

#include "launcher_exchange.hpp"

namespace gridcast::mpi {
namespace {

pid_t rank_process = 0;

// One code, whose text is the latest error's, since MPICH has room for only a few thousand. It has
// a class of its own because MPICH 4.0 loses the text of a code in a predefined class.
int code_saying(const std::string& text) {
  static const int code = [] {
    int error_class = 0;
    int added = 0;
    GRIDCAST_HOST(Add_error_class)(&error_class);
    GRIDCAST_HOST(Add_error_code)(error_class, &added);
    return added;
  }();
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  GRIDCAST_HOST(Add_error_string)
  (code, ("gridcast: " + text).substr(0, MPI_MAX_ERROR_STRING - 1).c_str());
  return code;
}

bool errors_are_fatal(MPI_Comm comm) {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  if (GRIDCAST_HOST(Comm_get_errhandler)(comm, &handler) != MPI_SUCCESS) return false;
  const bool is_fatal = handler == MPI_ERRORS_ARE_FATAL;
  GRIDCAST_HOST(Errhandler_free)(&handler);
  return is_fatal;
}

int code_of_current_exception(MPI_Comm comm) {
  try {
    throw;
  } catch (const StandardError& error) {
    return error.code;
  } catch (const std::exception& error) {
    // Open MPI sends a fatal error's text to mpirun, which sometimes garbles it as the job ends.
    if (errors_are_fatal(comm)) std::fprintf(stderr, "gridcast: %s\n", error.what());
    return code_saying(error.what());
  }
}

MPI_Comm private_copy_of(MPI_Comm comm) {
  MPI_Comm made = MPI_COMM_NULL;
  GRIDCAST_HOST(Comm_dup)(comm, &made);
  GRIDCAST_HOST(Comm_set_errhandler)(made, MPI_ERRORS_RETURN);
  return made;
}

}  // namespace

void say_if_passed_by() {
  if (rank_process != 0 || world_rank() != 0) return;
  std::fputs(
      "gridcast: a profiling layer goes straight to the host MPI, which therefore runs every call. "
      "Load that layer before the drop-in\n",
      stderr);
}

bool in_forked_child() { return rank_process != 0 && rank_process != ::getpid(); }

void note_this_process_is_the_rank() { rank_process = ::getpid(); }

int refuse_forked_child() {
  std::fputs("gridcast: a forked child cannot make its parent's MPI calls\n", stderr);
  return MPI_ERR_OTHER;
}

void die_of_current_exception() noexcept {
  std::fputs("gridcast: this rank dies, since it cannot stay in step with the others\n", stderr);
  std::terminate();
}

int raise_current_exception(MPI_Comm comm) {
  const int code = code_of_current_exception(comm);
  GRIDCAST_HOST(Comm_call_errhandler)(comm, code);
  return code;
}

std::string_view host_library() { return host_file()->l_name; }

std::string host_version() {
  std::string version(1 << 16, '\0');  // The hosts disagree on how long it may be.
  int length = 0;
  GRIDCAST_HOST(Get_library_version)(version.data(), &length);
  return version;
}

std::string host_error(int code) {
  std::string text(MPI_MAX_ERROR_STRING, '\0');
  int length = 0;
  GRIDCAST_HOST(Error_string)(code, text.data(), &length);
  return text.substr(0, length);
}

MPI_Comm private_world() {
  static MPI_Comm world = private_copy_of(MPI_COMM_WORLD);
  return world;
}

MPI_Comm private_self() {
  static MPI_Comm self = private_copy_of(MPI_COMM_SELF);
  return self;
}

int world_rank() {
  int rank = 0;
  GRIDCAST_HOST(Comm_rank)(MPI_COMM_WORLD, &rank);
  return rank;
}

int world_size() {
  int size = 0;
  GRIDCAST_HOST(Comm_size)(MPI_COMM_WORLD, &size);
  return size;
}

std::vector<int> world_ranks_of_group(MPI_Group group) {
  int size = 0;
  GRIDCAST_HOST(Group_size)(group, &size);
  std::vector<int> members(size);
  std::iota(members.begin(), members.end(), 0);
  MPI_Group world = MPI_GROUP_NULL;
  GRIDCAST_HOST(Comm_group)(MPI_COMM_WORLD, &world);
  std::vector<int> ranks(size);
  GRIDCAST_HOST(Group_translate_ranks)(group, size, members.data(), world, ranks.data());
  GRIDCAST_HOST(Group_free)(&world);
  return ranks;
}

std::vector<int> world_ranks(MPI_Comm comm) {
  MPI_Group group = MPI_GROUP_NULL;
  GRIDCAST_HOST(Comm_group)(comm, &group);
  std::vector<int> ranks = world_ranks_of_group(group);
  GRIDCAST_HOST(Group_free)(&group);
  return ranks;
}

std::vector<std::string> host_allgather(const std::string& mine, MPI_Comm world) {
  int longest = int(mine.size());
  GRIDCAST_HOST(Allreduce)(MPI_IN_PLACE, &longest, 1, MPI_INT, MPI_MAX, world);
  // A mark after each string tells it from its padding.
  const int width = longest + 1;
  std::string padded = mine + '.';
  padded.resize(width);
  std::string all(std::size_t(width) * world_size(), '\0');
  GRIDCAST_HOST(Allgather)
  (padded.data(), width, MPI_CHAR, all.data(), width, MPI_CHAR, world);

  std::vector<std::string> strings;
  for (std::size_t at = 0; at < all.size(); at += width) {
    strings.push_back(all.substr(at, all.rfind('.', at + longest) - at));
  }
  return strings;
}

std::vector<std::string> gather_in_finalize(const std::string& mine) {
  if (!should_exchange_through_launcher()) return host_allgather(mine, private_world());
  meet_through_launcher();
  return launcher_allgather(mine, false);
}

std::vector<std::string> allgather_in_init(const std::string& mine) {
  return should_exchange_through_launcher() ? launcher_allgather(mine)
                                            : host_allgather(mine, MPI_COMM_WORLD);
}

}  // namespace gridcast::mpi

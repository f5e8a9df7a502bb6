// Times each collective at each size through the drop-in, and through the host's own entry points,
// in turn within one job. GRIDCAST_GRID must be set. Each line has a communicator, a collective,
// the bytes, and the seconds of the host and of the drop-in.
// usage: sweep LEAST_BYTES MOST_BYTES FACTOR SAMPLES COLLECTIVES COMMUNICATORS  (lists, or "all")
#include <dlfcn.h>
#include <mpi.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <functional>
#include <string>
#include <vector>

namespace {

// Any function that the drop-in does not define leads to the host's library.
void* in_host(const char* name) {
  Dl_info where{};
  dladdr(dlsym(RTLD_DEFAULT, "PMPI_Wtime"), &where);
  return dlsym(dlopen(where.dli_fname, RTLD_LAZY | RTLD_NOLOAD), name);
}

#define HOST(function)                                                                          \
  [] {                                                                                          \
    static auto* own = reinterpret_cast<decltype(&MPI_##function)>(in_host("PMPI_" #function)); \
    return own;                                                                                 \
  }()
// A Collective that calls `function` with these arguments.
#define EITHER(function, ...) \
  [=](bool by_host) { (by_host ? HOST(function) : MPI_##function)(__VA_ARGS__); }

using Collective = std::function<void(bool by_host)>;

// A user-defined operation.
void add(void* from, void* into, int* count, MPI_Datatype* /*type*/) {
  for (int i = 0; i < *count; ++i) static_cast<double*>(into)[i] += static_cast<double*>(from)[i];
}

// `count` is the whole vector's, of which a rank's block is a share.
std::vector<std::pair<std::string, Collective>> collectives(double* in, double* out, int count,
                                                            MPI_Comm comm) {
  int size = 0;
  MPI_Comm_size(comm, &size);
  const int block = std::max(count / size, 1);
  MPI_Datatype f64 = MPI_DOUBLE;
  MPI_Op own_sum = MPI_OP_NULL;
  MPI_Op_create(add, 1, &own_sum);
  return {{"barrier", EITHER(Barrier, comm)},
          {"broadcast", EITHER(Bcast, in, count, f64, 0, comm)},
          {"scatter", EITHER(Scatter, in, block, f64, out, block, f64, 0, comm)},
          {"gather", EITHER(Gather, in, block, f64, out, block, f64, 0, comm)},
          {"allgather", EITHER(Allgather, in, block, f64, out, block, f64, comm)},
          {"reduce", EITHER(Reduce, in, out, count, f64, MPI_SUM, 0, comm)},
          {"allreduce", EITHER(Allreduce, in, out, count, f64, MPI_SUM, comm)},
          {"own_allreduce", EITHER(Allreduce, in, out, count, f64, own_sum, comm)},
          {"reduce_scatter", EITHER(Reduce_scatter_block, in, out, block, f64, MPI_SUM, comm)}};
}

// Seconds a call on the slowest rank. All parts of a split run at once, as in a model.
double timed(const Collective& collective, bool by_host, int calls) {
  HOST(Barrier)(MPI_COMM_WORLD);
  const double start = MPI_Wtime();
  for (int call = 0; call < calls; ++call) collective(by_host);
  double seconds = (MPI_Wtime() - start) / calls;
  HOST(Allreduce)(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  return seconds;
}

// Whether any rank's clock has passed `time`.
bool is_past(double time) {
  int past = MPI_Wtime() > time;
  HOST(Allreduce)(MPI_IN_PLACE, &past, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  return past != 0;
}

double median(std::vector<double> values) {
  std::sort(values.begin(), values.end());
  return (values[values.size() / 2] + values[(values.size() - 1) / 2]) / 2;
}

// The medians of the host and of the drop-in. Each goes first in every other sample. Short calls
// are the noisiest, so they get further samples for a fixed time. The longest need no warming.
std::pair<double, double> compare(const Collective& collective, long bytes, int fewest_samples) {
  constexpr double kSecondsOfSamples = 0.15;
  const int calls =
      bytes >= 16 << 20 ? 1 : std::clamp(int(5e-4 / timed(collective, false, 1)), 1, 200);
  const double until = MPI_Wtime() + kSecondsOfSamples;
  std::vector<double> seconds[2];
  for (int sample = 0; sample < fewest_samples || !is_past(until); ++sample) {
    for (const bool by_host : {sample % 2 == 0, sample % 2 != 0}) {
      seconds[by_host].push_back(timed(collective, by_host, calls));
    }
  }
  return {median(seconds[true]), median(seconds[false])};
}

bool lists(const std::string& list, const std::string& name) {
  return list == "all" || ("," + list + ",").find("," + name + ",") != std::string::npos;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const long most = std::stol(argv[2]);
  const int columns = std::stoi(std::strchr(std::getenv("GRIDCAST_GRID"), 'x') + 1);
  std::vector<double> in(most / 8 + size, 1.0);
  std::vector<double> out(in);
  const int half = 2 * rank / size;
  const std::vector<std::pair<std::string, int>> colours = {
      {"world", 0},         {"rows", rank / columns},
      {"halves", half},     {"quarters", 2 * half + 2 * (rank % columns) / columns},
      {"rank%2", rank % 2}, {"rank%3", rank % 3},
      {"rank%8", rank % 8}};
  for (const auto& [part, colour] : colours) {
    if (!lists(argv[6], part)) continue;
    MPI_Comm comm = MPI_COMM_WORLD;
    if (part != "world") MPI_Comm_split(MPI_COMM_WORLD, colour, rank, &comm);
    const long least = std::stol(argv[1]);
    for (long bytes = least;; bytes = std::min(most, bytes * std::stol(argv[3]))) {
      for (const auto& [name, call] : collectives(in.data(), out.data(), int(bytes / 8), comm)) {
        if (!lists(argv[5], name) || (name == "barrier" && bytes != least)) continue;
        const auto [host, drop_in] = compare(call, bytes, std::stoi(argv[4]));
        if (rank != 0) continue;
        std::printf("%s %s %ld %g %g\n", part.c_str(), name.c_str(), bytes, host, drop_in);
        std::fflush(stdout);
      }
      if (bytes == most) break;
    }
  }
  if (rank == 0) std::puts("done");
  std::fflush(stdout);
  MPI_Finalize();
}

// Plain MPI programs that check their own results. usage: scenes NAME
#include <dlfcn.h>
#include <mpi.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cfenv>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <numeric>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

int rank = 0;
int size = 0;

void expect(bool holds, const char* what) {
  if (holds) return;
  std::fprintf(stderr, "rank %d expected %s\n", rank, what);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

void sum_ones(MPI_Comm comm, int count = 1) {
  std::vector<int> values(count, 1);
  MPI_Allreduce(MPI_IN_PLACE, values.data(), count, MPI_INT, MPI_SUM, comm);
  expect(values == std::vector(count, size), "every rank in the sum");
}

int class_of(int code) {
  int error_class = 0;
  MPI_Error_class(code, &error_class);
  return error_class;
}

// Two ranks cache a communicator in an attribute of the world, and duplicate it whenever the world
// is. Open MPI runs callbacks in the order of a hash table, so many keys are tried.
void duplicate_in_a_copy_callback() {
  const auto copy = [](MPI_Comm, int, void*, void* cached, void*, int* copied) {
    MPI_Comm inner = MPI_COMM_NULL;
    *copied = 0;
    MPI_Comm_dup(*static_cast<MPI_Comm*>(cached), &inner);
    return MPI_Comm_free(&inner);
  };
  static MPI_Comm pair = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank < 2 ? 0 : MPI_UNDEFINED, 0, &pair);
  for (int made = 0, key = 0; made < 32; ++made) {
    MPI_Comm_create_keyval(copy, MPI_COMM_NULL_DELETE_FN, &key, nullptr);
    if (pair != MPI_COMM_NULL) MPI_Comm_set_attr(MPI_COMM_WORLD, key, &pair);
    MPI_Comm outer = MPI_COMM_NULL;
    MPI_Comm_dup(MPI_COMM_WORLD, &outer);
    sum_ones(outer);
    if (pair != MPI_COMM_NULL) MPI_Comm_delete_attr(MPI_COMM_WORLD, key);
  }
}

// Rank 1 reaches the collective only once rank 0, already inside it, has pushed the message out.
void pending_send() {
  std::vector<int> message(4 << 20, rank);
  MPI_Datatype every_other = MPI_DATATYPE_NULL;  // Which the receiver cannot fetch by itself.
  MPI_Type_vector(int(message.size() / 2), 1, 2, MPI_INT, &every_other);
  MPI_Type_commit(&every_other);
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 0) MPI_Isend(message.data(), 1, every_other, 1, 0, MPI_COMM_WORLD, &request);
  if (rank == 1) {
    MPI_Recv(message.data(), 1, every_other, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    expect(message[message.size() - 2] == 0, "the message");
  }
  sum_ones(MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Type_free(&every_other);
}

void mismatch() {
  std::array<int, 2> data{};
  MPI_Bcast(data.data(), rank == 2 ? 2 : 1, MPI_INT, 0, MPI_COMM_WORLD);
}

int handled = MPI_SUCCESS;
void handle(MPI_Comm* /*comm*/, int* code, ...) { handled = *code; }

void handled_mismatch() {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(handle, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  mismatch();
  std::string text(MPI_MAX_ERROR_STRING, '\0');
  int length = 0;
  MPI_Error_string(handled, text.data(), &length);
  expect(text.find("rank 2") != std::string::npos, "the handler to learn who differed");
  sum_ones(MPI_COMM_WORLD);
}

// A rank that is a call behind would be given another step's numbers.
void expect_in_step() {
  static int step = 0;
  ++step;
  std::vector<int> steps(size);
  const int code = MPI_Gather(&step, 1, MPI_INT, steps.data(), 1, MPI_INT, 0, MPI_COMM_WORLD);
  expect(code == MPI_SUCCESS && (rank != 0 || steps == std::vector(size, step)),
         "this step's data");
}

void expect_failure(int code, const char* words) {
  std::string text(MPI_MAX_ERROR_STRING, '\0');
  int length = 0;
  MPI_Error_string(code, text.data(), &length);
  expect(code != MPI_SUCCESS && text.find(words) != std::string::npos, words);
  expect_in_step();
}

void refusals() {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  const bool odd = rank == 0;
  int one = -1;
  std::vector<int> all(2 * static_cast<std::size_t>(size));
  const std::vector<int> ones(size, 1);
  expect_failure(MPI_Gather(&one, 1, MPI_INT, all.data(), 2, MPI_INT, 0, world), "must hold");
  expect_failure(MPI_Bcast(&one, odd ? -1 : 1, MPI_INT, 1, world),
                 "MPI_Bcast: a count is negative");
  expect_failure(MPI_Bcast(&one, 1, MPI_INT, odd ? size : 1, world), "the root is outside");
  expect_failure(MPI_Bcast(&one, 1, MPI_DATATYPE_NULL, 1, world), "a datatype is null");
  expect_failure(MPI_Gatherv(&one, 1, MPI_INT, all.data(), nullptr, ones.data(), MPI_INT, 0, world),
                 "array of counts");
  expect_failure(MPI_Scatterv(all.data(), ones.data(), ones.data(), MPI_INT, odd ? nullptr : &one,
                              1, MPI_INT, 1, world),
                 "a buffer is null");

  // Its packed copy would take 8 PiB.
  MPI_Datatype vast = MPI_DATATYPE_NULL;
  MPI_Type_vector(1 << 30, 1, 0, MPI_DOUBLE, &vast);
  MPI_Type_commit(&vast);
  expect_failure(MPI_Bcast(&one, odd ? 1 << 20 : 1, odd ? vast : MPI_INT, 0, world),
                 "out of memory");
  MPI_Type_free(&vast);
}

void one_rank_goes_to_the_host() {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPI_Op own = MPI_OP_NULL;
  MPI_Op_create([](void*, void*, int*, MPI_Datatype*) {}, 1, &own);
  int one = 1;
  int total = 0;
  expect_failure(MPI_Reduce(&one, &total, 1, MPI_INT, rank == 3 ? own : MPI_SUM, 0, world),
                 "rank 3");
  expect_failure(
      rank == 3 ? MPI_Scan(&one, &total, 1, MPI_INT, MPI_SUM, world) : MPI_Barrier(world),
      "rank 3");
  MPI_Comm part = MPI_COMM_NULL;
  expect(MPI_Comm_create(world, MPI_GROUP_NULL, &part) != MPI_SUCCESS, "the host to refuse");
  expect_in_step();
}

// Rank 3 gives the second operation and type of each case. Their sizes are always equal.
void different_arithmetic() {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  using Arithmetic = std::pair<MPI_Op, MPI_Datatype>;
  const auto reduce = [&](Arithmetic usual, Arithmetic odd) {
    alignas(16) std::array<char, 32> element{};
    const auto [op, type] = rank == 3 ? odd : usual;
    return MPI_Allreduce(MPI_IN_PLACE, element.data(), 1, type, op, world);
  };
  const std::vector<std::pair<Arithmetic, Arithmetic>> cases = {
      {{MPI_MINLOC, MPI_DOUBLE_INT}, {MPI_MAXLOC, MPI_DOUBLE_INT}},
      {{MPI_MINLOC, MPI_FLOAT_INT}, {MPI_MINLOC, MPI_2INT}},
      {{MPI_LAND, MPI_INT}, {MPI_LOR, MPI_INT}},
      {{MPI_BAND, MPI_BYTE}, {MPI_BXOR, MPI_BYTE}},
      {{MPI_SUM, MPI_SHORT}, {MPI_MAX, MPI_SHORT}},
      {{MPI_MAX, MPI_SHORT}, {MPI_MAX, MPI_UNSIGNED_SHORT}},
      {{MPI_SUM, MPI_C_FLOAT_COMPLEX}, {MPI_PROD, MPI_C_FLOAT_COMPLEX}},
      {{MPI_SUM, MPI_C_DOUBLE_COMPLEX}, {MPI_SUM, MPI_LONG_DOUBLE}},
  };
  for (const auto& [usual, odd] : cases) expect_failure(reduce(usual, odd), "rank 3");
  expect(reduce({MPI_BOR, MPI_LONG_LONG}, {MPI_BOR, MPI_INT64_T}) == MPI_SUCCESS,
         "two names of one type to match");

  int one = 1;
  int total = 0;
  expect_failure((rank == 3 ? MPI_Exscan : MPI_Scan)(&one, &total, 1, MPI_INT, MPI_SUM, world),
                 "rank 3");
}

void a_barrier_meets_finalize() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank != 3) expect(MPI_Barrier(MPI_COMM_WORLD) != MPI_SUCCESS, "no barrier without rank 3");
}

// The handler is older than all that the drop-in makes at its first sum, and so runs after their
// destructors. Its allocations would overwrite what those had freed.
void sums_in_an_exit_handler() {
  std::atexit([] {
    std::vector<std::vector<char>> litter;
    for (int bytes = 16; bytes < 4096; bytes += 16) litter.emplace_back(bytes, -1);
    sum_ones(MPI_COMM_WORLD);
    MPI_Finalize();
  });
  sum_ones(MPI_COMM_WORLD);
  std::exit(0);
}

void room_that_differs_from_the_block() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const std::vector<int> counts(size, 2);
  const std::vector<int> offsets(size, 0);
  const std::array blocks = {5, 6};
  std::array mine = {0, 0, 0};
  const int code = MPI_Scatterv(blocks.data(), counts.data(), offsets.data(), MPI_INT, mine.data(),
                                rank == 1 ? 1 : 3, MPI_INT, 0, MPI_COMM_WORLD);
  expect(class_of(code) == (rank == 1 ? MPI_ERR_TRUNCATE : MPI_SUCCESS), "only rank 1 to be short");
  expect(mine == (rank == 1 ? std::array{0, 0, 0} : std::array{5, 6, 0}), "no more than the block");
}

void long_array_of_structs_at_an_absolute_address() {
  struct Particle {
    double mass;
    int kind;
    int owner;
    bool operator==(const Particle&) const = default;
  };
  constexpr int kCount = 10'000;
  std::vector<Particle> particles(kCount, {rank + 0.1, rank + 2, rank});
  std::array<MPI_Aint, 2> addresses{};
  MPI_Get_address(&particles[0].mass, &addresses[0]);
  MPI_Get_address(&particles[0].kind, &addresses[1]);
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_struct(2, std::array{1, 1}.data(), addresses.data(),
                         std::array<MPI_Datatype, 2>{MPI_DOUBLE, MPI_INT}.data(), &type);
  MPI_Type_commit(&type);
  MPI_Bcast(MPI_BOTTOM, kCount, type, 0, MPI_COMM_WORLD);
  expect(particles == std::vector<Particle>(kCount, {0.1, 2, rank}), "all but the owners");
  MPI_Type_free(&type);
}

void one_signature_in_many_spellings() {
  MPI_Datatype pair = MPI_DATATYPE_NULL;
  MPI_Type_vector(2, 1, 2, MPI_INT, &pair);
  MPI_Type_commit(&pair);
  std::array values = {1, 1, 1};
  const bool spread = rank == 1;
  MPI_Allreduce(MPI_IN_PLACE, values.data(), spread ? 1 : 2, spread ? pair : MPI_INT, MPI_SUM,
                MPI_COMM_WORLD);
  expect(values == (spread ? std::array{size, 1, size} : std::array{size, size, 1}), "two sums");
  MPI_Type_free(&pair);
#if MPI_VERSION >= 4
  int value = rank;
  (spread ? MPI_Bcast_c(&value, 1, MPI_INT, 2, MPI_COMM_WORLD)
          : MPI_Bcast(&value, 1, MPI_INT, 2, MPI_COMM_WORLD));
  expect(value == 2, "a large-count call to match a plain one");
#endif
}

void left_to_the_host() {
  MPI_Op first_wins = MPI_OP_NULL;
  const auto keep_first = [](void* from, void* into, int*, MPI_Datatype*) {
    *static_cast<int*>(into) = *static_cast<int*>(from);
  };
  MPI_Op_create(keep_first, 0, &first_wins);
  int value = rank + 7;
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, first_wins, MPI_COMM_WORLD);
  expect(value == 7, "rank order for an operation that does not commute");
  MPI_Scan(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  expect(value == 7 * (rank + 1), "a prefix sum");

  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, MPI_SUM, MPI_COMM_SELF);
}

// The datatype has a gap, and data before its start.
void own_operation() {
  static thread_local bool is_calling_thread = false;
  is_calling_thread = true;
  MPI_Datatype ends = MPI_DATATYPE_NULL;
  MPI_Type_create_indexed_block(2, 1, std::array{-1, 1}.data(), MPI_INT, &ends);
  MPI_Type_commit(&ends);
  MPI_Op add = MPI_OP_NULL;
  const auto add_ends = [](void* from, void* into, int* count, MPI_Datatype*) {
    expect(is_calling_thread, "its operation to run on its own thread");
    for (int i = 0; i < *count; ++i) {
      for (const int at : {3 * i - 1, 3 * i + 1}) {
        static_cast<int*>(into)[at] += static_cast<int*>(from)[at];
      }
    }
  };
  MPI_Op_create(add_ends, 1, &add);
  constexpr int kCount = 100'000;
  std::vector<std::array<int, 3>> values(kCount, {1, rank, 2});
  MPI_Allreduce(MPI_IN_PLACE, &values[0][1], kCount, ends, add, MPI_COMM_WORLD);
  expect(values == std::vector(kCount, std::array{size, rank, 2 * size}), "sums around the gaps");
}

MPI_Comm split(int colour) {
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, colour, rank, &part);
  return part;
}

void unused_communicators() {
  for (int i = 0; i < 10; ++i) {
    MPI_Comm part = split(rank % 2);
    MPI_Comm copy = MPI_COMM_NULL;
    MPI_Comm_dup(part, &copy);
    MPI_Comm_free(&part);
  }
}

// On a torus of two rows, with 8 ranks. In their first order, none of these grids fits 2x4.
void placed() {
  const int columns = std::getenv("GRIDCAST_GRID")[2] - '0';
  for (const std::vector<int>& lengths : {std::vector{8}, {4, 2}, {1, 4, 2}}) {
    const int dimensions = int(lengths.size());
    MPI_Comm grid = MPI_COMM_NULL;
    MPI_Cart_create(MPI_COMM_WORLD, dimensions, lengths.data(), std::array{1, 1, 1}.data(), 1,
                    &grid);
    const int node = rank * 2 * columns / size;
    for (int dimension = 0; dimension < dimensions; ++dimension) {
      int from = 0;
      int to = 0;
      int other = 0;
      MPI_Cart_shift(grid, dimension, 1, &from, &to);
      MPI_Sendrecv(&node, 1, MPI_INT, to, 0, &other, 1, MPI_INT, from, 0, grid, MPI_STATUS_IGNORE);
      const int along = std::abs(node % columns - other % columns);
      expect(std::abs(node / columns - other / columns) + std::min(along, columns - along) <= 1,
             "its neighbour to be one link away");
    }
    int place = 0;
    MPI_Comm_rank(grid, &place);
    int foretold = 0;
    MPI_Cart_map(MPI_COMM_WORLD, dimensions, lengths.data(), std::array{1, 1, 1}.data(), &foretold);
    expect(foretold == place, "MPI_Cart_map to give the same rank");
    std::vector<int> places(size);
    MPI_Allgather(&place, 1, MPI_INT, places.data(), 1, MPI_INT, grid);
    expect(places[place] == place, "collectives to follow the new order");
  }
}

constexpr int kLong = 16 << 20;  // Bytes that are over any threshold at 1 Gbit/s.

// On 2x4. Each call's length has one bit of its own, by which the summary's total gives it away.
void choices() {
  MPI_Comm world = MPI_COMM_WORLD;
  std::vector<char> data(kLong + 256);
  const auto sum = [&](int bytes, MPI_Comm comm) {
    MPI_Allreduce(MPI_IN_PLACE, data.data(), bytes, MPI_BYTE, MPI_BOR, comm);
  };
  sum(kLong + 1, world);
  MPI_Bcast(data.data(), kLong + 2, MPI_BYTE, 0, world);
  sum(4096 + 4, world);
  sum(8, world);
  sum(kLong + 16, split(rank / 4));
  sum(kLong + 32, split(rank % 2));
  sum(kLong + 64, split(rank / 2));
  std::vector<char> all(rank == 0 ? data.size() * size : 0);
  MPI_Gather(data.data(), kLong + 128, MPI_BYTE, all.data(), kLong + 128, MPI_BYTE, 0, world);
}

void very_long_sum() {
  std::vector<int> numbers(kLong / sizeof(int) * 2, 1);
  MPI_Allreduce(MPI_IN_PLACE, numbers.data(), int(numbers.size()), MPI_INT, MPI_SUM,
                MPI_COMM_WORLD);
  expect(numbers.front() == size && numbers.back() == size, "the sum");
}

// Each is a little over its threshold on fast links.
void calls_for_fast_links() {
  constexpr int kMib = (1 << 20) / sizeof(int);
  MPI_Comm world = MPI_COMM_WORLD;
  std::vector<int> data(std::size_t{21} * kMib, 1);
  std::vector<int> total(std::size_t{6} * kMib);
  MPI_Bcast(data.data(), 6 * kMib, MPI_INT, 0, world);
  MPI_Reduce(data.data(), total.data(), 6 * kMib, MPI_INT, MPI_SUM, 0, world);
  MPI_Allgather(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, data.data(), 11 * kMib / size, MPI_INT, world);
  MPI_Reduce_scatter_block(data.data(), total.data(), 11 * kMib / size, MPI_INT, MPI_SUM, world);
  MPI_Allreduce(MPI_IN_PLACE, data.data(), 21 * kMib, MPI_INT, MPI_SUM, world);
  expect(total.front() == size && data.back() == size, "the sums");
}

// The second's blocks lie on both sides of any threshold.
void long_allgathers() {
  std::vector<char> all(kLong + size, char(rank));
  MPI_Allgather(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, all.data(), kLong / size, MPI_BYTE,
                MPI_COMM_WORLD);
  expect(all.front() == 0 && all[kLong / size] == 1, "each rank's block");
  std::vector<int> counts(size, 1);
  std::vector<int> starts(size);
  counts.back() = kLong;
  std::iota(starts.begin(), starts.end(), 0);
  const std::vector<char> mine(counts[rank], char(rank));
  MPI_Allgatherv(mine.data(), counts[rank], MPI_BYTE, all.data(), counts.data(), starts.data(),
                 MPI_BYTE, MPI_COMM_WORLD);
  expect(all[1] == 1 && all[kLong] == size - 1, "each rank's uneven block");
}

// Rank 3 alone gives the first broadcast a long length. Its call must not be paired with the
// others' second, nor may a later short one be given the message that it left in the host.
void across_the_threshold() {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  for (MPI_Comm comm : {copy, MPI_COMM_WORLD}) {
    char step = 0;
    for (const int bytes : {rank == 3 ? kLong : 1, kLong, 1}) {
      std::vector<char> data(bytes, rank == 0 ? ++step : (++step, -1));
      const int code = MPI_Bcast(data.data(), bytes, MPI_BYTE, 0, comm);
      expect(code != MPI_SUCCESS || data.front() == step, "this step's data, or an error");
      expect((code == MPI_SUCCESS) == (step == 1 && rank != 3), "the rest to fail");
    }
  }
}

void long_mismatch() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  std::vector<char> data(kLong + 1);
  expect_in_step();
  expect_failure(MPI_Bcast(data.data(), kLong + (rank == 3), MPI_BYTE, 0, MPI_COMM_WORLD),
                 "rank 3");
  sum_ones(MPI_COMM_WORLD, kLong / 4);
}

// The host would refuse rank 0's call alone, and leave the others waiting for it.
void aliases() {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPI_Op in_order = MPI_OP_NULL;
  MPI_Op_create([](void*, void*, int*, MPI_Datatype*) {}, 0, &in_order);
  std::array<int, 8> mine{};
  std::array<int, 8> other{};
  int* total = rank == 0 ? mine.data() : other.data();
  for (MPI_Op op : {MPI_SUM, in_order}) {
    expect_failure(MPI_Allreduce(mine.data(), total, 8, MPI_INT, op, world), "aliased");
    expect_failure(MPI_Reduce(mine.data(), total, 8, MPI_INT, op, 0, world), "aliased");
  }
}

void threads() {
  std::array<MPI_Comm, 3> comms{};
  for (MPI_Comm& comm : comms) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
  std::vector<std::jthread> workers;
  workers.reserve(comms.size());
  for (MPI_Comm comm : comms) {
    workers.emplace_back([comm] {
      for (int i = 0; i < 20; ++i) sum_ones(comm, 1 + 500 * i);
    });
  }
}

// One thread's operation waits for a lock, which the other holds across a sum with that operation.
void operation_waits_for_a_lock() {
  static std::recursive_mutex mutex;
  const auto add = [](void* from, void* into, int* count, MPI_Datatype*) {
    const std::lock_guard lock(mutex);
    for (int i = 0; i < *count; ++i) static_cast<int*>(into)[i] += static_cast<int*>(from)[i];
  };
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(add, 1, &op);
  const auto sum = [op](MPI_Comm comm) {
    constexpr int kCount = 1000;
    std::vector<int> values(kCount, 1);
    MPI_Allreduce(MPI_IN_PLACE, values.data(), kCount, MPI_INT, op, comm);
    expect(values == std::vector(kCount, size), "every rank in the sum");
  };
  MPI_Comm other = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &other);
  sum(other);
  std::jthread second;
  const std::lock_guard lock(mutex);
  second = std::jthread(sum, other);
  sleep(1);
  sum(MPI_COMM_WORLD);
}

// The drop-in asks for a communicator's rank only as it sets the twin up. The first thread to do so
// is held there, so that the second finds the work unfinished.
std::atomic<MPI_Comm> shared_parent = MPI_COMM_NULL;
std::atomic<int> setups = 0;

void two_threads_meet_a_new_parent() {
  MPI_Comm parent = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &parent);
  shared_parent = parent;
  const auto make_child = [&](int tag) {
    MPI_Comm child = MPI_COMM_NULL;
    MPI_Comm_create_group(parent, MPI_GROUP_EMPTY, tag, &child);
  };
  std::thread other(make_child, 1);
  make_child(2);
  other.join();
  expect(setups == 1, "one thread to set the parent's twin up");
  sum_ones(parent);
}

MPI_Comm group_of_the_first(int ranks) {
  MPI_Group world = MPI_GROUP_NULL;
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm_group(MPI_COMM_WORLD, &world);
  MPI_Group_incl(world, ranks, std::array{0, 1, 2, 3}.data(), &group);
  MPI_Comm made = MPI_COMM_NULL;
  MPI_Comm_create_group(MPI_COMM_WORLD, group, 0, &made);
  return made;
}

// The third group of ranks 0, 1 and 2 must not pass for the start of the group 0, 1, 2 and 3.
void groups_that_begin_alike() {
  const auto sum_on_three = [](MPI_Comm comm) {
    int sum = 1;
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, comm);
    expect(sum == 3, "three ranks in the sum");
  };
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Comm_split(group_of_the_first(4), rank / 3, 0, &part);
  if (rank == 3) return;
  sum_on_three(part);
  for (int made = 0; made < 3; ++made) {
    MPI_Comm child = MPI_COMM_NULL;
    MPI_Comm grandchild = MPI_COMM_NULL;
    MPI_Comm_dup(group_of_the_first(3), &child);
    MPI_Comm_dup(child, &grandchild);
    sum_on_three(grandchild);
  }
}

void sums() {
  for (int i = 0; i < 10; ++i) sum_ones(MPI_COMM_WORLD, 100'000);
}

template <int kSeconds>
void pause_rank_1() {
  if (rank == 1) {
    const std::string me = std::to_string(getpid());
    const std::string command =
        "kill -STOP " + me + "; sleep " + std::to_string(kSeconds) + "; kill -CONT " + me;
    expect(std::system(command.c_str()) == 0, "to be paused");
  }
  sums();
}

// The others give rank 1 time to stop before they wake it.
void pause_before_nodes_run() {
  if (rank != 1) sleep(1);
  pause_rank_1<9>();
}

void pause_once_nodes_run() {
  sums();
  pause_rank_1<9>();
}

bool hosts_a_node() {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(thread.path() / "comm") >> name;
    if (name == "gridcast-node") return true;
  }
  return false;
}

void short_sums_and_then_a_long_one() {
  sum_ones(MPI_COMM_WORLD);
  expect(!hosts_a_node(), "no node before a call is taken");
  MPI_Barrier(MPI_COMM_WORLD);
  sum_ones(MPI_COMM_WORLD, kLong / 4);
  expect(hosts_a_node(), "a node after that");
}

void the_first_long_sum_meets_finalize() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  std::vector<char> data(kLong);
  if (rank == 3) return;
  const int code =
      MPI_Allreduce(MPI_IN_PLACE, data.data(), kLong, MPI_BYTE, MPI_BOR, MPI_COMM_WORLD);
  expect(code != MPI_SUCCESS, "no sum without rank 3");
}

// On a mesh of 2x3 with two ranks a node. Only the second ranks of the eastern nodes make a call.
// Rank 0 waits in the host for its result, and the rest are in MPI_Finalize.
void first_call_on_a_few_ranks() {
  const bool takes_part = rank % 2 == 1 && rank / 2 % 3 != 0;
  MPI_Comm part = split(takes_part ? 1 : 0);
  std::vector<int> values(kLong / 4, 1);
  if (takes_part) MPI_Allreduce(MPI_IN_PLACE, values.data(), kLong / 4, MPI_INT, MPI_SUM, part);
  if (rank == 3) MPI_Send(values.data(), 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  if (rank != 0) return;
  MPI_Recv(values.data(), 1, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  expect(values.front() == 4, "the sum of four ranks");
}

// The default error handler would have the child end the whole job.
void forked_child() {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  const pid_t child = fork();
  if (child == 0) {
    const bool refused =
        MPI_Barrier(copy) != MPI_SUCCESS && MPI_Comm_dup(MPI_COMM_WORLD, &copy) != MPI_SUCCESS;
    MPI_Finalize();
    _exit(refused ? 0 : 1);
  }
  int status = 1;
  waitpid(child, &status, 0);
  expect(status == 0, "a child's calls to be refused");
  sums();
}

// Even a program that ignores errors must never be given a sum that lacks a rank as a success.
template <int kSurvivors>
void death() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank >= kSurvivors) std::raise(SIGKILL);
  for (int attempt = 0; attempt < 3; ++attempt) {
    int one = 1;
    const int code = MPI_Allreduce(MPI_IN_PLACE, &one, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    // In one write, or the ranks' lines would run together.
    std::fputs(code == MPI_SUCCESS ? "succeeded\n" : "failed\n", stdout);
  }
  std::fflush(stdout);
  _exit(0);
}

void say(const char* line) {
  std::fputs(line, stdout);
  std::fflush(stdout);
}

int long_sum(MPI_Comm comm, int count = kLong / 4) {
  std::vector<int> values(count, 1);
  return MPI_Allreduce(MPI_IN_PLACE, values.data(), count, MPI_INT, MPI_SUM, comm);
}

void meet_in_files(const std::string& prefix, int ranks) {
  std::ofstream(prefix + std::to_string(rank));
  for (int other = 0; other < ranks; ++other) {
    while (!std::filesystem::exists(prefix + std::to_string(other))) usleep(10'000);
  }
}

// By then nobody still needs the victim for an earlier call, and none has begun the next.
void lose_rank(int victim) {
  meet_in_files("ready.", size);
  if (rank == victim) std::raise(SIGKILL);
  while (!std::filesystem::exists("one.has.ended")) usleep(10'000);
}

template <int kVictim>
void death_before_the_nodes_run() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Barrier(MPI_COMM_WORLD);
  lose_rank(kVictim);
  say(long_sum(MPI_COMM_WORLD) == MPI_SUCCESS ? "succeeded\n" : "failed\n");
  _exit(0);
}

// Rank 3 is stopped when its leader wakes it, and is killed before it has attached.
void death_as_the_nodes_start() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  meet_in_files("ready.", size);
  if (rank == 3) {
    const std::string me = std::to_string(getpid());
    const std::string command =
        "kill -STOP " + me + "; sleep 1; touch stopped; sleep 4; kill -KILL " + me;
    expect(std::system(command.c_str()) == 0, "to be killed");
  }
  while (!std::filesystem::exists("stopped")) usleep(10'000);
  say(long_sum(MPI_COMM_WORLD) == MPI_SUCCESS ? "succeeded\n" : "failed\n");
  _exit(0);
}

// On 2x3, the two that are not paused are beside the dead one, and are no majority.
void pause_after_a_death() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm rest = split(rank == 5 ? 1 : 0);
  long_sum(rest);
  lose_rank(5);
  long_sum(rest);
  if (rank != 2 && rank != 4) {
    const std::string me = std::to_string(getpid());
    const std::string command = "kill -STOP " + me + "; sleep 7; kill -CONT " + me;
    expect(std::system(command.c_str()) == 0, "to be paused");
  }
  say(long_sum(rest) == MPI_SUCCESS ? "succeeded\n" : "failed\n");
  // An earlier end would be a death in another rank's call.
  meet_in_files("done.", size - 1);
  _exit(0);
}

// Each instance is another function, even where two do the same.
template <class T, bool kMultiplies, int kInstance = 0>
void combine_as(void* from, void* into, int* count, MPI_Datatype* type) {
  [[maybe_unused]] static volatile int instance = 0;
  instance = kInstance;
  int bytes = 0;
  MPI_Type_size(*type, &bytes);
  for (std::size_t i = 0; i < *count * (bytes / sizeof(T)); ++i) {
    T& result = static_cast<T*>(into)[i];
    result = kMultiplies ? result * static_cast<T*>(from)[i] : result + static_cast<T*>(from)[i];
  }
}

MPI_Datatype pair_of(MPI_Datatype first, MPI_Datatype second) {
  MPI_Datatype pair = MPI_DATATYPE_NULL;
  MPI_Type_create_struct(2, std::array{1, 1}.data(), std::array<MPI_Aint, 2>{0, 4}.data(),
                         std::array{first, second}.data(), &pair);
  MPI_Type_commit(&pair);
  return pair;
}

void own_operations_that_differ() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  std::vector<int> values;
  const auto reduce = [&](MPI_User_function* function, MPI_Datatype type, int mine = 3) {
    MPI_Op op = MPI_OP_NULL;
    MPI_Op_create(function, 1, &op);
    values.assign(200, mine);
    const int code = MPI_Allreduce(MPI_IN_PLACE, values.data(), 100, type, op, MPI_COMM_WORLD);
    MPI_Op_free(&op);
    return code;
  };
  const auto add = combine_as<int, false>;
  const bool differs = rank == 3;
  MPI_Datatype two_ints = pair_of(MPI_INT, MPI_INT);
  expect_failure(reduce(add, differs ? MPI_LONG : MPI_DOUBLE), "rank 3");
  expect_failure(reduce(add, differs ? pair_of(MPI_INT, MPI_FLOAT) : pair_of(MPI_FLOAT, MPI_INT)),
                 "rank 3");
  expect_failure(reduce(differs ? combine_as<int, true> : add, two_ints), "rank 3");
  // Sums and products of zeros agree, as they would on the land at a map's corners.
  expect_failure(reduce(differs ? combine_as<int, true> : add, two_ints, rank == 1 ? 3 : 0),
                 "rank 3");

  expect(reduce(differs ? combine_as<int, false, 1> : add, two_ints) == MPI_SUCCESS &&
             values == std::vector(200, 3 * size),
         "one operation that is written twice to work");
  if (differs) {
    MPI_Type_contiguous(2, MPI_INT, &two_ints);
    MPI_Type_commit(&two_ints);
  }
  expect(reduce(add, two_ints) == MPI_SUCCESS && values == std::vector(200, 3 * size),
         "one type that is spelled twice to work");
}

// Rank 3 has a function of its own. At first it multiplies, which shows in only one element.
void operations_that_seldom_differ() {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(rank == 3 ? combine_as<int, true> : combine_as<int, false>, 1, &op);
  constexpr int kCount = 1'200'000;
  std::vector<int> mine(kCount);
  std::vector<int> total(kCount);
  mine[kCount - 2] = 3;
  expect_failure(MPI_Allreduce(mine.data(), total.data(), kCount, MPI_INT, op, world), "rank 3");

  MPI_Op_create(rank == 3 ? combine_as<int, false, 1> : combine_as<int, false>, 1, &op);
  for (int at = 0; at < kCount; ++at) mine[at] = at;
  const auto expect_sums = [&](int code, int first, int count) {
    expect(code == MPI_SUCCESS, "one operation that is written twice to work");
    for (int at = 0; at < count; ++at) expect(total[at] == (first + at) * size, "its own sums");
    total.assign(kCount, -1);
  };
  expect_sums(MPI_Allreduce(mine.data(), total.data(), kCount, MPI_INT, op, world), 0, kCount);
  expect_sums(MPI_Reduce(mine.data(), total.data(), 9, MPI_INT, op, 2, world), 0,
              rank == 2 ? 9 : 0);
  expect_sums(MPI_Reduce_scatter_block(mine.data(), total.data(), 5, MPI_INT, op, world), 5 * rank,
              5);
  const std::array counts = {0, 1, 2, 3};
  expect_sums(MPI_Reduce_scatter(mine.data(), total.data(), counts.data(), MPI_INT, op, world),
              rank * (rank - 1) / 2, rank);
}

// On x86-64 a jump to the function, in no file, as ctypes and compilers at run time make them.
MPI_User_function* made_at_run_time(MPI_User_function* function) {
#ifdef __x86_64__
  std::array<unsigned char, 12> code = {0x48, 0xb8, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xe0};
  std::memcpy(&code[2], &function, sizeof function);
  void* page = mmap(nullptr, code.size(), PROT_READ | PROT_WRITE | PROT_EXEC,
                    MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  expect(page != MAP_FAILED, "a page for code");
  function = reinterpret_cast<MPI_User_function*>(std::memcpy(page, code.data(), code.size()));
#endif
  return function;
}

void operations_made_at_run_time() {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(made_at_run_time(rank == 3 ? combine_as<int, true> : combine_as<int, false>), 1,
                &op);
  const int mine = 3;
  int total = 0;
  expect(MPI_Allreduce(&mine, &total, 1, MPI_INT, op, world) != MPI_SUCCESS, "a failure");
  MPI_Op_create(made_at_run_time(combine_as<int, false>), 1, &op);
  expect(MPI_Allreduce(&mine, &total, 1, MPI_INT, op, world) == MPI_SUCCESS && total == 3 * size,
         "a sum");
}

constexpr int kRows = 16;
constexpr long kColumns = 1 << 23;

void add_columns(void* from, void* into, int* count, MPI_Datatype* /*type*/) {
  for (long row = 0; row < kRows; ++row) {
    for (long at = row * kColumns; at < row * kColumns + *count; ++at) {
      static_cast<int*>(into)[at] += static_cast<int*>(from)[at];
    }
  }
}

// The matrix is 512 MiB, of which only the first columns are ever touched.
void own_operation_on_columns() {
  constexpr int kCount = 64;
  MPI_Datatype column = MPI_DATATYPE_NULL;
  MPI_Type_vector(kRows, 1, kColumns, MPI_INT, &column);
  MPI_Type_create_resized(column, 0, sizeof(int), &column);
  MPI_Type_commit(&column);
  MPI_Op op = MPI_OP_NULL;
  MPI_Op_create(add_columns, 1, &op);
  int* const matrix = static_cast<int*>(std::calloc(kRows * kColumns, sizeof(int)));
  for (long row = 0; row < kRows; ++row) std::fill_n(matrix + row * kColumns, kCount, 1);
  MPI_Allreduce(MPI_IN_PLACE, matrix, kCount, column, op, MPI_COMM_WORLD);
  expect(matrix[(kRows - 1) * kColumns + kCount - 1] == size, "the sum");
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  expect(usage.ru_maxrss < 500 << 10, "the rest of the matrix not to be copied");
}

void at_finalize(MPI_Comm_delete_attr_function* callback) {
  int key = 0;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, callback, &key, nullptr);
  MPI_Comm_set_attr(MPI_COMM_SELF, key, nullptr);
}

// A newer attribute is deleted first, and MPICH gives its memory to the twin of the half.
void sum_in_a_delete_callback() {
  const auto on_free = [](MPI_Comm comm, int, void*, void*) {
    MPI_Comm half = MPI_COMM_NULL;
    MPI_Comm_split(comm, rank / 2, 0, &half);
    int ones = 1;
    MPI_Allreduce(MPI_IN_PLACE, &ones, 1, MPI_INT, MPI_SUM, half);
    sum_ones(comm);
    return MPI_Comm_free(&half);
  };
  std::array<int, 2> keys{};
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_free, &keys[0], nullptr);
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &keys[1], nullptr);
  for (const auto release : {MPI_Comm_free, MPI_Comm_disconnect}) {
    MPI_Comm comm = split(0);
    for (const int key : keys) MPI_Comm_set_attr(comm, key, nullptr);
    release(&comm);
  }
  // MPICH runs the callback only once the request is freed.
  MPI_Comm comm = split(0);
  for (const int key : keys) MPI_Comm_set_attr(comm, key, nullptr);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Send_init(nullptr, 0, MPI_INT, rank, 0, comm, &request);
  MPI_Comm_free(&comm);
  MPI_Request_free(&request);
}

// Open MPI deletes a duplicate's attributes in an order that depends on the numbers of their keys.
void delete_callbacks_with_keys_that_differ() {
  static bool fails = false;
  const auto on_free = [](MPI_Comm comm, int, void*, void*) -> int {
    sum_ones(comm);
    MPI_Comm kept = MPI_COMM_NULL;
    MPI_Comm_dup(comm, &kept);
    sum_ones(kept);
    return fails ? MPI_ERR_OTHER : MPI_SUCCESS;
  };
  int key = 0;
  for (int unused = 0; unused < 7 * rank; ++unused)
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &key, nullptr);
  MPI_Comm_create_keyval(MPI_COMM_DUP_FN, on_free, &key, nullptr);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm parent = split(0);
  MPI_Comm_set_attr(parent, key, nullptr);
  for (const bool fails_now : {false, true}) {
    fails = fails_now;
    MPI_Comm copy = MPI_COMM_NULL;
    MPI_Comm_dup(parent, &copy);
    if (MPI_Comm_free(&copy) != MPI_SUCCESS) sum_ones(copy);
  }
  fails = false;
}

// The host duplicates the parent for the window, in the midst of the program's own duplication.
void window_in_a_copy_callback() {
  const auto copy = [](MPI_Comm parent, int, void*, void*, void*, int* copied) -> int {
    static bool is_inside = false;
    *copied = 0;
    if (std::exchange(is_inside, true)) return MPI_SUCCESS;
    void* base = nullptr;
    MPI_Win window = MPI_WIN_NULL;
    MPI_Win_allocate(8, 1, MPI_INFO_NULL, parent, &base, &window);
    is_inside = false;
    return MPI_Win_free(&window);
  };
  int key = 0;
  MPI_Comm_create_keyval(copy, MPI_COMM_NULL_DELETE_FN, &key, nullptr);
  MPI_Comm parent = split(0);
  MPI_Comm_set_attr(parent, key, nullptr);
  MPI_Comm child = MPI_COMM_NULL;
  MPI_Comm_dup(parent, &child);
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &half);
  int ones = 1;
  MPI_Allreduce(MPI_IN_PLACE, &ones, 1, MPI_INT, MPI_SUM, half);
  sum_ones(child);
}

int sum_on_duplicates(MPI_Comm comm, int /*key*/, void* /*value*/, void* /*state*/) {
  static bool is_inside = false;  // The duplicates have the attribute too.
  if (std::exchange(is_inside, true)) return MPI_SUCCESS;
  std::array<MPI_Comm, 2> copies{};
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Comm_dup(comm, copies.data());
  MPI_Comm_idup(comm, &copies[1], &request);
  for (int done = 0; done == 0;) MPI_Test(&request, &done, MPI_STATUS_IGNORE);
  for (MPI_Comm& copy : copies) {
    sum_ones(copy);
    MPI_Comm_free(&copy);
  }
  is_inside = false;
  return MPI_SUCCESS;
}

// Under Open MPI, the key's number decides whether its callback runs before the drop-in's own.
void one_rank_duplicates_in_a_delete_callback() {
  for (int made = 0, key = 0; made < 64; ++made) {
    MPI_Comm_create_keyval(MPI_COMM_DUP_FN, sum_on_duplicates, &key, nullptr);
    MPI_Comm parent = split(0);
    if (rank == 0) MPI_Comm_set_attr(parent, key, nullptr);
    MPI_Comm comm = MPI_COMM_NULL;
    MPI_Comm_dup(parent, &comm);
    if (rank != 0) sum_on_duplicates(comm, key, nullptr, nullptr);
    MPI_Comm_free(&comm);
  }
}

// Again the key's number decides which callback runs first, so many are tried.
void nested_duplicates_in_a_delete_callback() {
  static bool nests = false;
  const auto copy = [](MPI_Comm parent, int, void*, void*, void* value, int* copied) -> int {
    *static_cast<void**>(value) = nullptr;
    *copied = 1;
    if (!std::exchange(nests, false)) return MPI_SUCCESS;
    MPI_Comm inner = MPI_COMM_NULL;
    MPI_Comm_dup(parent, &inner);
    return MPI_Comm_free(&inner);
  };
  for (int made = 0, key = 0; made < 64; ++made) {
    MPI_Comm_create_keyval(copy, sum_on_duplicates, &key, nullptr);
    MPI_Comm parent = split(0);
    MPI_Comm_set_attr(parent, key, nullptr);
    MPI_Comm comm = MPI_COMM_NULL;
    MPI_Comm_dup(parent, &comm);
    nests = true;
    MPI_Comm_free(&comm);
  }
}

std::jmp_buf before_the_free;

// NOLINTBEGIN(cert-err52-cpp): a C program's error handler may do so.
void jump_to_before_the_free(MPI_Comm* /*comm*/, int* /*code*/, ...) {
  std::longjmp(before_the_free, 1);
}

void error_handler_jumps_out_of_a_free() {
  static MPI_Comm comm = split(0);
  static bool fails = true;
  const auto on_free = [](MPI_Comm, int, void*, void*) -> int {
    return std::exchange(fails, false) ? MPI_ERR_OTHER : MPI_SUCCESS;
  };
  int key = 0;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_free, &key, nullptr);
  MPI_Comm_set_attr(comm, key, nullptr);
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(jump_to_before_the_free, &handler);
  for (MPI_Comm each : {MPI_COMM_WORLD, comm}) MPI_Comm_set_errhandler(each, handler);
  static MPI_Comm world = MPI_COMM_WORLD;
  if (setjmp(before_the_free) == 0) MPI_Comm_free(&world);
  if (setjmp(before_the_free) == 0) MPI_Comm_free(&comm);
  for (int round = 0; round < 3; ++round) {
    if (comm == MPI_COMM_NULL) comm = split(0);
    sum_ones(comm);
    MPI_Comm_free(&comm);
  }
}

// Ranks' keys have different numbers, so the drop-in's own callback has run on only some.
void thread_sums_after_a_jump() {
  const auto on_free = [](MPI_Comm, int, void*, void*) -> int { return MPI_ERR_OTHER; };
  static int key = 0;
  for (int unused = 0; unused < 7 * rank; ++unused)
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &key, nullptr);
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(jump_to_before_the_free, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  for (static int made = 0; made < 64; ++made) {
    MPI_Comm_create_keyval(MPI_COMM_DUP_FN, on_free, &key, nullptr);
    MPI_Comm parent = split(0);
    MPI_Comm_set_attr(parent, key, nullptr);
    static MPI_Comm comm = MPI_COMM_NULL;
    MPI_Comm_dup(parent, &comm);
    if (setjmp(before_the_free) == 0) MPI_Comm_free(&comm);
    std::thread([] { sum_ones(comm); }).join();
  }
}
// NOLINTEND(cert-err52-cpp)

void failing_delete_callback() {
  const auto on_free = [](MPI_Comm, int, void*, void*) -> int { return MPI_ERR_OTHER; };
  int key = 0;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_free, &key, nullptr);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm comm = split(0);
  MPI_Comm_set_attr(comm, key, nullptr);
  std::puts(MPI_Comm_free(&comm) == MPI_SUCCESS ? "the free succeeded" : "the free failed");
}

// Half of the ranks make the job's first long sum, once the others are in MPI_Finalize.
void session_outlives_finalize([[maybe_unused]] bool holds_one) {
#if MPI_VERSION >= 4
  MPI_Session session = MPI_SESSION_NULL;
  if (holds_one) MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &half);
  if (rank < 2) {
    ::sleep(2);
    size = 2;
    sum_ones(half, kLong / 4);
  }
  MPI_Comm_free(&half);
  MPI_Finalize();
  if (holds_one) MPI_Session_finalize(&session);
  std::exit(0);
#endif
}

// Rank 0 makes by hand the calls that the others leave to MPI_Finalize.
void calls_from_finalize() {
  sum_ones(MPI_COMM_WORLD, kLong / 4);
  if (rank != 0) {
    return at_finalize([](MPI_Comm, int, void*, void*) {
      MPI_Send(nullptr, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
      sum_ones(MPI_COMM_WORLD, kLong / 4);
      return int(MPI_SUCCESS);
    });
  }
  for (int other = 1; other < size; ++other) {
    MPI_Recv(nullptr, 0, MPI_INT, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  sum_ones(MPI_COMM_WORLD, kLong / 4);
}

void failing_callback_in_finalize() {
  sum_ones(MPI_COMM_WORLD, kLong / 4);
  sum_ones(split(0), kLong / 4);
  at_finalize([](MPI_Comm, int, void*, void*) -> int { return rank == 1 ? MPI_ERR_OTHER : 0; });
}

// It sends nothing. Rank 0 looks for messages for a second longer than the others run.
void late_poller() {
  for (int look = 0, found = 0; rank == 0 && look < 100; ++look) {
    MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    usleep(10'000);
  }
}

// The world's attributes are deleted after the summary has been gathered.
void late_poller_in_finalize() {
  const auto poll = [](MPI_Comm, int, void*, void*) {
    late_poller();
    return MPI_SUCCESS;
  };
  int key = 0;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, poll, &key, nullptr);
  MPI_Comm_set_attr(MPI_COMM_WORLD, key, nullptr);
}

void late_first_call_on_a_few_ranks() {
  const bool takes_part = rank / 2 % 3 != 0;
  MPI_Comm part = split(takes_part ? 1 : 0);
  if (!takes_part) return;
  sleep(2);
  long_sum(part);
}

int calls = 0;
void count_and_throw(MPI_Comm* /*comm*/, int* /*code*/, ...) {
  throw std::runtime_error(std::to_string(++calls));
}

void throwing_handler() {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(count_and_throw, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  try {
    MPI_Comm child = MPI_COMM_NULL;
    MPI_Comm_create(MPI_COMM_WORLD, MPI_GROUP_NULL, &child);
  } catch (const std::runtime_error&) {
    expect(calls == 1, "one call of the handler");
  }
  expect(calls != 0, "an error");
}

// This thread's allocations, counted from 1, that fail.
thread_local long allocations = 0;
thread_local long first_to_fail = 1;
thread_local long last_to_fail = 0;

// Rank 1 lacks memory in its first sum, and goes on whatever comes of that.
void short_of_memory() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (int step = 1; step <= 2; ++step) {
    std::vector<int> values(kLong / 4, step);
    if (rank == 1 && step == 1) {
      first_to_fail = allocations + std::atol(std::getenv("FIRST_TO_FAIL"));
      last_to_fail = allocations + std::atol(std::getenv("LAST_TO_FAIL"));
    }
    const int code =
        MPI_Allreduce(MPI_IN_PLACE, values.data(), kLong / 4, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    last_to_fail = 0;
    if (code == MPI_SUCCESS && values.front() != step * size) say("a wrong sum\n");
  }
}

// A destructor lets a thread make its last call, on buffers of its own, and then finalizes.
void worker_at_exit() {
  static struct Worker {
    ~Worker() {
      closing = true;
      thread.join();
      MPI_Finalize();
    }
    std::atomic<bool> closing = false;
    std::thread thread;
  } worker;
  worker.thread = std::thread([values = std::vector(kLong / 4, 1)]() mutable {
    while (!worker.closing) usleep(1000);
    MPI_Allreduce(MPI_IN_PLACE, values.data(), kLong / 4, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  });
  std::exit(0);
}

void say_if_a_sum_fails(MPI_Comm comm, int count) {
  say("calling\n");
  MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  if (long_sum(comm, count) != MPI_SUCCESS) say("the call failed\n");
}

void one_long_sum() { say_if_a_sum_fails(MPI_COMM_WORLD, rank == 3 ? kLong / 4 : 1); }

// The others' short broadcast returns. They free the communicator, and wait for rank 3 elsewhere.
void one_long_broadcast_on_a_copy() {
  MPI_Comm copy = split(0);
  MPI_Comm_set_errhandler(copy, MPI_ERRORS_RETURN);
  std::vector<char> data(kLong);
  const int code = MPI_Bcast(data.data(), rank == 3 ? kLong : 1, MPI_BYTE, 0, copy);
  if (rank == 3) {
    expect_failure(code, "out of step");
    expect(MPI_Bcast(data.data(), 1, MPI_BYTE, 0, copy) != MPI_SUCCESS, "no stale message");
  } else {
    MPI_Comm_free(&copy);
    expect_in_step();
  }
  MPI_Barrier(MPI_COMM_WORLD);
}

// Each half has one id. One half waits long in a taken call, which the other leaves to the host.
void halves_that_choose_differently() {
  MPI_Comm half = split(rank / 4);
  if (rank == 0) sleep(7);
  expect(long_sum(half, rank < 4 ? kLong / 4 : 1) == MPI_SUCCESS, "a late rank to be waited for");
  MPI_Barrier(MPI_COMM_WORLD);
}

// Rank 1 reaches the copy's first sum only once rank 0, already inside it, has taken its message.
void first_sum_on_a_copy_with_no_thread_to_spare() {
  MPI_Comm copy = split(0);
  long_sum(MPI_COMM_WORLD);
  pthread_attr_t attributes;  // A stack that cannot be had stops root too, unlike RLIMIT_NPROC.
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, std::size_t{1} << 60U);
  if (std::getenv("HAS_THREADS") == nullptr) pthread_setattr_default_np(&attributes);
  int message = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  if (rank == 0) {
    MPI_Irecv(&message, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, &request);
    say("calling\n");
    std::ofstream{"calling"};
  }
  if (rank == 1) {
    while (!std::filesystem::exists("calling")) usleep(10'000);
    sleep(2);
    MPI_Ssend(&message, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
  }
  long_sum(copy);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  say("summed\n");
}

// As a firewall might. Each of the process's ports is closed, and another listens in its place.
void refuse_all_calls() {
  for (int descriptor = 0; descriptor < 256; ++descriptor) {
    const auto option = [&](int name) {
      int value = 0;
      socklen_t length = sizeof value;
      getsockopt(descriptor, SOL_SOCKET, name, &value, &length);
      return value;
    };
    if (option(SO_ACCEPTCONN) == 0 || option(SO_DOMAIN) == AF_UNIX) continue;
    const int other = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    expect(bind(other, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
               listen(other, 1) == 0 && dup2(other, descriptor) >= 0 && close(other) == 0,
           "another listener");
  }
}

template <int kPaused>
void first_sum_beside_a_refused_link() {
  if (rank == 1) refuse_all_calls();
  if (rank == kPaused) std::ofstream("pid") << getpid() << '\n';
  if (rank == kPaused) std::raise(SIGSTOP);
  for (std::string word, state; rank != kPaused && state != "T"; usleep(10'000)) {
    if (!(std::ifstream("pid") >> word)) continue;
    std::ifstream("/proc/" + word + "/stat") >> word >> word >> state;
  }
  say_if_a_sum_fails(MPI_COMM_WORLD, kLong / 4);
}

// The test makes the second pause, which is rank 1's.
void first_sum_with_two_pauses_and_a_firewall() {
  if (rank == 1) std::ofstream("firewalled") << getpid() << '\n';
  first_sum_beside_a_refused_link<3>();
}

void first_sum_beside_a_sleeper_that_refuses_calls() {
  if (rank == 3) refuse_all_calls();
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 3) say_if_a_sum_fails(MPI_COMM_WORLD, kLong / 4);
}

void digest_of_a_long_sum() {
  std::vector<float> values(kLong / 4);
  for (int at = 0; at < kLong / 4; ++at) values[at] = 1.0F / float(1 + (at + rank * 37) % 1009);
  MPI_Allreduce(MPI_IN_PLACE, values.data(), kLong / 4, MPI_FLOAT, MPI_SUM, MPI_COMM_WORLD);
  const std::string_view bits(reinterpret_cast<const char*>(values.data()), kLong);
  if (rank == 0) std::printf("digest %zx\n", std::hash<std::string_view>()(bits));
}

template <int kCopy>
void add_floats(void* from, void* into, int* count, MPI_Datatype* /*type*/) {
  for (int at = 0; at < *count; ++at) {
    static_cast<float*>(into)[at] += static_cast<float*>(from)[at];
  }
  [[maybe_unused]] static volatile int apart = 0;  // So that the copies have different places.
  apart = kCopy;
}

// Each rank writes the bits of sums that depend on their order to a file of its own.
void digests_of_sums() {
  std::ofstream file("digests-" + std::to_string(rank));
  MPI_Op own = MPI_OP_NULL;
  MPI_Op written_twice = MPI_OP_NULL;
  MPI_Op_create(add_floats<0>, 1, &own);
  MPI_Op_create(rank == 2 ? add_floats<1> : add_floats<0>, 1, &written_twice);
  MPI_Comm backwards = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, 0, -rank, &backwards);
  const int count = std::atoi(std::getenv("COUNT"));
  const bool takes_everything = std::getenv("GRIDCAST_EMULATE") != nullptr;
  std::fesetround(FE_UPWARD);  // It holds for the program's own operation alone.
  for (MPI_Comm comm : {MPI_COMM_WORLD, backwards, split(rank % 2)}) {
    for (MPI_Op op : {MPI_SUM, own, written_twice}) {
      std::vector<float> mine(count);
      std::vector<float> total(count);
      for (int at = 0; at < count; ++at) mine[at] = 1.0F / float(1 + (at + rank * 37) % 1009);
      const auto note = [&](const std::vector<float>& sum) {
        const auto* const bits = reinterpret_cast<const char*>(sum.data());
        file << std::hash<std::string_view>()({bits, sum.size() * sizeof(float)}) << '\n';
      };
      MPI_Reduce(mine.data(), total.data(), count, MPI_FLOAT, op, 1, comm);
      note(total);
      if (takes_everything) {
        std::vector counts(size, count / size);
        counts[1] /= 3;
        MPI_Reduce_scatter(mine.data(), total.data(), counts.data(), MPI_FLOAT, op, comm);
        note(total);
      }
      MPI_Allreduce(MPI_IN_PLACE, mine.data(), count, MPI_FLOAT, op, comm);
      note(mine);
    }
  }
}

void wrong_sums_on_a_split_node() {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  std::vector<float> mine(kLong / 4, 1);
  std::vector<float> total(kLong / 4);
  const auto sum = [&](int count, MPI_Op op, float* into) {
    return MPI_Reduce(mine.data(), into, count, MPI_FLOAT, op, 0, world);
  };
  expect_failure(sum(kLong / 4 - (rank == 3 ? 1 : 0), MPI_SUM, total.data()), "differ");
  expect_failure(sum(kLong / 4, rank == 3 ? MPI_MAX : MPI_SUM, total.data()), "differ");
  expect_failure(sum(kLong / 4, MPI_SUM, mine.data()), rank == 0 ? "aliased" : "refused");
  expect(sum(kLong / 4, MPI_SUM, total.data()) == MPI_SUCCESS, "a right sum to work");
  expect(rank != 0 || total == std::vector(kLong / 4, float(size)), "every rank in it");
}

// The root's first sum is long by mistake. Its second must not be given the others' first.
void one_long_sum_on_a_split_node() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  std::vector<float> mine(kLong / 4, 1);
  std::vector<float> total(kLong / 4);
  const auto sum = [&](int count) {
    return MPI_Reduce(mine.data(), total.data(), count, MPI_FLOAT, MPI_SUM, 0, MPI_COMM_WORLD);
  };
  if (rank == 0) expect(sum(kLong / 4) != MPI_SUCCESS, "the long sum to fail");
  const int code = sum(1);
  expect(rank != 0 || code != MPI_SUCCESS, "no stale message");
}

// MPI allows this to hang, but neither host does.
void short_reduce_is_left_early() {
  const int one = 1;
  int total = 0;
  if (rank == 0) MPI_Recv(&total, 1, MPI_INT, 3, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Reduce(&one, &total, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 3) MPI_Send(&one, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
}

int long_sum_of_floats(MPI_Comm comm) {
  std::vector<float> values(kLong / 4, 1);
  const int code = MPI_Allreduce(MPI_IN_PLACE, values.data(), kLong / 4, MPI_FLOAT, MPI_SUM, comm);
  expect(code != MPI_SUCCESS || values == std::vector(kLong / 4, float(size)), "every rank in it");
  return code;
}

void long_sum_meets_a_barrier() {
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Comm_set_errhandler(world, MPI_ERRORS_RETURN);
  expect((rank == 0 ? long_sum_of_floats(world) : MPI_Barrier(world)) != MPI_SUCCESS, "a failure");
}

void long_sum_meets_finalize() {
  if (rank != 0) return;
  say("calling\n");
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (long_sum_of_floats(MPI_COMM_WORLD) != MPI_SUCCESS) say("the call failed\n");
}

void long_sum_meets_a_broadcast() {
  int word = 0;
  if (rank != 0) MPI_Bcast(&word, 1, MPI_INT, 0, MPI_COMM_WORLD);
  long_sum_meets_finalize();
}

void long_sums_meet_one_ranks_finalize() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm comm = split(0);
  if (rank != 2) expect(long_sum_of_floats(comm) != MPI_SUCCESS, "a failure");
}

// More than may be open at once, on a communicator that is then duplicated and freed.
void many_short_reduces() {
  MPI_Comm comm = split(0);
  const auto reduce = [&](int calls) {
    for (int call = 0; call < calls; ++call) {
      int total = 0;
      MPI_Reduce(&call, &total, 1, MPI_INT, MPI_SUM, 0, comm);
      expect(rank != 0 || total == call * size, "this call's sum");
    }
  };
  short_reduce_is_left_early();
  reduce(300);
  if (rank == 1) ::sleep(2);  // So it is asked whether it has finalized.
  long_sum_of_floats(comm);
  reduce(3);
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Request copied = MPI_REQUEST_NULL;
  MPI_Comm_idup(comm, &copy, &copied);
  reduce(10);
  MPI_Wait(&copied, MPI_STATUS_IGNORE);
  MPI_Comm_free(&comm);
  comm = copy;
  reduce(3);
  MPI_Comm_free(&comm);
  short_reduce_is_left_early();
}

// MPICH has room for about 2,000. Open MPI has more than this takes.
void long_sum_with_no_communicator_to_spare() {
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  std::vector<MPI_Comm> held;
  for (MPI_Comm copy{}; held.size() < 3000 && MPI_Comm_dup(MPI_COMM_SELF, &copy) == MPI_SUCCESS;) {
    held.push_back(copy);
  }
  long_sum_of_floats(MPI_COMM_WORLD);
  for (MPI_Comm& copy : held) MPI_Comm_free(&copy);
}

void threads_sum_floats() {
  std::vector<std::pair<MPI_Comm, float>> jobs = {{split(0), 1}, {split(0), 2}, {split(0), 3}};
  std::vector<std::jthread> workers;
  workers.reserve(jobs.size());
  for (const auto& job : jobs) {
    workers.emplace_back([job] {
      for (int count = 1; count < 5000; count += 500) {
        std::vector values(count, job.second);
        MPI_Allreduce(MPI_IN_PLACE, values.data(), count, MPI_FLOAT, MPI_SUM, job.first);
        expect(values == std::vector(count, job.second * float(size)), "this thread's sum");
      }
    });
  }
}

void long_sum_and_late_poller() {
  long_sum_of_floats(MPI_COMM_WORLD);
  late_poller_in_finalize();
}

// The root skips a short sum. No later one may be given the others' first.
void skipped_sum_on_a_split_node() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  std::vector<float> mine(kLong / 4, 1);
  std::vector<float> total(kLong / 4);
  const auto sum = [&](int count) {
    return MPI_Reduce(mine.data(), total.data(), count, MPI_FLOAT, MPI_SUM, 0, MPI_COMM_WORLD);
  };
  if (rank != 0) sum(1);
  expect(sum(kLong / 4) != MPI_SUCCESS, "the long sum to fail");
  expect(sum(1) != MPI_SUCCESS, "no stale message");
}

// Open MPI compares offsets as unsigned.
void long_maximum_of_offsets() {
  std::vector<MPI_Offset> values(kLong / 8, rank - 1);
  MPI_Allreduce(MPI_IN_PLACE, values.data(), kLong / 8, MPI_OFFSET, MPI_MAX, MPI_COMM_WORLD);
  expect(values.front() == size - 2, "the greatest offset");
}

void first_sum_on_a_copy_meets_finalize() {
  MPI_Comm copy = split(0);
  if (rank != 3) say_if_a_sum_fails(copy, kLong / 4);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] int PMPI_Comm_rank(MPI_Comm comm, int* result) {
  static auto* const next = reinterpret_cast<decltype(&PMPI_Comm_rank)>(dlsym(RTLD_NEXT, __func__));
  if (comm != MPI_COMM_NULL && comm == shared_parent && ++setups == 1) sleep(1);
  return next(comm, result);
}

[[gnu::visibility("default")]] void* operator new(std::size_t bytes) {
  const bool fails = ++allocations >= first_to_fail && allocations <= last_to_fail;
  if (void* memory = fails ? nullptr : std::malloc(bytes)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t) noexcept { std::free(memory); }

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenes = {
      {"pending_send", pending_send},
      {"mismatch", mismatch},
      {"handled_mismatch", handled_mismatch},
      {"refusals", refusals},
      {"one_to_the_host", one_rank_goes_to_the_host},
      {"arithmetic", different_arithmetic},
      {"barrier_meets_finalize", a_barrier_meets_finalize},
      {"exit_handler", sums_in_an_exit_handler},
      {"room", room_that_differs_from_the_block},
      {"absolute_addresses", long_array_of_structs_at_an_absolute_address},
      {"spellings", one_signature_in_many_spellings},
      {"left_to_the_host", left_to_the_host},
      {"threads", threads},
      {"operation_waits_for_a_lock", operation_waits_for_a_lock},
      {"new_parent", two_threads_meet_a_new_parent},
      {"nested_dup", duplicate_in_a_copy_callback},
      {"sums", sums},
      {"pause", pause_rank_1<2>},
      {"long_pause", pause_rank_1<9>},
      {"early_pause", pause_before_nodes_run},
      {"sum_meets_finalize", the_first_long_sum_meets_finalize},
      {"late_pause", pause_once_nodes_run},
      {"short_then_long", short_sums_and_then_a_long_one},
      {"first_call_on_a_few", first_call_on_a_few_ranks},
      {"own_operation", own_operation},
      {"unused_communicators", unused_communicators},
      {"groups_that_begin_alike", groups_that_begin_alike},
      {"placed", placed},
      {"choices", choices},
      {"long_allgathers", long_allgathers},
      {"very_long_sum", very_long_sum},
      {"calls_for_fast_links", calls_for_fast_links},
      {"across_the_threshold", across_the_threshold},
      {"long_mismatch", long_mismatch},
      {"aliases", aliases},
      {"fork", forked_child},
      {"death", death<3>},
      {"two_deaths", death<2>},
      {"early_death_of_2", death_before_the_nodes_run<2>},
      {"early_death_of_3", death_before_the_nodes_run<3>},
      {"death_as_the_nodes_start", death_as_the_nodes_start},
      {"pause_after_a_death", pause_after_a_death},
      {"own_operations_that_differ", own_operations_that_differ},
      {"operations_that_seldom_differ", operations_that_seldom_differ},
      {"operations_made_at_run_time", operations_made_at_run_time},
      {"own_operation_on_columns", own_operation_on_columns},
      {"sum_in_a_delete_callback", sum_in_a_delete_callback},
      {"delete_callbacks_with_keys_that_differ", delete_callbacks_with_keys_that_differ},
      {"window_in_a_copy_callback", window_in_a_copy_callback},
      {"one_rank_duplicates_in_a_delete_callback", one_rank_duplicates_in_a_delete_callback},
      {"error_handler_jumps_out_of_a_free", error_handler_jumps_out_of_a_free},
      {"nested_duplicates_in_a_delete_callback", nested_duplicates_in_a_delete_callback},
      {"thread_sums_after_a_jump", thread_sums_after_a_jump},
      {"failing_delete_callback", failing_delete_callback},
      {"all_hold_a_session", [] { session_outlives_finalize(true); }},
      {"one_holds_a_session", [] { session_outlives_finalize(rank == 3); }},
      {"calls_from_finalize", calls_from_finalize},
      {"failing_callback_in_finalize", failing_callback_in_finalize},
      {"late_poller", late_poller},
      {"late_poller_in_finalize", late_poller_in_finalize},
      {"late_first_call_on_a_few_ranks", late_first_call_on_a_few_ranks},
      {"throwing_handler", throwing_handler},
      {"short_of_memory", short_of_memory},
      {"worker_at_exit", worker_at_exit},
      {"no_thread_to_spare", first_sum_on_a_copy_with_no_thread_to_spare},
      {"refused_link", first_sum_beside_a_refused_link<2>},
      {"paused_behind_a_firewall", first_sum_beside_a_refused_link<1>},
      {"woken_and_paused_behind_a_firewall", first_sum_with_two_pauses_and_a_firewall},
      {"asleep_behind_a_firewall", first_sum_beside_a_sleeper_that_refuses_calls},
      {"digest", digest_of_a_long_sum},
      {"digests", digests_of_sums},
      {"wrong_sums_on_a_split_node", wrong_sums_on_a_split_node},
      {"one_long_sum_on_a_split_node", one_long_sum_on_a_split_node},
      {"short_reduce_is_left_early", short_reduce_is_left_early},
      {"skipped_sum_on_a_split_node", skipped_sum_on_a_split_node},
      {"long_sum_meets_a_barrier", long_sum_meets_a_barrier},
      {"long_sum_meets_a_broadcast", long_sum_meets_a_broadcast},
      {"long_sums_meet_one_ranks_finalize", long_sums_meet_one_ranks_finalize},
      {"many_short_reduces", many_short_reduces},
      {"long_sum_meets_finalize", long_sum_meets_finalize},
      {"no_communicator_to_spare", long_sum_with_no_communicator_to_spare},
      {"long_sum_and_late_poller", long_sum_and_late_poller},
      {"threads_sum_floats", threads_sum_floats},
      {"offsets", long_maximum_of_offsets},
      {"one_long_broadcast", one_long_broadcast_on_a_copy},
      {"halves", halves_that_choose_differently},
      {"one_long_sum", one_long_sum},
      {"first_sum_on_a_copy_meets_finalize", first_sum_on_a_copy_meets_finalize},
  };
  const auto scene = scenes.at(argv[1]);
  int provided = 0;
  const bool has_threads = scene == threads || scene == threads_sum_floats ||
                           scene == worker_at_exit || scene == operation_waits_for_a_lock ||
                           scene == two_threads_meet_a_new_parent ||
                           scene == thread_sums_after_a_jump;
  MPI_Init_thread(&argc, &argv, has_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  scene();
  MPI_Finalize();
}

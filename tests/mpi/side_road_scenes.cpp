// Plain MPI programs for side_roads_test.py. They lead into code that a host runs only over
// libfabric, and each checks its own values: side_road_scenes NAME
#include <malloc.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <map>
#include <numeric>
#include <span>
#include <string>
#include <thread>

#include "scene_tools.hpp"

namespace {

using namespace std::chrono_literals;

MPI_Datatype committed(MPI_Datatype type) {
  MPI_Type_commit(&type);
  return type;
}

// `count` ints, from `first` on.
MPI_Datatype every(int stride, int count, int first = 0) {
  Ints places(count);
  for (int at = 0; at < count; ++at) places[at] = first + at * stride;
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_create_indexed_block(count, 1, places.data(), MPI_INT, &type);
  return committed(type);
}

Ints picked(const Ints& all, int stride, int count, int first = 0) {
  Ints some(count);
  for (int at = 0; at < count; ++at) some[at] = all[first + at * stride];
  return some;
}

Ints receive_whatever_comes(int from, int tag, MPI_Comm comm = MPI_COMM_WORLD) {
  MPI_Status status;
  int count = 0;
  MPI_Probe(from, tag, comm, &status);
  MPI_Get_count(&status, MPI_INT, &count);
  Ints values(count);
  MPI_Recv(values.data(), count, MPI_INT, from, tag, comm, MPI_STATUS_IGNORE);
  return values;
}

// The receiver takes each step at once, or all of them at the end.
void restart_buffered_sends(int count, int stride, bool is_late) {
  constexpr int kSteps = 4;
  constexpr int kFirst = 3;
  std::vector<char> attached(16 << 20);
  MPI_Buffer_attach(attached.data(), static_cast<int>(attached.size()));
  const int room = 8 * (kFirst + count * stride);
  Ints field(room);
  MPI_Datatype type = every(stride, count, kFirst);
  std::array<MPI_Request, 2> sends{};
  MPI_Bsend_init(field.data(), 1, type, next, 0, MPI_COMM_WORLD, sends.data());
  MPI_Bsend_init(field.data(), count, MPI_INT, next, 1, MPI_COMM_WORLD, &sends[1]);
  MPI_Type_free(&type);
  const auto receive = [&](int step) {
    const Ints theirs = values_of(previous, room, step);
    check(receive_whatever_comes(previous, 0) == picked(theirs, stride, count, kFirst));
    check(receive_whatever_comes(previous, 1) == picked(theirs, 1, count));
  };
  for (int step = 0; step < kSteps; ++step) {
    std::ranges::copy(values_of(rank, room, step), field.begin());
    std::array copies = sends;
    if (step % 2 == 0) MPI_Startall(2, copies.data());
    for (MPI_Request& send : std::span(copies).first(step % 2 == 0 ? 0 : 2)) MPI_Start(&send);
    for (int left = 2, which = 0; left > 0; --left) {
      MPI_Waitany(2, copies.data(), &which, MPI_STATUS_IGNORE);
      check(which != MPI_UNDEFINED);
    }
    sends = copies;
    if (!is_late) receive(step);
    if (!is_late) MPI_Barrier(MPI_COMM_WORLD);
  }
  for (MPI_Request& send : sends) MPI_Request_free(&send);
  for (int step = 0; is_late && step < kSteps; ++step) receive(step);
  void* detached = nullptr;
  int bytes = 0;
  MPI_Buffer_detach(static_cast<void*>(&detached), &bytes);
}

void buffered_sends(bool is_late) {
  for (const int count : {4, 50'000}) {
    for (const int stride : {1, 2}) restart_buffered_sends(count, stride, is_late);
  }
}

void threads_restart_sends() {
  const auto trade = [](int tag) {
    constexpr int kBursts = 300;
    constexpr int kBurst = 20;
    Ints mine(256);
    MPI_Request send = MPI_REQUEST_NULL;
    MPI_Send_init(mine.data(), 4, MPI_INT, next, tag, MPI_COMM_WORLD, &send);
    for (int first = 0; first < kBursts * kBurst; first += kBurst) {
      for (mine[0] = first; mine[0] < first + kBurst; ++mine[0]) {
        MPI_Start(&send);
        for (int done = 0; done == 0;) MPI_Test(&send, &done, MPI_STATUS_IGNORE);
      }
      for (int step = first; step < first + kBurst; ++step)
        check(receive_whatever_comes(previous, tag) == Ints{step, 0, 0, 0});
    }
    MPI_Request_free(&send);
  };
  std::vector<std::jthread> threads;
  for (const int tag : {0, 1, 2, 3}) threads.emplace_back(trade, tag);
}

// One thread often completes a send just as another polls for it.
void threads_free_sends() {
  const auto trade = [](int tag) {
    constexpr int kBursts = 500;
    constexpr int kBurst = 64;
    for (int first = 0; first < kBursts * kBurst; first += kBurst) {
      for (int step = first; step < first + kBurst; ++step) {
        MPI_Request send = MPI_REQUEST_NULL;
        MPI_Isend(&step, 1, MPI_INT, rank, tag, MPI_COMM_WORLD, &send);
        for (int done = 0; done == 0;) MPI_Test(&send, &done, MPI_STATUS_IGNORE);
      }
      for (int step = first, came = 0; step < first + kBurst; ++step) {
        MPI_Recv(&came, 1, MPI_INT, rank, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        check(came == step);
      }
    }
  };
  std::vector<std::jthread> threads;
  for (const int tag : {0, 1, 2, 3}) threads.emplace_back(trade, tag);
}

// Each rank changes cells of the next one's window, from and into arrays that have gaps too.
void get_accumulate(int count, int stride, int first, MPI_Op op, bool has_request) {
  const int cells = first + count * stride;
  const auto small = [](int owner, int many, int more) {
    Ints values = values_of(owner, many, more);
    for (int& value : values) value %= 1'000'000;
    return values;
  };
  Ints table = small(rank, cells, 0);
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(table.data(), MPI_Aint{cells} * 4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  const Ints addends = small(rank, 2 * count, 1);
  Ints before(3 * static_cast<std::size_t>(count));
  std::array types = {every(2, count), every(3, count), every(stride, count, first)};
  MPI_Win_lock_all(0, window);
  if (has_request) {
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Rget_accumulate(addends.data(), 1, types[0], before.data(), 1, types[1], next, 0, 1,
                        types[2], op, window, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);  // NOLINT(clang-analyzer-optin.mpi.MPI-Checker)
  } else {
    MPI_Get_accumulate(addends.data(), 1, types[0], before.data(), 1, types[1], next, 0, 1,
                       types[2], op, window);
    MPI_Win_flush(next, window);
  }
  check(picked(before, 3, count) == picked(small(next, cells, 0), stride, count, first));
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  Ints expected = small(rank, cells, 0);
  const Ints theirs = picked(small(previous, 2 * count, 1), 2, count);
  for (int at = 0; at < count && op != MPI_NO_OP; ++at) {
    int& cell = expected[first + at * stride];
    cell = (op == MPI_SUM ? cell : 0) + theirs[at];
  }
  check(table == expected);
  for (MPI_Datatype& type : types) MPI_Type_free(&type);
}

void long_get_accumulates() {
  for (MPI_Op op : {MPI_SUM, MPI_REPLACE, MPI_NO_OP}) {
    for (const bool has_request : {false, true}) {
      get_accumulate(5000, 2, 0, op, has_request);
      get_accumulate(3000, 1, 7, op, has_request);
      get_accumulate(10, 3, 1, op, has_request);
    }
  }
}

// Each call adds to its own row of the next rank's table.
void accumulate_into_rows(int columns) {
  constexpr int kRows = 4;
  Ints table(static_cast<std::size_t>(kRows) * columns);
  Ints before(columns);
  const Ints addends = values_of(0, columns);
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(table.data(), MPI_Aint{4} * kRows * columns, 4, MPI_INFO_NULL, MPI_COMM_WORLD,
                 &window);
  std::array<MPI_Datatype, kRows> rows{};
  for (int row = 0; row < kRows; ++row) {
    const std::array whole = {kRows, columns};
    const std::array part = {1, columns};
    const std::array start = {row, 0};
    MPI_Type_create_subarray(2, whole.data(), part.data(), start.data(), MPI_ORDER_C, MPI_INT,
                             &rows[row]);
    MPI_Type_commit(&rows[row]);
  }
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Win_lock_all(0, window);
  MPI_Accumulate(addends.data(), columns, MPI_INT, next, 0, 1, rows[1], MPI_SUM, window);
  MPI_Raccumulate(addends.data(), columns, MPI_INT, next, 0, 1, rows[2], MPI_SUM, window, &request);
  MPI_Get_accumulate(addends.data(), columns, MPI_INT, before.data(), columns, MPI_INT, next, 0, 1,
                     rows[3], MPI_SUM, window);
  MPI_Wait(&request, MPI_STATUS_IGNORE);  // NOLINT(clang-analyzer-optin.mpi.MPI-Checker)
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  for (int row = 0; row < kRows; ++row)
    check(picked(table, 1, columns, row * columns) == (row == 0 ? Ints(columns) : addends));
}

void accumulates_into_rows() {
  for (const int columns : {1, 5, 5000}) accumulate_into_rows(columns);
}

void send_beside_a_nonblocking_sum() {
  MPI_Datatype column = every(2, 300'000);
  for (const int kind : {0, 1, 2}) {
    int sum = 0;
    MPI_Request summing = MPI_REQUEST_NULL;
    MPI_Iallreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD, &summing);
    const Ints block = values_of(0, 600'000);
    if (rank == 0 && kind == 0)
      MPI_Send(block.data(), 300'000, MPI_INT, previous, 0, MPI_COMM_WORLD);
    if (rank == 0 && kind == 1) MPI_Send(block.data(), 1, column, previous, 0, MPI_COMM_WORLD);
    if (rank == 0 && kind == 2) MPI_Ssend(block.data(), 1, MPI_INT, previous, 0, MPI_COMM_WORLD);
    MPI_Wait(&summing, MPI_STATUS_IGNORE);
    check(sum == size * (size - 1) / 2);
    if (next == 0)
      check(receive_whatever_comes(0, 0) ==
            picked(block, kind == 1 ? 2 : 1, kind == 2 ? 1 : 300'000));
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Type_free(&column);
}

// The steps after the first hundred may take 100 bytes each.
void check_that_it_does_not_leak(const auto& step) {
  constexpr int kSteps = 2000;
  for (int count = 0; count < 100; ++count) step();
  const std::size_t before = ::mallinfo2().uordblks;
  for (int count = 0; count < kSteps; ++count) step();
  check(::mallinfo2().uordblks < before + std::size_t{100} * kSteps);
}

void transposes() {
  const Ints mine = values_of(rank, 8 * size);
  Ints theirs(mine.size());
  const Ints ones(size, 1);
  const Ints zeros(size);
  std::vector<MPI_Datatype> rows(size);
  for (int peer = 0; peer < size; ++peer) rows[peer] = every(1, 8, 8 * peer);
  check_that_it_does_not_leak([&] {
    MPI_Alltoallw(mine.data(), ones.data(), zeros.data(), rows.data(), theirs.data(), ones.data(),
                  zeros.data(), rows.data(), MPI_COMM_WORLD);
  });
  check(picked(theirs, 1, 8, 8 * next) == picked(values_of(next, 8 * size), 1, 8, 8 * rank));
}

// Each sender has used up all that may be buffered, by the time that the others come.
void meet_behind_open_sends() {
  constexpr int kSends = 300;
  constexpr int kCount = 16 << 10;
  const Ints block = values_of(0, kCount);
  std::vector<MPI_Request> sends(rank == 0 ? kSends : 0);
  for (MPI_Request& send : sends)
    MPI_Isend(block.data(), kCount, MPI_INT, previous, 0, MPI_COMM_WORLD, &send);
  int word = 0;
  if (rank == 0) MPI_Recv(&word, 1, MPI_INT, next, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (previous == 0) std::this_thread::sleep_for(1s);
  if (previous == 0) MPI_Ssend(&word, 1, MPI_INT, 0, 1, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int left = next == 0 ? kSends : 0; left > 0; --left)
    check(receive_whatever_comes(0, 0) == block);
  MPI_Waitall(static_cast<int>(sends.size()), sends.data(), MPI_STATUSES_IGNORE);
}

void check_sum(MPI_Comm comm, int count) {
  int members = 0;
  int place = 0;
  MPI_Comm_size(comm, &members);
  MPI_Comm_rank(comm, &place);
  Ints expected(count);
  for (int member = 0; member < members; ++member)
    std::ranges::transform(expected, values_of(member, count), expected.begin(), std::bit_xor());
  Ints values = values_of(place, count);
  MPI_Allreduce(MPI_IN_PLACE, values.data(), count, MPI_INT, MPI_BXOR, comm);
  check(values == expected);
}

void sums_beside_idup() {
  for (int round = 0; round < 20; ++round) {
    MPI_Comm parent = MPI_COMM_NULL;
    MPI_Comm child = MPI_COMM_NULL;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Comm_dup(MPI_COMM_WORLD, &parent);
    MPI_Comm_idup(parent, &child, &request);
    check_sum(parent, 1);
    MPI_Wait(&request, MPI_STATUS_IGNORE);  // NOLINT(clang-analyzer-optin.mpi.MPI-Checker)
    check_sum(child, 1);
    MPI_Comm_free(&child);
    MPI_Comm_free(&parent);
  }
}

// On the first so many ranks, backwards, so that nodes and their shares come in all numbers.
void sums_on_uneven_nodes() {
  for (int members = 1; members <= size; ++members) {
    MPI_Comm some = MPI_COMM_NULL;
    MPI_Comm_split(MPI_COMM_WORLD, rank < members ? 0 : MPI_UNDEFINED, -rank, &some);
    if (some == MPI_COMM_NULL) continue;
    for (const int count : {1, 7, 4096, 20'001}) check_sum(some, count);
    struct {
      double value;
      int owner;
    } mine{-std::abs(rank - members / 2) * 1.0, rank}, best{};
    MPI_Allreduce(&mine, &best, 1, MPI_DOUBLE_INT, MPI_MAXLOC, some);
    check(best.value == 0 && best.owner == members / 2);
    MPI_Comm_free(&some);
  }
}

void threads_sum_on_their_own_communicators() {
  std::vector<std::jthread> threads;
  for (const int count : {1, 2, 3, 5000}) {
    MPI_Comm own = MPI_COMM_NULL;
    MPI_Comm_dup(MPI_COMM_WORLD, &own);
    threads.emplace_back([=] {
      for (int round = 0; round < 30; ++round) check_sum(own, count);
    });
  }
}

// Open MPI reorders ranks that have a core each.
void reordered_graph() {
  cpu_set_t cores;
  ::sched_getaffinity(0, sizeof cores, &cores);
  int core = 0;
  for (int skipped = rank % CPU_COUNT(&cores); !CPU_ISSET(core, &cores) || skipped-- > 0;) ++core;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  ::sched_setaffinity(0, sizeof cores, &cores);
  const int one = 1;
  MPI_Comm ring = MPI_COMM_NULL;
  MPI_Dist_graph_create(MPI_COMM_WORLD, 1, &rank, &one, &next, &one, MPI_INFO_NULL, 1, &ring);
  check_sum(ring, 1);
}

// The host gives the same request to the next receive, whose cancel must still succeed.
void cancelled_matched_receive() {
  const auto cancel = [](MPI_Request& request) {
    MPI_Status status;
    int is_cancelled = 0;
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &is_cancelled);
    return is_cancelled != 0;
  };
  int value = 0;
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Send(&rank, 1, MPI_INT, next, 0, MPI_COMM_WORLD);
  MPI_Mprobe(previous, 0, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Imrecv(&value, 1, MPI_INT, &message, &request);
  check(!cancel(request) && value == previous);
  MPI_Irecv(&value, 1, MPI_INT, previous, 1, MPI_COMM_WORLD, &request);
  check(cancel(request));  // NOLINT(clang-analyzer-optin.mpi.MPI-Checker)
}

void truncated_synchronous_sends() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  for (const int count : {8, 100'000}) {
    Ints values(count);
    if (rank == 0)
      check(MPI_Ssend(values.data(), count, MPI_INT, 1, 0, MPI_COMM_WORLD) == MPI_SUCCESS);
    if (rank != 1) continue;
    check(MPI_Recv(values.data(), 4, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD,
                   MPI_STATUS_IGNORE) != MPI_SUCCESS);
  }
}

void spawn() {
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm others = MPI_COMM_WORLD;
  check(MPI_Comm_spawn("true", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &others,
                       MPI_ERRCODES_IGNORE) != MPI_SUCCESS);
  check(others == MPI_COMM_NULL);
  check(MPI_Comm_connect("nowhere", MPI_INFO_NULL, 0, MPI_COMM_WORLD, &others) != MPI_SUCCESS);
  check_sum(MPI_COMM_WORLD, 1);
}

// Two long transfers are on their way at once, in each direction.
void long_halos() {
  constexpr int kCount = 30'000;
  for (const int stride : {1, 2}) {
    const Ints edge = values_of(rank, stride * kCount);
    Ints halos(std::size_t{2} * kCount);
    Ints fetched(halos.size());
    MPI_Datatype type = every(stride, kCount);
    MPI_Win window = MPI_WIN_NULL;
    MPI_Win_create(halos.data(), MPI_Aint{8} * kCount, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_fence(0, window);
    MPI_Put(edge.data(), 1, type, next, 0, kCount, MPI_INT, window);
    MPI_Accumulate(edge.data(), 1, type, previous, kCount, kCount, MPI_INT, MPI_SUM, window);
    MPI_Win_fence(0, window);
    MPI_Get(fetched.data(), kCount, MPI_INT, next, 0, kCount, MPI_INT, window);
    MPI_Get(&fetched[kCount], kCount, MPI_INT, previous, kCount, kCount, MPI_INT, window);
    MPI_Win_fence(0, window);
    for (const int first : {0, kCount})
      check(picked(fetched, 1, kCount, first) == picked(edge, stride, kCount));
    MPI_Win_free(&window);
    MPI_Type_free(&type);
  }
}

// Each answer leaves while the next calls come.
void swaps() {
  constexpr int kRounds = 50;
  int counter = 0;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(&counter, 4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  for (int made = 0, expected = 0, found = 0; made < kRounds; expected = found) {
    const int more = expected + 1;
    MPI_Win_lock(MPI_LOCK_SHARED, 0, MPI_MODE_NOCHECK, window);
    MPI_Compare_and_swap(&more, &expected, &found, MPI_INT, 0, 0, window);
    MPI_Win_unlock(0, window);
    made += found == expected ? 1 : 0;
  }
  MPI_Win_free(&window);
  check(counter == (rank == 0 ? size * kRounds : 0));
}

// Rank 0 cancels receives from any rank, mostly too late, while the others use its window.
void late_cancels_of_receives_from_any_rank() {
  constexpr int kRounds = 300;
  int counter = 0;
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(&counter, 4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_lock_all(0, window);
  for (int round = 0; rank != 0 && round < kRounds; ++round) {
    const int one = 1;
    int old = 0;
    MPI_Fetch_and_op(&one, &old, MPI_INT, 0, 0, MPI_SUM, window);
    MPI_Send(&round, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    MPI_Win_flush(0, window);
  }
  Ints received(size);
  for (int left = rank == 0 ? (size - 1) * kRounds : 0; left > 0;) {
    int round = -1;
    int is_cancelled = 0;
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Status status;
    MPI_Irecv(&round, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &request);
    std::this_thread::sleep_for(100us);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    MPI_Test_cancelled(&status, &is_cancelled);
    if (is_cancelled != 0) continue;
    check(round == received.at(status.MPI_SOURCE)++);
    --left;
  }
  MPI_Win_unlock_all(window);
  MPI_Win_free(&window);
  check(counter == (rank == 0 ? (size - 1) * kRounds : 0));
}

void matched_receive_of_a_padded_type() {
  MPI_Comm copy = MPI_COMM_NULL;
  MPI_Comm_dup(MPI_COMM_WORLD, &copy);
  MPI_Datatype padded = MPI_DATATYPE_NULL;
  MPI_Type_create_resized(MPI_INT, 0, 8, &padded);
  MPI_Message message = MPI_MESSAGE_NULL;
  Ints room(2);
  MPI_Send(&rank, 1, MPI_INT, next, 0, copy);
  MPI_Mprobe(MPI_ANY_SOURCE, 0, copy, &message, MPI_STATUS_IGNORE);
  MPI_Mrecv(room.data(), 1, committed(padded), &message, MPI_STATUS_IGNORE);
  check(room[0] == previous);
}

// As a model that saves on SIGTERM.
void go_on_after(void (*fail)()) {
  std::signal(SIGTERM, SIG_IGN);
  if (rank == 0) {
    fail();
    say("has run on.");
  }
  MPI_Barrier(MPI_COMM_WORLD);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenes = {
      {"buffered_sends", [] { buffered_sends(false); }},
      {"buffered_sends_to_a_late_receiver", [] { buffered_sends(true); }},
      {"threads_restart_sends", threads_restart_sends},
      {"long_get_accumulates", long_get_accumulates},
      {"send_beside_a_nonblocking_sum", send_beside_a_nonblocking_sum},
      {"transposes", transposes},
      {"meet_behind_open_sends", meet_behind_open_sends},
      {"sums_beside_idup", sums_beside_idup},
      {"sums_on_uneven_nodes", sums_on_uneven_nodes},
      {"threads_sum_on_their_own_communicators", threads_sum_on_their_own_communicators},
      {"reordered_graph", reordered_graph},
      {"cancelled_matched_receive", cancelled_matched_receive},
      {"truncated_synchronous_sends", truncated_synchronous_sends},
      {"abort", [] { go_on_after([] { MPI_Abort(MPI_COMM_WORLD, 7); }); }},
      {"fatal_error",
       [] { go_on_after([] { MPI_Comm_call_errhandler(MPI_COMM_WORLD, MPI_ERR_OTHER); }); }},
      {"swaps", swaps},
      {"threads_free_sends", threads_free_sends},
      {"accumulates_into_rows", accumulates_into_rows},
      {"long_halos", long_halos},
      {"late_cancels_of_receives_from_any_rank", late_cancels_of_receives_from_any_rank},
      {"matched_receive_of_a_padded_type", matched_receive_of_a_padded_type},
      {"spawn", spawn}};
  const std::string name = argv[1];
  int level = name.starts_with("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  MPI_Init_thread(&argc, &argv, level, &level);
  find_neighbours();
  scenes.at(name)();
  MPI_Finalize();
  say("finalized.");
}

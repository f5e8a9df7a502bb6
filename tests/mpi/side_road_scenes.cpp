// Plain MPI programs for side_roads_test.py. They lead into code that a host runs only over
// libfabric, and each checks its own values: side_road_scenes NAME
#include <malloc.h>

#include <algorithm>
#include <array>
#include <chrono>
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

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenes = {
      {"buffered_sends", [] { buffered_sends(false); }},
      {"buffered_sends_to_a_late_receiver", [] { buffered_sends(true); }},
      {"threads_restart_sends", threads_restart_sends},
      {"long_get_accumulates", long_get_accumulates},
      {"send_beside_a_nonblocking_sum", send_beside_a_nonblocking_sum},
      {"transposes", transposes}};
  const std::string name = argv[1];
  int level = name.starts_with("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  MPI_Init_thread(&argc, &argv, level, &level);
  find_neighbours();
  scenes.at(name)();
  MPI_Finalize();
  say("finalized.");
}

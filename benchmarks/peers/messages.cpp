// Times messages between two ranks, on Gridcast or with -DWITH_MPI on any MPI. See ../messages.
//
//   messages FIRST SECOND BYTES...
//
// For each size it prints the microseconds of one way of a ping-pong, of one whose receives are
// tested in a loop, and of a swap by requests. Every message has new words at its ends and its
// middle, which are checked.
#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <string>
#include <vector>

#ifdef WITH_MPI
#include <mpi.h>
#else
#include <gridcast/gridcast.hpp>
#endif

namespace {

using Words = std::span<std::uint64_t>;

void require(bool holds) {
  if (!holds) std::abort();
}

#ifdef WITH_MPI
struct Library {
  Library() { MPI_Init(nullptr, nullptr); }
  ~Library() { MPI_Finalize(); }
  int rank() const {
    int own = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &own);
    return own;
  }
  void barrier() { MPI_Barrier(MPI_COMM_WORLD); }
  void send(Words data, int to) {
    MPI_Send(data.data(), data.size(), MPI_UINT64_T, to, 0, MPI_COMM_WORLD);
  }
  void receive(Words room, int from) {
    MPI_Recv(room.data(), room.size(), MPI_UINT64_T, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  void poll(Words room, int from) {
    MPI_Request coming;
    MPI_Irecv(room.data(), room.size(), MPI_UINT64_T, from, 0, MPI_COMM_WORLD, &coming);
    for (int is_done = 0; !is_done;) MPI_Test(&coming, &is_done, MPI_STATUS_IGNORE);
  }
  void swap(Words data, Words room, int peer) {
    MPI_Request both[2];
    MPI_Irecv(room.data(), room.size(), MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, &both[0]);
    MPI_Isend(data.data(), data.size(), MPI_UINT64_T, peer, 0, MPI_COMM_WORLD, &both[1]);
    MPI_Waitall(2, both, MPI_STATUSES_IGNORE);
  }
};
#else
struct Library {
  Library() { world.set_zero_copy(std::getenv("ZERO_COPY") != nullptr); }
  int rank() const { return world.rank(); }
  void barrier() { require(bool(world.barrier())); }
  void send(Words data, int to) { require(bool(world.send(data, to))); }
  void receive(Words room, int from) { require(bool(world.receive(room, from))); }
  void poll(Words room, int from) {
    gridcast::Request coming = world.start_receive(room, from);
    while (!coming.test()) {
    }
    require(bool(coming.wait()));
  }
  void swap(Words data, Words room, int peer) {
    gridcast::Request coming = world.start_receive(room, peer);
    gridcast::Request going = world.start_send(data, peer);
    require(coming.wait() && going.wait());
  }

  gridcast::Communicator world = gridcast::join();
};
#endif

void mark(Words words, std::uint64_t round) {
  words.front() = words[words.size() / 2] = words.back() = round;
}

void check(Words words, std::uint64_t round) {
  require(words.front() == round && words[words.size() / 2] == round && words.back() == round);
}

// The median over stretches of rounds.
double microseconds_of(std::size_t bytes, const auto& play) {
  using Clock = std::chrono::steady_clock;
  const std::uint64_t rounds = std::clamp<std::uint64_t>(30'000'000 / bytes, 3, 1000);
  std::vector<double> times(15);
  std::uint64_t round = 0;
  for (double& time : times) {
    const Clock::time_point start = Clock::now();
    for (std::uint64_t count = 0; count < rounds; ++count) play(++round);
    const std::chrono::duration<double, std::micro> taken = Clock::now() - start;
    time = taken.count() / static_cast<double>(rounds);
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

void time_size(Library& library, bool is_first, int peer, std::size_t bytes) {
  std::vector<std::uint64_t> data(bytes / sizeof(std::uint64_t), 1);
  std::vector<std::uint64_t> room(data.size());
  const auto one_way = [&](auto take) {
    const auto there_and_back = [&](std::uint64_t round) {
      mark(data, round);
      if (is_first) library.send(data, peer);
      (library.*take)(room, peer);
      if (!is_first) library.send(data, peer);
      check(room, round);
    };
    return microseconds_of(bytes, there_and_back) / 2;
  };
  const double blocking = one_way(&Library::receive);
  const double polled = one_way(&Library::poll);
  const double swapped = microseconds_of(bytes, [&](std::uint64_t round) {
    mark(data, round);
    library.swap(data, room, peer);
    check(room, round);
  });
  if (!is_first) return;
  std::printf("%zu B: %.3f blocking, %.3f polled, %.3f swapped\n", bytes, blocking, polled,
              swapped);
}

}  // namespace

int main(int argc, char** argv) {
  Library library;
  const int first = std::stoi(argv[1]);
  const int second = std::stoi(argv[2]);
  const int rank = library.rank();
  for (int at = 3; at < argc && (rank == first || rank == second); ++at)
    time_size(library, rank == first, first + second - rank, std::stoul(argv[at]));
  library.barrier();
}

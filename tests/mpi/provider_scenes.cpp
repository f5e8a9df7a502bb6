// Plain MPI programs for provider_test.py, each of which checks its own values: provider_scenes
// NAME
#include <dlfcn.h>
#include <mpi.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <numeric>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "scene_tools.hpp"

namespace {

// With STRAIGHT_TO_HOST=NAME, that function is looked up in the host's own library, as ctypes
// would.
template <class Function>
Function* entry(Function* usual, const char* name) {
  const char* const straight = std::getenv("STRAIGHT_TO_HOST");
  if (straight == nullptr || std::string(straight) != name) return usual;
  Dl_info host{};
  dladdr(dlsym(RTLD_DEFAULT, "MPI_Get_version"), &host);
  return reinterpret_cast<Function*>(dlsym(dlopen(host.dli_fname, RTLD_LAZY), name));
}

MPI_Datatype committed(MPI_Datatype type) {
  MPI_Type_commit(&type);
  return type;
}

void trade(int count, int distance, int round) {
  const int from = (rank + size - distance) % size;
  const Ints mine = values_of(rank, count, round);
  Ints got(count);
  MPI_Sendrecv(mine.data(), count, MPI_INT, (rank + distance) % size, 1, got.data(), count, MPI_INT,
               from, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  check(got == values_of(from, count, round));
}

void lengths() {
  for (const int count : {0, 1, 60, 8000, 9000, 20'000, 1'000'000}) {
    for (int distance = 0; distance < size; ++distance) trade(count, distance, 0);
  }
}

void wildcards() {
  for (int tag = 0; rank != 0 && tag < 50; ++tag) {
    const Ints mine = values_of(rank, tag * tag * 10);
    MPI_Send(mine.data(), tag * tag * 10, MPI_INT, 0, tag, MPI_COMM_WORLD);
  }
  Ints next_tags(size);
  for (int left = rank == 0 ? 50 * (size - 1) : 0; left > 0; --left) {
    MPI_Status status;
    int count = 0;
    MPI_Probe(MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    MPI_Get_count(&status, MPI_INT, &count);
    Ints got(count);
    MPI_Recv(got.data(), count, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &status);
    check(status.MPI_TAG == next_tags[status.MPI_SOURCE]++);
    check(got == values_of(status.MPI_SOURCE, status.MPI_TAG * status.MPI_TAG * 10));
  }
}

void cancelled_and_truncated() {
  std::array<int, 2> two{};
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  int flag = 0;
  MPI_Irecv(two.data(), 1, MPI_INT, previous, 9, MPI_COMM_WORLD, &request);
  MPI_Cancel(&request);
  MPI_Wait(&request, &status);
  MPI_Test_cancelled(&status, &flag);
  check(flag != 0);

  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const std::array<int, 2> long_one{7, 7};
  MPI_Isend(long_one.data(), 2, MPI_INT, next, 8, MPI_COMM_WORLD, &request);
  MPI_Error_class(MPI_Recv(two.data(), 1, MPI_INT, previous, 8, MPI_COMM_WORLD, &status), &flag);
  MPI_Wait(&request, &status);
  check(flag == MPI_ERR_TRUNCATE && two[1] == 0);
}

// A receive that is said to be cancelled has taken no message, even if others have just ended.
void cancels_a_receive_that_has_matched() {
  for (const int count : {1, 20'000, 1'000'000}) {
    const Ints mine = values_of(rank, count);
    Ints got(count);
    Ints others(40);
    std::vector<MPI_Request> requests(2 * others.size() + 1);
    auto free = requests.begin();
    for (std::size_t at = 0; at < others.size(); ++at)
      MPI_Isend(&rank, 1, MPI_INT, next, 1, MPI_COMM_WORLD, &*free++);
    MPI_Isend(mine.data(), count, MPI_INT, next, 2, MPI_COMM_WORLD, &*free++);
    MPI_Status status;
    MPI_Probe(previous, 2, MPI_COMM_WORLD, &status);
    for (int& other : others) MPI_Irecv(&other, 1, MPI_INT, previous, 1, MPI_COMM_WORLD, &*free++);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Irecv(got.data(), count, MPI_INT, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &request);
    MPI_Cancel(&request);
    MPI_Wait(&request, &status);
    int is_cancelled = 0;
    MPI_Test_cancelled(&status, &is_cancelled);
    check(is_cancelled == 0 && got == values_of(previous, count));
    MPI_Waitall(static_cast<int>(requests.size()), requests.data(), MPI_STATUSES_IGNORE);
  }
}

// Benchmarks and careless models do this, and the hosts let them.
void overlapping_receives() {
  int room = -1;
  std::array<MPI_Request, 2> both{};
  for (MPI_Request& request : both)
    MPI_Irecv(&room, 1, MPI_INT, previous, 0, MPI_COMM_WORLD, &request);
  for (int count = 0; count < 2; ++count) MPI_Send(&rank, 1, MPI_INT, next, 0, MPI_COMM_WORLD);
  MPI_Waitall(2, both.data(), MPI_STATUSES_IGNORE);
  check(room == previous);
}

void communicators() {
  MPI_Comm half = MPI_COMM_NULL;
  MPI_Comm between = MPI_COMM_NULL;
  MPI_Comm merged = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank % 2, 0, &half);
  MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - rank % 2, 5, &between);
  MPI_Intercomm_merge(between, rank % 2, &merged);
  std::array<int, 2> totals{};
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iallreduce(&rank, totals.data(), 1, MPI_INT, MPI_SUM, merged, &request);
  MPI_Allreduce(&rank, &totals[1], 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  check(totals[0] == size * (size - 1) / 2 && totals[1] == totals[0]);
}

void collectives_on(MPI_Comm comm, int count) {
  int own = 0;
  int ranks = 0;
  MPI_Comm_rank(comm, &own);
  MPI_Comm_size(comm, &ranks);
  const auto length = static_cast<std::size_t>(count);
  Ints mine(length, own + 1);
  Ints total(length);
  MPI_Allreduce(mine.data(), total.data(), count, MPI_INT, MPI_SUM, comm);
  MPI_Allreduce(MPI_IN_PLACE, mine.data(), count, MPI_INT, MPI_MAX, comm);
  check(total == Ints(length, ranks * (ranks + 1) / 2) && mine == Ints(length, ranks));
  MPI_Barrier(comm);

  Ints blocks;
  Ints expected;
  for (int other = 0; other < ranks; ++other) {
    std::ranges::copy(values_of(own, count, other), std::back_inserter(blocks));
    std::ranges::copy(values_of(other, count, own), std::back_inserter(expected));
  }
  Ints got(blocks.size());
  MPI_Alltoall(blocks.data(), count, MPI_INT, got.data(), count, MPI_INT, comm);
  MPI_Alltoall(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, blocks.data(), count, MPI_INT, comm);
  check(got == expected && blocks == expected);
}

// The parts have their ranks in reverse, and one has unequal shares of its nodes.
void collectives() {
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Comm_split(MPI_COMM_WORLD, rank < 3 ? 0 : 1, -rank, &part);
  for (const int count : {3, 100'000}) {
    collectives_on(MPI_COMM_WORLD, count);
    collectives_on(part, count);
  }
  MPI_Comm_free(&part);
}

void lengths_disagree() {
  Ints data(100'000);
  MPI_Bcast(data.data(), rank == 0 ? 100'000 : 1, MPI_INT, 0, MPI_COMM_WORLD);
}

void one_sided() {
  constexpr int kCount = 100'000;
  Ints cells(kCount);
  const Ints mine = values_of(rank, kCount);
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create(cells.data(), kCount * sizeof(int), sizeof(int), MPI_INFO_NULL, MPI_COMM_WORLD,
                 &window);
  MPI_Win_fence(0, window);
  MPI_Put(mine.data(), kCount, MPI_INT, next, 0, kCount, MPI_INT, window);
  MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
  check(cells == values_of(previous, kCount));
  cells[0] = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  int before = 0;
  MPI_Win_lock(MPI_LOCK_EXCLUSIVE, 0, 0, window);
  MPI_Fetch_and_op(&rank, &before, MPI_INT, 0, 0, MPI_SUM, window);
  MPI_Win_unlock(0, window);
  MPI_Barrier(MPI_COMM_WORLD);  // Rank 0 serves the others from in here.
  check(rank != 0 || cells[0] == size * (size - 1) / 2);
  MPI_Win_free(&window);
}

void synchronous_send_to_a_matched_probe() {
  for (const int count : {1, 100'000}) {
    const Ints mine = values_of(rank, count);
    Ints got(count);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Message message = MPI_MESSAGE_NULL;
    MPI_Issend(mine.data(), count, MPI_INT, next, 7, MPI_COMM_WORLD, &request);
    MPI_Mprobe(previous, 7, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
    MPI_Mrecv(got.data(), count, MPI_INT, &message, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    check(got == values_of(previous, count));
  }
  // No answer is left over, which would end the next one too soon.
  MPI_Request request = MPI_REQUEST_NULL;
  int flag = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Issend(&rank, 1, MPI_INT, next, 7, MPI_COMM_WORLD, &request);
  for (int test = 0; test < 100 && flag == 0; ++test) MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
  check(flag == 0);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Recv(&flag, 1, MPI_INT, previous, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

void matched_receive_with_gaps(bool blocks) {
  const Ints mine = values_of(rank, 3);
  Ints got(8, -1);
  MPI_Datatype every_other = MPI_DATATYPE_NULL;
  MPI_Type_vector(4, 1, 2, MPI_INT, &every_other);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Send(mine.data(), 3, MPI_INT, next, 7, MPI_COMM_WORLD);
  MPI_Mprobe(previous, 7, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Status status;
  if (blocks) {
    entry(MPI_Mrecv, "MPI_Mrecv")(got.data(), 1, committed(every_other), &message, &status);
  } else {
    MPI_Imrecv(got.data(), 1, committed(every_other), &message, &request);
    MPI_Wait(&request, &status);
  }
  int elements = 0;
  MPI_Get_elements(&status, every_other, &elements);
  check(elements == 3 && status.MPI_SOURCE == previous && status.MPI_TAG == 7);
  const Ints theirs = values_of(previous, 3);
  check(got == Ints{theirs[0], -1, theirs[1], -1, theirs[2], -1, -1, -1});
}

void persistent_send_of_a_row() {
  const std::array<int, 2> whole{4, 5};
  const std::array<int, 2> row{1, 5};
  const std::array<int, 2> corner{2, 0};
  MPI_Datatype third_row = MPI_DATATYPE_NULL;
  MPI_Type_create_subarray(2, whole.data(), row.data(), corner.data(), MPI_ORDER_C, MPI_INT,
                           &third_row);
  const Ints mine = values_of(rank, 40);
  const Ints theirs = values_of(previous, 40);
  for (const int count : {1, 2}) {
    Ints got(10);
    MPI_Request request = MPI_REQUEST_NULL;
    MPI_Send_init(mine.data(), count, committed(third_row), next, 0, MPI_COMM_WORLD, &request);
    MPI_Start(&request);
    MPI_Recv(got.data(), 10, MPI_INT, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int at = 0; at < 5 * count; ++at) check(got[at] == theirs[10 + at / 5 * 20 + at % 5]);
  }
}

void matched_receive_that_is_freed() {
  int got = -1;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Send(&rank, 1, MPI_INT, next, 7, MPI_COMM_WORLD);
  MPI_Mprobe(previous, 7, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
  MPI_Imrecv(&got, 1, MPI_INT, &message, &request);
  MPI_Request_free(&request);
  check(got == previous);
}

void cancelled_send() {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Status status;
  int mine = 0;
  int theirs = 0;
  MPI_Isend(&rank, 1, MPI_INT, next, 0, MPI_COMM_WORLD, &request);
  MPI_Cancel(&request);
  MPI_Wait(&request, &status);
  MPI_Test_cancelled(&status, &mine);
  MPI_Sendrecv(&mine, 1, MPI_INT, next, 1, &theirs, 1, MPI_INT, previous, 1, MPI_COMM_WORLD,
               &status);
  if (theirs != 0) return;
  MPI_Recv(&theirs, 1, MPI_INT, previous, 0, MPI_COMM_WORLD, &status);
  check(theirs == previous);
}

// MPI does not promise this, but both hosts allow it on their own networks.
void all_send_first() {
  constexpr int kMessages = 1000;
  const auto count_of = [](int number) { return number % 100 == 0 ? 15'000 : 60; };
  Ints buffer;
  for (int number = 0; number < kMessages; ++number) {
    buffer = values_of(rank, count_of(number), number);
    MPI_Send(buffer.data(), count_of(number), MPI_INT, next, 0, MPI_COMM_WORLD);
  }
  for (int number = 0; number < kMessages; ++number) {
    buffer.assign(count_of(number), 0);
    MPI_Recv(buffer.data(), count_of(number), MPI_INT, previous, 0, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE);
    check(buffer == values_of(previous, count_of(number), number));
  }
}

// More than the provider releases, and empty ones too, which a host may inject.
void many_open_sends() {
  constexpr int kMessages = 20'000;
  Ints numbers(kMessages);
  std::iota(numbers.begin(), numbers.end(), 0);
  std::vector<MPI_Request> requests(kMessages);
  for (const int& number : numbers)
    MPI_Isend(&number, number % 2, MPI_INT, next, 0, MPI_COMM_WORLD, &requests[number]);
  MPI_Barrier(MPI_COMM_WORLD);
  for (const int number : numbers) {
    int got = number;
    MPI_Recv(&got, number % 2, MPI_INT, previous, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    check(got == number);
  }
  MPI_Waitall(kMessages, requests.data(), MPI_STATUSES_IGNORE);
}

long peak_kilobytes() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;
}

// The last rank is in MPI while it is late, so it takes in whatever comes.
void flood() {
  constexpr int kMessages = 1'000'000;
  std::array<int, 60> message{};
  const long before = peak_kilobytes();
  for (const double until = MPI_Wtime() + 2; rank == size - 1 && MPI_Wtime() < until;)
    MPI_Iprobe(0, 1, MPI_COMM_WORLD, message.data(), MPI_STATUS_IGNORE);
  for (int number = 0; number < kMessages && (rank == 0 || rank == size - 1); ++number) {
    message.back() = rank == 0 ? number : -1;
    rank == 0 ? MPI_Send(message.data(), 60, MPI_INT, size - 1, 0, MPI_COMM_WORLD)
              : MPI_Recv(message.data(), 60, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    check(message.back() == number);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  std::printf("grew by %ld kB\n", peak_kilobytes() - before);
}

void threads() {
  std::vector<std::jthread> all;
  all.reserve(3);
  for (int tag = 0; tag < 3; ++tag) {
    all.emplace_back([tag] {
      for (int round = 0; round < 100; ++round) {
        const int count = round % 10 == 0 ? 30'000 : 10;
        const Ints mine = values_of(rank, count, tag + round);
        Ints got(count);
        MPI_Sendrecv(mine.data(), count, MPI_INT, next, tag, got.data(), count, MPI_INT, previous,
                     tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        check(got == values_of(previous, count, tag + round));
      }
    });
  }
}

void leftovers() {
  static Ints buffer(200'000);
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Send(buffer.data(), 1, MPI_INT, next, 1, MPI_COMM_WORLD);
  MPI_Isend(buffer.data(), 100'000, MPI_INT, next, 2, MPI_COMM_WORLD, &request);
  MPI_Irecv(&buffer.back(), 1, MPI_INT, previous, 3, MPI_COMM_WORLD, &request);
}

// Rank 0 comes to MPI_Finalize first.
void cancels_late() {
  if (rank != 1) return;
  int flag = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Irecv(&flag, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &request);
  for (const double until = MPI_Wtime() + 0.5; MPI_Wtime() < until;)
    MPI_Iprobe(0, 0, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
  MPI_Cancel(&request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// A token goes round once. Rank 1 has it while it does this.
void pass_token(void (*meanwhile)(), int from = previous) {
  int token = 0;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) MPI_Send(&token, 1, MPI_INT, next, 0, MPI_COMM_WORLD);
  MPI_Recv(&token, 1, MPI_INT, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  if (rank == 1) meanwhile();
  if (rank != 0) MPI_Send(&token, 1, MPI_INT, next, 0, MPI_COMM_WORLD);
}

void buffered_request() {
  MPI_Request request = MPI_REQUEST_NULL;
  entry(MPI_Bsend_init, "MPI_Bsend_init")(&rank, 1, MPI_INT, next, 0, MPI_COMM_WORLD, &request);
  MPI_Request_free(&request);
}

void hold_until_told() {
  say("holds.");
  while (!std::filesystem::exists("go")) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

void trade_until_told() {
  say("trades.");
  for (int round = 0, goes_on = 1; goes_on != 0; ++round) {
    trade(round % 4 == 0 ? 50'000 : 60, 1 + round % (size - 1), round);
    goes_on = std::filesystem::exists("go") ? 0 : 1;
    MPI_Allreduce(MPI_IN_PLACE, &goes_on, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  }
}

void finalize_at_exit() {
  std::atexit([] {
    trade(20'000, 1, 0);
    MPI_Finalize();
    say("finalized.");
  });
  std::exit(0);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenes = {
      {"lengths", lengths},
      {"wildcards", wildcards},
      {"cancels_a_receive_that_has_matched", cancels_a_receive_that_has_matched},
      {"cancelled_and_truncated", cancelled_and_truncated},
      {"overlapping_receives", overlapping_receives},
      {"communicators", communicators},
      {"collectives", collectives},
      {"lengths_disagree", lengths_disagree},
      {"one_sided", one_sided},
      {"synchronous_send_to_a_matched_probe", synchronous_send_to_a_matched_probe},
      {"mrecv_with_gaps", [] { matched_receive_with_gaps(true); }},
      {"imrecv_with_gaps", [] { matched_receive_with_gaps(false); }},
      {"persistent_send_of_a_row", persistent_send_of_a_row},
      {"matched_receive_that_is_freed", matched_receive_that_is_freed},
      {"buffered_request", buffered_request},
      {"cancelled_send", cancelled_send},
      {"all_send_first", all_send_first},
      {"many_open_sends", many_open_sends},
      {"flood", flood},
      {"threads", threads},
      {"leftovers", leftovers},
      {"cancels_late", cancels_late},
      {"holds_token", [] { pass_token(hold_until_told); }},
      {"dies_with_token", [] { pass_token([] { std::raise(SIGKILL); }); }},
      {"exits_with_token", [] { pass_token([] { std::exit(0); }, MPI_ANY_SOURCE); }},
      {"trade_until_told", trade_until_told},
      {"finalize_at_exit", finalize_at_exit}};
  int level = argv[1] == std::string("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  entry(MPI_Init_thread, "MPI_Init_thread")(&argc, &argv, level, &level);
  find_neighbours();
  for (int at = 1; at < argc; ++at) {
    if (at > 1) MPI_Barrier(MPI_COMM_WORLD);
    scenes.at(argv[at])();
  }
  MPI_Finalize();
  say("finalized.");
}

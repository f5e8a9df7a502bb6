// usage: local_stage MODE, on nodes of four ranks. It ends with 0 if all was as it should be.
//
//   bits              Sums are in rank order, however each rank's bytes reach its node.
//   collectives       All that only copy, with buffers too long for the short way.
//   memory            A long sum needs only a window.
//   requests          A sum of 40 MB, as a request.
//   stopped-request   Rank 1 stops with a long request open, until the others have its result.
//   busy              Rank 1 computes beside a `zero_copy` request, until they have.
//   in-handler        Rank 1 is in a signal handler, inside a blocking call, until they have.
//   stopped-in-move   Rank 1 stops halfway through adding its input to a sum with a deadline.
//   stopped-borrower  The last rank does so in a sum that borrows links, beside a row's sum.
//   meetings          Short calls, of which some fail, and to which ranks come in different ways.
//   undumpable        No process may read another's memory.
#include <sys/prctl.h>
#include <sys/time.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <map>
#include <numeric>
#include <random>
#include <thread>

#include "trap.hpp"

namespace {

using namespace std::chrono_literals;
using gridcast::Collective;
using gridcast::Communicator;
using gridcast::Op;
using Longs = std::vector<long>;

constexpr std::size_t kLong = 1'500'001;  // Elements. It is more than any window.

void insist(bool is_right, const char* what) {
  if (is_right) return;
  std::cout << "WRONG: " << what << std::endl;
  gridcast::abort();
}

void wait_for_file(const char* name) {
  while (::access(name, F_OK) != 0) ::usleep(2000);
}

Longs counting_from(long first, std::size_t count) {
  Longs numbers(count);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

bool is_sum_of_counting(const Longs& total, long ranks) {
  long expected = 0;
  return std::ranges::all_of(total, [&](long sum) { return sum == ranks * expected++; });
}

// Their sizes differ so much that nearly any other order gives other bits.
float uneven(int rank, std::size_t index) {
  const std::uint32_t hash = (index * 31 + rank) * 2654435761U;
  return static_cast<float>(static_cast<std::int32_t>(hash)) / static_cast<float>(1U << hash % 23);
}

void sum_in_rank_order(Communicator& node, std::size_t count, int style, bool is_custom) {
  std::vector<float> mine(count);
  std::vector<float> total(count);
  for (std::size_t i = 0; i < count; ++i) mine[i] = uneven(node.rank(), i);
  std::vector<float>& output = style == 3 ? mine : total;
  const auto add = gridcast::custom<float>([](float a, float b) { return a + b; });
  gridcast::Call call = is_custom ? node.typed(Collective::allreduce, mine, output, 0, {}, add)
                                  : node.typed(Collective::allreduce, mine, output);
  call.zero_copy = style != 1;
  insist(bool(style == 1 || style == 2 ? node.start(call).wait() : node.run(call)), "a sum failed");
  for (std::size_t i = 0; i < count; ++i) {
    float expected = uneven(0, i);
    for (int rank = 1; rank < node.size(); ++rank) expected += uneven(rank, i);
    insist(output[i] == expected, "a sum was not in rank order");
  }
}

// The sum of NaNs is the first rank's, wherever the element lies in a packet.
template <class T>
void sum_of_nans(Communicator& node, std::size_t count) {
  const T nan = std::numeric_limits<T>::quiet_NaN();
  std::vector<T> all(count, node.rank() == 0 ? -nan : nan);
  insist(node.allreduce(all, all, Op::sum) &&
             std::ranges::all_of(all, [](T sum) { return std::signbit(sum); }),
         "a sum of NaNs");
}

// The leader is first in the world, and third in the split.
void bits(Communicator& world) {
  Communicator turned = world.split("turned", 0, (world.rank() + 2) % 4).communicator.value();
  for (Communicator* node : {&world, &turned}) {
    for (const std::size_t count : {1, 5000, 9001, 70'003, 1'200'007}) {
      sum_of_nans<float>(*node, count + 2);
      sum_of_nans<double>(*node, count + 2);
      for (int shift = 0; shift < 4; ++shift)
        sum_in_rank_order(*node, count, (world.rank() + shift) % 4, shift == 3);
    }
  }
}

void collectives(Communicator& world) {
  constexpr std::size_t kBlock = 70'001;
  const long rank = world.rank();
  const long size = world.size();
  const Longs whole = counting_from(0, size * kBlock);
  const Longs own = counting_from(rank * kBlock, kBlock);
  for (const int root : {0, 2, world.size() - 1}) {
    Longs all = rank == root ? whole : Longs(whole.size());
    Longs block(kBlock);
    insist(world.scatter(all, block, root) && block == own, "scatter");
    insist(world.broadcast(all, root) && all == whole, "broadcast");
    std::ranges::fill(all, 0);
    insist(world.gather(own, all, root) && (rank != root || all == whole), "gather");
    insist(bool(world.reduce(whole, all, Op::sum, root)), "reduce");
    insist(rank != root || is_sum_of_counting(all, size), "reduce's total");
  }
  Longs all(whole.size());
  Longs block(kBlock);
  insist(world.allgather(own, all) && all == whole, "allgather");
  insist(world.reduce_scatter(whole, block, Op::max) && block == own, "reduce_scatter");
  const Longs to_all = counting_from(rank * std::ssize(all), all.size());
  insist(bool(world.alltoall(to_all, all)), "alltoall");
  for (std::size_t i = 0; i < all.size(); ++i)
    insist(all[i] == long(i / kBlock * all.size() + rank * kBlock + i % kBlock),
           "alltoall's blocks");
}

long kilobytes_shared() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "RssShmem:") {
  }
  long kilobytes = -1;
  status >> kilobytes;
  return kilobytes;
}

void memory(Communicator& world) {
  const Longs mine = counting_from(0, 8'000'000);
  Longs total(mine.size());
  world.set_zero_copy(true);
  for (int round = 0; round < 3; ++round)
    insist(world.allreduce(mine, total, Op::sum) && is_sum_of_counting(total, world.size()), "sum");
  const long kilobytes = kilobytes_shared();
  insist(kilobytes > 0 && kilobytes < 32'000, "a sum of 64 MB took more than a window");
}

void requests(Communicator& world) {
  const Longs mine = counting_from(0, 5'000'000);
  Longs total(mine.size());
  insist(world.start(world.typed(Collective::allreduce, mine, total)).wait() &&
             is_sum_of_counting(total, world.size()),
         "a request");
}

void sum_without_rank_one(Communicator& world, const std::string& mode) {
  const Longs mine = counting_from(0, kLong);
  Longs total(kLong);
  gridcast::Call call = world.typed(Collective::allreduce, mine, total);
  call.zero_copy = mode != "stopped-request";
  if (world.rank() != 1) {
    wait_for_file("go");
    insist(bool(world.run(call)), "the sum failed");
  } else if (mode == "in-handler") {
    std::signal(SIGALRM, [](int /*signal*/) {
      std::ignore = ::write(STDOUT_FILENO, "away\n", 5);
      wait_for_file("come-back");
    });
    ::alarm(1);
    insist(bool(world.run(call)), "the sum failed");
  } else {
    gridcast::Request request = world.start(call);
    std::cout << "away" << std::endl;
    mode == "busy" ? wait_for_file("come-back") : void(std::raise(SIGSTOP));
    insist(bool(request.wait()), "the sum failed");
  }
  insist(is_sum_of_counting(total, world.size()), "the sum");
}

// When rank 1 wakes, it finishes adding to a block of a call that has failed. The others' later
// sums must not have been given that block.
void stopped_in_move(Communicator& world) {
  Communicator others = world.split("others", world.rank() == 1).communicator.value();
  Longs mine = counting_from(0, kLong);
  Longs total(kLong, -1);
  if (world.rank() == 1) set_trap(mine, [] { std::raise(SIGSTOP); });
  world.set_zero_copy(true);
  world.set_deadline(4s);
  insist(world.allreduce(mine, total, Op::sum).error() == gridcast::Error::deadline_missed,
         "the deadline was not missed");
  insist(total == Longs(kLong), "the output was not zeroed");
  world.set_deadline(std::nullopt);
  if (world.rank() == 1) std::ofstream("awake") << '\n';
  for (Longs awake(1); world.rank() != 1 && awake[0] == 0;) {
    insist(others.allreduce(mine, total, Op::sum) && is_sum_of_counting(total, others.size()),
           "a sum beside the stopped rank");
    std::cout << "went on" << std::endl;
    awake[0] = ::access("awake", F_OK) == 0 ? 1 : 0;
    insist(bool(others.allreduce(awake, awake, Op::max)), "asking");
  }
  insist(world.allreduce(mine, total, Op::sum) && is_sum_of_counting(total, world.size()),
         "the sum afterwards");
}

void stopped_borrower(Communicator& world) {
  Communicator row = world.split_rows().communicator.value();
  Longs mine = counting_from(0, 1 << 17);
  Longs total(mine.size());
  if (world.rank() == world.size() - 1) set_trap(mine, [] { std::raise(SIGSTOP); });
  world.set_zero_copy(true);
  gridcast::Request sum = world.start(world.typed(Collective::allreduce, mine, total));
  if (world.rank() < row.size()) {
    wait_for_file("go");
    Longs of_row(mine.size());
    insist(row.allreduce(mine, of_row, Op::sum) && is_sum_of_counting(of_row, row.size()), "row");
    std::cout << "went on" << std::endl;
  }
  insist(sum.wait() && is_sum_of_counting(total, world.size()), "the sum that was held up");
}

// Now and then a rank is late, makes a request, has a deadline, differs or is wrong.
bool short_call(Communicator& node, std::uint32_t dice) {
  const std::size_t count = 1 + dice % 7 * (dice % 71);
  const int root = static_cast<int>(dice / 7 % node.size());
  const int oddity = static_cast<int>(dice / 28 % 64);
  const bool is_odd = node.rank() == static_cast<int>(dice / 1792 % node.size());
  const std::array kinds = {Collective::allreduce, Collective::reduce, Collective::broadcast};
  const Collective kind = kinds.at(dice / 7168 % kinds.size());
  std::vector<float> mine(count + (is_odd && oddity == 0 ? 1 : 0));
  for (std::size_t i = 0; i < mine.size(); ++i) mine[i] = uneven(node.rank(), i + dice);
  gridcast::Call call = node.typed(kind, mine, mine, root);
  if (is_odd && oddity == 1) call.refusal = "it is wrong";
  if (is_odd && oddity == 2) std::this_thread::sleep_for(300us);
  node.set_deadline(is_odd && oddity == 3 ? std::optional(100s) : std::nullopt);
  const gridcast::Sequence number = node.next_sequence();
  const gridcast::Outcome outcome =
      is_odd && oddity == 4 ? node.start(call).wait() : node.run(call);
  const std::array errors = {gridcast::Error::mismatch, gridcast::Error::refused};
  insist(outcome.error() == (oddity < 2 ? errors.at(oddity) : gridcast::Error::none), "an outcome");
  insist(outcome.sequence() == number, "a call's number");
  const bool has_sum = kind == Collective::allreduce || node.rank() == root;
  for (std::size_t i = 0; outcome && i < count; ++i) {
    float sum = uneven(0, i + dice);
    for (int rank = 1; rank < node.size(); ++rank) sum += uneven(rank, i + dice);
    insist(mine[i] == (kind == Collective::broadcast ? uneven(root, i + dice)
                       : has_sum                     ? sum
                                                     : uneven(node.rank(), i + dice)),
           "a short call's result");
  }
  return outcome.algorithm() == "shared-memory";
}

void meetings(Communicator& world) {
  const int place = world.rank();
  Communicator node = world.split("node", place / 4, (place + 1) % 4).communicator.value();
  Communicator twin = node.duplicate("twin").communicator.value();
  std::mt19937 random(1);
  long met = 0;
  for (int call = 0; call < 3000; ++call) {
    met += short_call(call % 5 == 0 ? twin : node, random()) ? 1 : 0;
    if (call % 500 == 0) insist(bool(world.barrier()), "a barrier");
  }
  std::cout << (met > 0 ? "some met" : "none met") << std::endl;
  // Meetings must not hide a rank's leaving.
  if (node.rank() == 0) node.leave();
  insist(node.rank() == 0 || node.barrier().error() == gridcast::Error::mismatch, "a lone barrier");
  insist(bool(world.barrier()), "the last barrier");
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string mode = arguments[1];
  if (mode == "undumpable") {
    // Root may open any process's memory.
    if (::getuid() == 0) insist(::setresuid(65534, 65534, 65534) == 0, "setresuid");
    ::prctl(PR_SET_DUMPABLE, 0);
  }
  Communicator world = gridcast::join();
  const std::map<std::string, void (*)(Communicator&)> modes = {
      {"bits", bits},
      {"collectives", collectives},
      {"undumpable", collectives},
      {"memory", memory},
      {"requests", requests},
      {"meetings", meetings},
      {"stopped-borrower", stopped_borrower},
      {"stopped-in-move", stopped_in_move}};
  modes.contains(mode) ? modes.at(mode)(world) : sum_without_rank_one(world, mode);
  std::cout << "returned" << std::endl;
}

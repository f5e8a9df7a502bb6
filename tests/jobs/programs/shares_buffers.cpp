// usage: shares_buffers MODE, on nodes of several ranks. It ends with 0 if all was as it should be.
//
//   model           Replayable timesteps, as in the other languages. Rank 3 dies once in them, and
//                   so does rank 0 if the file `root-dies` exists. With `batched`, each is a batch.
//   kinds           Every way to call, with every mix of buffers.
//   refusals        What cannot be right is refused on all ranks.
//   slow-reader     Rank 1 still reads a result while the others make the next call, and it fails.
//   absent          Rank 2 dies, and its node's blocks of a later allgather are zero.
//   stopped-leader  Rank 1 takes its buffers back from a stopped node, which then wakes.
//   memory          A node holds a result once, and frees it with its last rank's view.
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <numeric>
#include <sstream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using gridcast::Collective;
using gridcast::Communicator;
using gridcast::Error;
using gridcast::Op;
using gridcast::Outcome;
using Longs = std::span<const long>;

constexpr std::size_t kLong = 300'001;  // Elements. It is more than a huge page.

void insist(bool is_right, const std::string& what) {
  if (is_right) return;
  std::cout << "WRONG: " << what << std::endl;
  gridcast::abort();
}

bool exists(const std::string& name) { return ::access(name.c_str(), F_OK) == 0; }
void touch(const std::string& name) { const std::ofstream file(name); }
void wait_for_file(const std::string& name) {
  while (!exists(name)) ::usleep(2000);
}

bool counts(Longs numbers, long first, long step) {
  return std::ranges::all_of(numbers,
                             [&](long it) { return it == std::exchange(first, first + step); });
}
bool is_zero(Longs numbers) { return counts(numbers, 0, 0); }
void count_from(long first, std::span<long> numbers) {
  std::iota(numbers.begin(), numbers.end(), first);
}

void die_once(const std::string& mark) {
  if (!exists(mark)) touch(mark), std::raise(SIGKILL);
}

void model(Communicator& world) {
  const long rank = world.rank();
  const long size = world.size();
  const auto mine = world.allocate<long>(kLong);
  const auto forcing = world.shared_result<long>("forcing", kLong);
  const auto total = world.shared_result<long>("total", kLong);
  const auto all = world.shared_result<long>("all", size);
  long step = 0;
  long value = 0;
  const auto state = [&] { return gridcast::RankState{{"step", step}, {"value", value}}; };
  const auto checked = [](const Outcome& outcome, Longs result, long first, long stride) {
    insist(outcome ? counts(result, first, stride) : is_zero(result), outcome.message());
    return outcome;
  };
  const auto timestep = [&] {
    count_from(step + rank, mine);
    Outcome outcome = checked(world.broadcast(mine, forcing, 0), forcing, step, 1);
    if (!outcome) return outcome;
    if (step == 4 && rank == 3) die_once("died");
    if (step == 4 && rank == 0 && exists("root-dies")) die_once("root-died");
    outcome = world.start(Communicator::typed(Collective::allreduce, mine, total)).wait();
    if (!checked(outcome, total, size * step + size * (size - 1) / 2, size)) return outcome;
    outcome = checked(world.allgather(std::span(mine).first(1), all), all, step, 1);
    if (outcome) value += forcing[1] + total[1] + all[1];
    if (step == 4 && rank == 2 && exists("batched")) die_once("died-in-a-batch");
    return outcome;
  };
  const auto work = [&] {
    std::cout << "rank " << rank << " from " << step << ".\n" << std::flush;
    for (; step < 6; ++step) {
      Outcome outcome = world.begin_timestep(state(), gridcast::replayable);
      if (outcome && exists("batched")) {
        outcome = world.batch([&] { (void)timestep().error(); });
      } else if (outcome) {
        outcome = timestep();
      }
      if (!outcome) return outcome;
    }
    Outcome saved = world.save(state());
    if (saved) std::cout << "rank " << rank << " result " << value << ".\n" << std::flush;
    return saved;
  };
  const Outcome end = world.survive(
      state, [&] { step = value = 0; }, work);
  insist(end || end.error() == Error::moved, end.message());
}

// Each rank's input is of another kind in each round.
void call_in_every_way(Communicator& world, std::size_t count, int round) {
  const long size = world.size();
  const auto allocated = world.allocate<long>(count + 1);
  std::vector<long> own(count);
  const bool is_private = (world.rank() + round) % 3 == 0;
  const std::span<long> mine = is_private ? std::span(own) : std::span(allocated).subspan(1);
  const auto result = world.shared_result<long>("result", count);
  const auto all = world.shared_result<long>("all", count * size);
  const auto make = [&](const gridcast::Call& call) {
    const Outcome outcome = round % 2 == 0 ? world.run(call) : world.start(call).wait();
    insist(bool(outcome), outcome.message());
  };
  insist(is_zero(allocated) && is_zero(result), "new memory is not zero");
  count_from(world.rank() * static_cast<long>(count), mine);
  const int root = round % world.size();
  make(Communicator::typed(Collective::broadcast, mine, result, root));
  insist(counts(result, root * static_cast<long>(count), 1), "a broadcast");
  make(Communicator::typed(Collective::allgather, mine, all));
  insist(counts(all, 0, 1), "an allgather");
  const auto add = gridcast::custom<long>([](long one, long other) { return one + other; });
  make(Communicator::typed(Collective::allreduce, mine, result, 0, {}, round < 3 ? Op::sum : add));
  const long first = static_cast<long>(count) * size * (size - 1) / 2;
  insist(counts(result, first, size), "a sum");
  const auto twice = world.allocate<long>(count);
  make(Communicator::typed(Collective::allreduce, result, twice));
  insist(counts(twice, first * size, size * size), "a sum of results");
  make(Communicator::typed(Collective::allreduce, mine, twice));
  make(Communicator::typed(Collective::allreduce, mine, mine));
  insist(counts(twice, first, size) && counts(mine, first, size), "a sum in place");
}

void kinds(Communicator& world) {
  for (const std::size_t count : {std::size_t{3}, kLong}) {
    for (int round = 0; round < 6; ++round) call_in_every_way(world, count, round);
    insist(bool(world.batch([&] { call_in_every_way(world, count, 1); })), "a batch");
  }
  auto total = world.shared_result<long>("total", kLong);
  auto mine = world.allocate<long>(kLong);
  count_from(0, mine);
  auto request = world.start(Communicator::typed(Collective::allreduce, mine, total));
  mine = {};
  insist(request.wait() && counts(total, 0, world.size()), "a request whose input was freed");
  if (::fork() == 0) {
    total = {};
    ::_exit(0);
  }
  int status = 0;
  insist(::wait(&status) > 0 && status == 0 && world.barrier(), "a child's end");
  insist(counts(total, 0, world.size()), "a result that a child has destroyed");
}

void refusals(Communicator& world) {
  const bool is_odd = world.rank() == 1;
  const auto result = world.shared_result<long>("result", world.size());
  const auto other = world.shared_result<long>("other", world.size());
  const auto exact = world.shared_result<double>("exact", 1);
  const std::span writable(const_cast<long*>(result.data()), result.size());
  std::vector<long> mine(result.size(), 1);
  std::vector<long> own(result.size());
  const auto fails = [&](const Outcome& outcome, Error error, const char* words) {
    insist(outcome.error() == error && outcome.reason().find(words) != std::string::npos,
           outcome.message());
  };
  const auto sum = [&] {
    insist(world.allreduce(mine, result, Op::sum) && counts(result, world.size(), 0), "a sum");
  };
  sum();
  fails(world.allreduce(result, result, Op::sum), Error::refused, "never the input");
  fails(world.reduce(mine, result, Op::sum, 1), Error::refused, "only of a broadcast");
  fails(world.allreduce(std::span(mine).first(1), writable.first(1), Op::sum), Error::refused,
        "all of it");
  fails(world.receive(writable, 0), Error::refused, "read-only");
  fails(world.save({{"result", writable}}), Error::refused, "read-only");
  insist(counts(result, world.size(), 0), "a result that was no output has changed");
  fails(world.broadcast(result, 0), Error::refused, "never the input");
  insist(counts(result, world.rank() == 0 ? world.size() : 0, 0),
         "the root's input, or another's output");
  sum();
  fails(world.broadcast(std::span(mine).first(1), result, 0), Error::refused, "the input holds");
  insist(is_zero(result), "a refused call's result");
  fails(world.allreduce(std::span<const double>(), exact, Op::exact), Error::refused, "exact");
  fails(world.allreduce(mine, is_odd ? other : result, Op::sum), Error::mismatch, "shared result");
  fails(is_odd ? world.allreduce(mine, own, Op::sum) : world.allreduce(mine, result, Op::sum),
        Error::mismatch, "shared result");
  auto request = world.start(Communicator::typed(Collective::allreduce, mine, result));
  fails(world.allreduce(mine, result, Op::sum), Error::refused, "wait for that first");
  insist(request.wait() && counts(result, world.size(), 0), "a request");
  Communicator half = world.split("halves", world.rank() % 2).communicator.value();
  fails(half.allreduce(mine, result, Op::sum), Error::refused, "holds only some");
  sum();
}

void slow_reader(Communicator& world) {
  const auto mine = world.allocate<long>(kLong);
  const auto total = world.shared_result<long>("total", kLong);
  count_from(0, mine);
  insist(bool(world.allreduce(mine, total, Op::sum)), "the first sum");
  count_from(1, mine);
  if (world.rank() == 1) {
    wait_for_file("failed-0");
    insist(counts(total, 0, world.size()), "a result has changed under its reader");
  }
  world.set_deadline(100ms);
  const Outcome late = world.allreduce(mine, total, Op::sum);
  world.set_deadline(std::nullopt);
  insist(late.error() == Error::deadline_missed && is_zero(total), late.message());
  touch("failed-" + std::to_string(world.rank()));
  insist(world.allreduce(mine, total, Op::sum) && counts(total, world.size(), world.size()),
         "the last sum");
}

void absent(Communicator& world) {
  const auto mine = world.allocate<long>(kLong);
  const auto all = world.shared_result<long>("all", kLong * world.size());
  count_from(1 + world.rank() * static_cast<long>(kLong), mine);
  insist(world.allgather(mine, all) && counts(all, 1, 1), "the first allgather");
  if (world.rank() == 2) std::raise(SIGKILL);
  const Outcome change = world.allgather(mine, all);
  insist(change.error() == Error::membership_changed && is_zero(all), change.message());
  insist(bool(world.allgather(mine, all)), "the last allgather");
  const Longs blocks = all;
  insist(
      counts(blocks.first(2 * kLong), 1, 1) && counts(blocks.subspan(4 * kLong), 1 + 4 * kLong, 1),
      "the members' blocks");
  insist(is_zero(blocks.subspan(2 * kLong, 2 * kLong)), "the absent ranks' blocks");
  std::cout << "passed" << std::endl;
}

// On one node of two ranks. The node wakes to the call and to the request to retire together, or
// only to the call. Either way it must not touch what rank 1 has taken back.
void stopped_leader(Communicator& world) {
  const auto mine = world.allocate<long>(kLong);
  const auto total = world.allocate<long>(kLong);
  std::array leader{static_cast<long>(::getpid())};
  insist(bool(world.broadcast(leader, 0)), "the leader's id");
  count_from(0, mine);
  // The node writes the output only once this operation has returned.
  const auto add = gridcast::custom<long>([](long one, long other) {
    static const bool has_stopped = std::raise(SIGSTOP) == 0;
    return has_stopped ? one + other : 0;
  });
  auto request = world.start(Communicator::typed(Collective::allreduce, mine, total, 0, {}, add));
  if (world.rank() == 0) {
    const Outcome sum = request.wait();
    insist(!sum || counts(total, 0, 2), "a sum with an input that was taken back");
    return touch("woke");
  }
  const std::string stat = "/proc/" + std::to_string(leader[0]) + "/stat";
  for (std::string line; line.find(") T ") == std::string::npos; ::usleep(2000))
    std::getline(std::ifstream(stat), line);
  request.abandon();
  insist(counts(mine, 0, 1) && is_zero(total), "buffers that were taken back");
  count_from(7, mine);
  count_from(9, total);
  ::kill(static_cast<pid_t>(leader[0]), SIGCONT);
  wait_for_file("woke");
  insist(counts(mine, 7, 1) && counts(total, 9, 1), "buffers after their node has woken");
  std::ifstream maps("/proc/self/maps");
  const std::string start =
      (std::ostringstream() << std::hex << reinterpret_cast<std::uintptr_t>(total.data()) << '-')
          .str();
  for (std::string line; std::getline(maps, line);)
    insist(!line.starts_with(start) || line.find(" rw-p ") != std::string::npos,
           "the node still shares a buffer: " + line);
}

// Of this process, in MiB, with each page divided among those that have it.
long shared_memory() {
  std::ifstream sizes("/proc/self/smaps_rollup");
  long kibibytes = 0;
  for (std::string word; sizes >> word && word != "Pss_Shmem:";) continue;
  sizes >> kibibytes;
  return kibibytes >> 10;
}

void memory(Communicator& world) {
  constexpr long kMebibytes = 64;
  constexpr std::size_t kCount = (kMebibytes << 20) / sizeof(long);
  const auto of_node = [&] {
    insist(bool(world.barrier()), "a barrier");
    std::array sum{shared_memory()};
    insist(bool(world.allreduce(sum, sum, Op::sum)), "a sum");
    return sum[0];
  };
  std::vector<long> data(world.rank() == 0 ? kCount : 0);
  count_from(0, data);
  auto result = world.shared_result<long>("result", kCount);
  insist(world.broadcast(data, result, 0) && counts(result, 0, 1), "a broadcast");
  const long held = of_node();
  insist(held > kMebibytes * 3 / 4 && held < kMebibytes * 3 / 2, std::to_string(held) + " MiB");
  if (world.rank() != 1) result = {};
  insist(of_node() > kMebibytes * 3 / 4 && counts(result, 0, 1), "the last view");
  result = {};
  insist(of_node() < kMebibytes / 2, "memory is kept");
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string, void (*)(Communicator&)> modes = {
      {"model", model},       {"kinds", kinds},
      {"refusals", refusals}, {"slow-reader", slow_reader},
      {"absent", absent},     {"stopped-leader", stopped_leader},
      {"memory", memory}};
  Communicator world = gridcast::join();
  modes.at(arguments[1])(world);
}

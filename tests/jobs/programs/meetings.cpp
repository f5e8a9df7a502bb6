// usage: meetings MODE, on nodes of four ranks. It ends with 0 if all was as it should be.
//
// - kinds: every short call of one node's ranks, alone, in a batch, and inside the world's batch.
// - mistakes: such calls that differ fail as they do in the node.
// - late: they fail in a batch that had failed before they came to it.
// - restore: with checkpoints, they fail on a communicator that a restore has closed.
// - death: with checkpoints, once a rank has died, the other nodes' short calls fail too.
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <map>
#include <numeric>
#include <set>

namespace {

using namespace std::chrono_literals;
using gridcast::Collective;
using gridcast::Communicator;
using gridcast::Error;
using gridcast::Op;
using gridcast::Outcome;
using Doubles = std::vector<double>;
using Counts = std::vector<std::size_t>;

constexpr int kRanks = 4;

void insist(bool is_right, std::string_view what) {
  if (is_right) return;
  std::cout << "WRONG: " << what << std::endl;
  gridcast::abort();
}

bool exists(const char* file) { return ::access(file, F_OK) == 0; }

void wait_for(const std::string& file) {
  while (!exists(file.c_str())) ::usleep(1000);
}

// A node's ranks leave this together, without the library, so nothing but a rule keeps them from
// meeting in their next call. After the first round, all are awake.
void line_up(const Communicator& world) {
  static auto* const arrivals = [&] {
    const std::string name = "line" + std::to_string(world.rank() / kRanks);
    const int file = ::open(name.c_str(), O_RDWR | O_CREAT, 0600);
    insist(::ftruncate(file, sizeof(int)) == 0, "a file to line up in");
    return static_cast<int*>(
        ::mmap(nullptr, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
  }();
  const std::atomic_ref count(*arrivals);
  for (int round = 0; round < 3; ++round) {
    for (const int all = (count++ / kRanks + 1) * kRanks; count < all;) ::sched_yield();
  }
}

Outcome sum_on(Communicator& node) {
  std::array total{1};
  Outcome outcome = node.allreduce(total, total, Op::sum);
  insist(!outcome || total[0] == kRanks, "a sum");
  return outcome;
}

// Ranks that have often missed each other seldom try again, until they have met.
void sum_until_met(const Communicator& world, Communicator& node) {
  for (int call = 0; call < 100; ++call) {
    line_up(world);
    const Outcome outcome = sum_on(node);
    insist(bool(outcome), outcome.message());
    if (outcome.algorithm() == "shared-memory") return;
  }
}

// Their sizes differ so much that nearly any other order of adding gives other bits.
Doubles uneven(std::size_t count, unsigned salt) {
  Doubles values(count);
  for (double& value : values) {
    salt = salt * 2654435761U + 1;
    value = static_cast<int>(salt) / (1.0 + (1ULL << salt % 61));
  }
  return values;
}

std::size_t sum_of(const Counts& counts) { return std::reduce(counts.begin(), counts.end()); }

// Each rank sends two messages to the next, and one to itself.
gridcast::Pattern ring(std::string name, int rank, std::size_t count) {
  const int next = (rank + 1) % kRanks;
  const int last = (rank + kRanks - 1) % kRanks;
  return {std::move(name),
          {{next, count + rank}, {rank, 1}, {next, 2}},
          {{last, count + last}, {last, 2}, {rank, 1}}};
}

// A call of any kind and shape, by its number.
struct Trial {
  static constexpr int kKinds = 16;

  // The longest go in pieces.
  static std::size_t count_of(unsigned number) {
    const unsigned round = number / kKinds;
    return round % 11 == 10 ? 41'003 : 1 + round % 3 * 150;
  }

  Trial(int rank, unsigned number) : count(count_of(number)), counts(kRanks, count) {
    using enum Collective;
    constexpr std::array<Collective, kKinds> kinds = {
        scatter,   gather,         allgather, reduce_scatter, scatter,   gather,
        allgather, reduce_scatter, broadcast, reduce,         allreduce, allreduce,
        alltoall,  alltoallv,      exchange,  exchange};
    const unsigned kind = number % kKinds;
    const Collective collective = kinds.at(kind);
    if (kind < 4) counts = {count + 2, 0, count, 1};
    const std::size_t all = kind < 8 || collective == alltoall ? sum_of(counts) : count;
    const bool gives_block = collective == gather || collective == allgather;
    const bool takes_block = collective == scatter || collective == reduce_scatter;
    std::array sizes = {gives_block ? counts[rank] : all, takes_block ? counts[rank] : all};
    if (collective == alltoallv) {
      for (int peer = 0; peer < kRanks; ++peer) {
        counts[peer] = (rank + 2 * peer) % 3 * count;
        receive_counts.push_back((peer + 2 * rank) % 3 * count);
      }
      sizes = {sum_of(counts), sum_of(receive_counts)};
    } else if (collective == exchange) {
      pattern = ring(kind == 14 ? "" : "ring" + std::to_string(count), rank, count);
      sizes = {count + rank + 3, pattern.receives.front().count + 3};
    }
    input = uneven(sizes[0], number * kRanks + rank);
    output.assign(kind == 11 ? 1 : sizes[1], -1);
    call = collective == exchange ? Communicator::typed(pattern, input, output)
                                  : Communicator::typed(collective, input, output,
                                                        static_cast<int>(number / 7 % kRanks));
    if (kind < 8 || collective == alltoallv) call.counts = counts;
    if (kind == 11) call.op = Op::exact;
    call.receive_counts = receive_counts;
  }

  std::size_t count;
  Counts counts;
  Counts receive_counts;
  gridcast::Pattern pattern;
  Doubles input;
  Doubles output;
  gridcast::Call call;
};

// A request never meets, so it tells what the node makes of the same call.
void kinds(Communicator& world, Communicator& node) {
  std::set<std::pair<int, unsigned>> met;
  node.set_deadline(1000s);
  for (unsigned first = 0; first < 1440; first += 5) {
    const int way = static_cast<int>(first / 5 % 4);
    std::map<unsigned, Doubles> outputs;
    const auto calls = [&] {
      for (unsigned number = first; number < first + 5; ++number) {
        Trial trial(node.rank(), number);
        const Outcome outcome = node.run(trial.call);
        insist(bool(outcome), outcome.message());
        if (outcome.algorithm() == "shared-memory") met.insert({way, number % Trial::kKinds});
        outputs[number] = trial.output;
      }
    };
    const gridcast::Sequence before = node.next_sequence();
    const std::uint64_t successes = node.successes();
    if (way == 0) calls();
    if (way == 1) insist(node.batch(calls).sequence() == before, "a batch's number");
    if (way == 2) insist(bool(world.batch(calls)), "the world's batch");
    if (way == 3)
      insist(bool(world.batch([&] { insist(bool(node.batch(calls)), "inner"); })), "outer");
    const unsigned numbers = way == 0 ? 5 : way == 1 ? 1 : 0;
    insist(node.next_sequence() == before + numbers && node.successes() == successes + numbers,
           "the count of calls");
    for (const auto& [number, output] : outputs) {
      Trial trial(node.rank(), number);
      insist(node.start(trial.call).wait() && trial.output == output, "a result");
    }
  }
  std::cout << met.size() << " kinds met" << std::endl;
}

void mistakes(Communicator& world, Communicator& node) {
  const bool is_odd = node.rank() == 2;
  const auto sum = [&](std::size_t count) {
    Doubles values(count, 1);
    return node.allreduce(values, values, Op::sum);
  };
  const auto trade = [&](gridcast::Pattern pattern) {
    Doubles input(pattern.sends.front().count + 3);
    Doubles output(pattern.receives[0].count + pattern.receives[1].count + 1);
    return node.exchange(pattern, input, output);
  };
  const auto differ_in_call_three = [&] {
    for (int call = 0; call < 3; ++call) insist(bool(sum(1)), "a sum before the mistake");
    insist(sum(is_odd ? 2 : 1).error() == Error::mismatch, "the mistake");
    insist(sum(1).error() == Error::mismatch && sum(1).error() == Error::mismatch, "later calls");
  };
  for (int round = 0; round < 20; ++round) {
    const Outcome batch = node.batch(differ_in_call_three);
    insist(batch.message().find("in call 3 of the batch") != std::string::npos, batch.message());

    insist(sum(1) && trade(ring("ring", node.rank(), 5)) && trade(ring("ring", node.rank(), 5)),
           "ring");
    insist(trade(ring("ring", node.rank(), 6)).error() == Error::refused, "a name's other use");

    insist(world.batch([&] { (void)trade(ring("ring", node.rank(), 6)); }) && sum(1), "a batch");
    line_up(world);
    insist(trade(ring("ring", node.rank(), 6)).error() == Error::refused, "that use after a batch");

    gridcast::Pattern swapped = ring("", node.rank(), 5);
    if (is_odd) std::swap(swapped.receives[0], swapped.receives[1]);
    insist(sum(1) && trade(swapped).error() == Error::mismatch, "messages in another order");

    insist(bool(sum(1)), "a sum");
    gridcast::Batch dropped = node.begin_batch();
    insist(bool(sum(1)), "a sum in a batch");
    insist((is_odd ? dropped.abandon() : dropped.end()).error() == Error::refused, "an end");
  }
  // The first node has taken part in the recovery that fails the batch, though its ranks have not.
  insist(bool(world.barrier()), "a barrier");
  sum_until_met(world, node);
  const Outcome failed = world.batch([&] {
    if (world.rank() >= kRanks) {
      differ_in_call_three();
      return std::ofstream("failed").close();
    }
    wait_for("failed");
    line_up(world);
    insist(sum(1).error() == Error::mismatch, "a call in a batch that has failed");
  });
  insist(failed.message().find("call 3 on world/node") != std::string::npos, failed.message());
  insist(bool(world.barrier()), "a later barrier");
}

void late(Communicator& world, Communicator& node) {
  for (int round = 0; round < 5; ++round) {
    const std::string failed = "failed" + std::to_string(round);
    const bool is_late = world.rank() < kRanks;
    if (is_late) {
      wait_for(failed);
      insist(bool(sum_on(node)), "a sum before the batch");
    }
    const Outcome batch = world.batch([&] {
      line_up(world);
      const Outcome outcome = is_late || node.rank() > 0 ? sum_on(node) : node.barrier();
      insist(outcome.error() == Error::mismatch, "a call in a batch that has failed");
      if (!is_late) std::ofstream(failed).close();
    });
    insist(batch.error() == Error::mismatch && world.barrier(), "the batch");
  }
}

void restore(Communicator& world) {
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  const auto split = [&](int order) {
    return world.split("node", world.rank() / kRanks, order * world.rank()).communicator.value();
  };
  insist(world.restore(state).error() == Error::no_checkpoint && world.start_over(state),
         "a start");
  for (int round = 0; round < 4; ++round) {
    Communicator older = split(1);
    insist(bool(world.save(state)), "a save");
    Communicator newer = split(-1);
    insist(sum_on(older) && sum_on(newer) && world.restore(state), "a restore");
    for (Communicator* const closed : {&older, &newer}) {
      line_up(world);
      const Outcome outcome = sum_on(*closed);
      insist(outcome.error() == Error::refused, outcome.message());
    }
  }
  insist(bool(world.finish()), "the end");
}

void death(Communicator& world) {
  if (world.rejoined()) std::ofstream("came").close();
  int step = 0;
  const auto state = [&] { return gridcast::RankState{{"step", step}}; };
  const auto work = [&] {
    const bool is_first_time = !exists("came");
    Communicator node = world.split("node", world.rank() / kRanks).communicator.value();
    for (int call = 0; call < 500; ++call) insist(bool(sum_on(node)), "a sum with no death");
    sum_until_met(world, node);
    if (!is_first_time) return world.barrier();
    std::ofstream("rank" + std::to_string(world.rank())).close();
    if (world.rank() == kRanks) {
      for (int rank = 0; rank < world.size(); ++rank) wait_for("rank" + std::to_string(rank));
      std::raise(SIGKILL);
    }
    while (world.rank() >= kRanks) ::pause();  // They may outlive their leader for a moment.
    wait_for("came");
    line_up(world);
    Outcome outcome = sum_on(node);
    insist(outcome.error() == Error::restore_needed, "a sum after the death");
    return outcome;
  };
  insist(bool(world.survive(
             state, [] {}, work)),
         "the end");
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string mode = arguments[1];
  Communicator world = gridcast::join();
  if (mode == "death") return death(world), 0;
  if (mode == "restore") return restore(world), 0;
  Communicator node =
      world.split("node", world.rank() / kRanks, -world.rank()).communicator.value();
  if (mode == "late") return late(world, node), 0;
  mode == "kinds" ? kinds(world, node) : mistakes(world, node);
}

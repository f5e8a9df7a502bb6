// usage: manual_loops LOOP VICTIM CALL. The loops that the manual shows. The rank VICTIM dies in
// place of its call number CALL. Each rank prints its result's bits, and how many calls it has
// made.
#include <array>
#include <bit>
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

using gridcast::Communicator;
using gridcast::Error;
using gridcast::Op;
using gridcast::Outcome;

int calls = 0;
int fatal_call = 0;

void count_call() {
  if (++calls == fatal_call) std::raise(SIGKILL);
}

Communicator& counted(Communicator& communicator) { return count_call(), communicator; }

bool smooth(Communicator& world, double& x) {
  std::array sides = {x, x, x, x};
  if (!counted(world).halo(sides, sides)) return false;
  x = (sides[0] + sides[1]) / 3;
  return true;
}

Outcome mix(Communicator& group, double& x) {
  std::array total = {0.0};
  Outcome outcome = counted(group).allreduce(std::span(&x, 1), total, Op::exact);
  if (outcome) x += total[0] / 7;
  return outcome;
}

// Gives nothing if the split fails.
std::optional<Communicator> reopen_or_split(Communicator& world, const std::string& name,
                                            Outcome& outcome) {
  if (auto part = world.reopen(name)) return part;
  count_call();
  gridcast::Split split = name == "rows" ? world.split_rows() : world.split_columns();
  outcome = split.outcome;
  return split.communicator;
}

// docs/checkpoints.md
Outcome with_checkpoints(Communicator& world, double& x) {
  int step = 0;
  const gridcast::RankState state{{"step", step}, {"x", x}};
  for (;;) {
    Outcome outcome = counted(world).restore(state);
    if (outcome.error() == Error::no_checkpoint) outcome = counted(world).start_over(state);
    auto row = outcome ? reopen_or_split(world, "rows", outcome) : std::nullopt;
    while (outcome && step < 2) {
      outcome = world.batch([&] {
        if (smooth(world, x) && mix(row.value(), x) && mix(world, x)) count_call();
      });
      ++step;
      if (outcome) outcome = counted(world).save(state);
    }
    if (outcome) outcome = counted(world).flush();
    if (outcome.error() != Error::restore_needed) return outcome;
  }
}

// docs/batches.md
Outcome redoing_a_batch(Communicator& world, double& x) {
  for (;;) {
    double next = x;
    Outcome outcome = world.batch([&] {
      if (smooth(world, next) && mix(world, next) && smooth(world, next)) count_call();
    });
    if (outcome) x = next;
    if (outcome.error() != Error::membership_changed) return outcome;
  }
}

Outcome with_inner_calls(Communicator& world, double& x) {
  Outcome outcome;
  std::optional<Communicator> row;
  std::optional<Communicator> column;
  while (!row) row = reopen_or_split(world, "rows", outcome);
  while (!column) column = reopen_or_split(world, "columns", outcome);
  for (;;) {
    double next = x;
    gridcast::Batch batch = world.begin_batch();
    const bool is_whole = smooth(world, next) && mix(*row, next) && mix(*column, next);
    count_call();
    outcome = is_whole ? batch.end() : batch.abandon();
    if (outcome) x = next;
    if (outcome.error() != Error::membership_changed && outcome.error() != Error::refused)
      return outcome;
  }
}

// docs/api.md
Outcome counting_successes(Communicator& world, double& x) {
  const std::array mine = {x};
  Outcome sum;
  while (world.successes() < 3) {
    sum = counted(world).allreduce(mine, std::span(&x, 1), Op::sum);
    if (!sum && sum.error() != Error::membership_changed) break;
  }
  return sum;
}

}  // namespace

int main(int /*count*/, char** arguments) {
  Communicator world = gridcast::join();
  if (world.rank() == std::stoi(arguments[2]) && !world.rejoined())
    fatal_call = std::stoi(arguments[3]);
  const std::string_view loop = arguments[1];
  double x = (world.rank() + 1) / 10.0;
  const Outcome outcome = loop == "checkpoints" ? with_checkpoints(world, x)
                          : loop == "batch"     ? redoing_a_batch(world, x)
                          : loop == "inner"     ? with_inner_calls(world, x)
                                                : counting_successes(world, x);
  if (!outcome) return std::cerr << outcome << '\n', 1;
  std::cout << "bits " << std::bit_cast<std::int64_t>(x) << " after " << calls << " calls\n";
}

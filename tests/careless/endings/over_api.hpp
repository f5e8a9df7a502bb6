// How ending.cpp makes its calls on the C++ API.
#pragma once

#include "gridcast/gridcast.hpp"
#include "script.h"

class ApiJob {
 public:
  // With a table, the sum is a custom operation. Its table is the buffer's first number, and so is
  // destroyed with that.
  enum class Table : std::uint8_t { none, owned, borrowed };
  Table table = Table::none;

  Script begin(int seed) {
    const Script script = script_begin(seed, world_.rank(), world_.size(), world_.rejoined());
    while (world_.successes() == 0) {
      gridcast::Split split = world_.duplicate("later");
      later_ = std::move(split.communicator);
      if (needs_rejoin(split.outcome.error())) break;
    }
    return script;
  }

  int timestep() const { return static_cast<int>(world_.successes()); }

  // Copies would keep the node off the buffers even if exit() failed to.
  gridcast::Request start_sum(std::int64_t* buffer, std::size_t count, bool zero_copy = true) {
    gridcast::Call call =
        gridcast::Communicator::typed(gridcast::Collective::allreduce, std::span(buffer, count),
                                      std::span(buffer + count, count), 0, {}, operation(buffer));
    call.zero_copy = zero_copy && table == Table::none;
    return world_.start(call);
  }

  // A call that the others never come to, since they wait for this rank's next sum.
  gridcast::Request start_ahead() { return later_.value().start({}); }

  // False once this rank is out of the job.
  bool sum(std::int64_t* buffer, std::size_t count) {
    script_dawdle();
    const gridcast::Outcome sum = start_sum(buffer, count).wait();
    if (sum) script_judge(buffer, sum.members().data(), static_cast<int>(sum.members().size()));
    return !needs_rejoin(sum.error());
  }

 private:
  gridcast::Reduction<std::int64_t> operation(const std::int64_t* buffer) const {
    // That number is a power of two, until script_destroy() overwrites it.
    static constexpr auto kAdd = [](std::int64_t a, std::int64_t b,
                                    std::span<const std::int64_t> first) {
      return a + b + (first[0] & (first[0] - 1));
    };
    const std::span first(buffer, 1);
    if (table == Table::none) return gridcast::Op::sum;
    if (table == Table::owned) return gridcast::custom<std::int64_t>(kAdd, first, "sum");
    const auto add = [first](std::int64_t a, std::int64_t b) { return kAdd(a, b, first); };
    return gridcast::custom<std::int64_t>(add).borrowing();
  }

  gridcast::Communicator world_ = gridcast::join();
  std::optional<gridcast::Communicator> later_;
};

// One [[step]] of a workload.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <tuple>

#include "grid/shape.hpp"

namespace gridcast::workload {

// Up to `halo`, they are numbered as in Collective.
enum class StepOp : std::uint8_t {
  broadcast,
  scatter,
  gather,
  allgather,
  reduce,
  allreduce,
  reduce_scatter,
  barrier,
  halo,
  exchange,
  compute,
};
inline constexpr std::array<std::string_view, 11> kOpNames = {
    "broadcast",      "scatter", "gather", "allgather", "reduce", "allreduce",
    "reduce_scatter", "barrier", "halo",   "exchange",  "compute"};

enum class Over : std::uint8_t { all, rows, columns };
inline constexpr std::array<std::string_view, 3> kOverNames = {"all", "rows", "columns"};

// Of an exchange.
enum class Peers : std::uint8_t { eight, fold, all };
inline constexpr std::array<std::string_view, 3> kPeersNames = {"eight", "fold", "all"};

enum class RootRule : std::uint8_t { named, rotate, zipf };

inline constexpr std::array kTypes = {Type::f64, Type::f32, Type::i64, Type::i32};
inline constexpr std::array<std::string_view, 4> kTypeNames = {"f64", "f32", "i64", "i32"};
inline constexpr std::array kReductions = {Op::sum, Op::prod, Op::min, Op::max, Op::exact};
inline constexpr std::array<std::string_view, 5> kReduceNames = {"sum", "prod", "min", "max",
                                                                 "exact"};

template <class Enum, std::size_t N>
std::string_view name_in(const std::array<std::string_view, N>& names, Enum value) {
  return names.at(static_cast<std::size_t>(value));
}
std::string_view type_name(Type type);
std::string_view reduce_name(Op reduce);

struct WorkloadStep {
  static constexpr double kSkewUnit = 1e-6;

  StepOp op = StepOp::barrier;
  std::size_t count = 0;  // Elements in the whole vector, or in a side.
  RootRule root_rule = RootRule::named;
  Rank root = 0;
  std::uint64_t skew = 0;  // In kSkewUnit, so that every process gets the very same number.
  Type type = Type::f64;
  Op reduce = Op::sum;
  Over over = Over::all;
  std::uint32_t repeat = 1;
  Duration time{};
  // Gains a rehearsal of a call with one buffer, and no speed: a sum of 128 MB took 1.03 of its
  // bound either way. Off because the library must then copy the input. Turn it on where the real
  // program calls so. See journal/decisions/in-place-calls.md.
  bool in_place = false;
  Peers peers = Peers::eight;
  std::string data;       // The path of a Field, if its inputs are made from one.
  bool own_part = false;  // A sum's inputs are zero but for each rank's own slice.

  std::size_t element() const { return type == Type::f64 || type == Type::i64 ? 8 : 4; }
  std::size_t bytes() const { return count * element(); }
  bool is_exact_sum() const { return op == StepOp::allreduce && reduce == Op::exact; }
  // Of the whole vector that ranks must tell each other.
  std::size_t result_bytes() const { return is_exact_sum() ? element() : bytes(); }
  // Rounds down to whole elements, and never to nothing.
  void set_bytes(std::size_t full_size, std::size_t scale);
  bool moves_data() const { return op != StepOp::barrier && op != StepOp::compute; }
  // Only an even `compute` does not.
  bool calls_library() const { return op != StepOp::compute || skew != 0; }
  bool may_share_result() const {
    return op == StepOp::broadcast ||
           ((op == StepOp::allreduce || op == StepOp::allgather) && !in_place && !is_exact_sum());
  }
  bool rooted() const;
  bool combines() const;
  bool has_blocks() const;
  Collective collective() const;

  auto fields() {
    return std::tie(op, count, root_rule, root, skew, type, reduce, over, repeat, time, in_place,
                    peers, data, own_part);
  }
};

// Some steps in a row, which are made in turn. Their own `repeat`s count all the rounds.
struct StepLoop {
  static constexpr std::string_view kName = "loop";

  std::uint32_t first = 0;
  std::uint32_t end = 0;
  std::uint32_t rounds = 1;

  auto fields() { return std::tie(first, end, rounds); }
};

}  // namespace gridcast::workload

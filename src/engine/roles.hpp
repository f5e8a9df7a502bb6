// What each collective reads and writes on each rank.
#pragma once

#include "gridcast/types.hpp"

namespace gridcast::engine {

enum class Holds : std::uint8_t { nothing, own_block, all };

struct Role {
  Holds input = Holds::nothing;
  Holds output = Holds::nothing;
};

constexpr Role role_of(Collective collective, bool is_root) {
  const Holds on_root = is_root ? Holds::all : Holds::nothing;
  switch (collective) {
    case Collective::broadcast:
      return {on_root, is_root ? Holds::nothing : Holds::all};
    case Collective::scatter:
      return {on_root, Holds::own_block};
    case Collective::gather:
      return {Holds::own_block, on_root};
    case Collective::allgather:
      return {Holds::own_block, Holds::all};
    case Collective::reduce:
      return {Holds::all, on_root};
    case Collective::allreduce:
    case Collective::halo:
    case Collective::exchange:
    case Collective::alltoall:
    case Collective::alltoallv:
      return {Holds::all, Holds::all};
    case Collective::reduce_scatter:
      return {Holds::all, Holds::own_block};
    default:
      return {};
  }
}

constexpr bool ends_at_root(Collective collective) {
  return collective == Collective::gather || collective == Collective::reduce;
}

constexpr bool has_root(Collective collective) {
  return collective == Collective::broadcast || collective == Collective::scatter ||
         ends_at_root(collective);
}

constexpr bool has_blocks(Collective collective) {
  const Role role = role_of(collective, true);
  return role.input == Holds::own_block || role.output == Holds::own_block;
}

// Whether each rank lists its own messages.
constexpr bool has_messages(Collective collective) {
  return collective == Collective::exchange || collective == Collective::alltoallv;
}

// Whether it is planned as trades between nodes (see plan/exchange/trades.hpp).
constexpr bool has_trades(Collective collective) {
  return has_messages(collective) || collective == Collective::alltoall ||
         collective == Collective::halo;
}

// The node does not write an absent rank's block or message, or a side with no neighbour.
constexpr bool may_leave_gaps(Collective collective) {
  return collective == Collective::gather || collective == Collective::allgather ||
         has_trades(collective);
}

constexpr bool reduces(Collective collective) {
  return collective == Collective::reduce || collective == Collective::allreduce ||
         collective == Collective::reduce_scatter;
}

}  // namespace gridcast::engine

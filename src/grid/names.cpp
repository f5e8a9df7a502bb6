#include "gridcast/types.hpp"

namespace gridcast {
namespace {

template <class Enum, std::size_t N>
std::string_view look_up(const std::array<std::string_view, N>& names, Enum value) {
  const auto at = static_cast<std::size_t>(value);
  return at < N ? names[at] : "unknown";
}

}  // namespace

std::string_view name(Error error) {
  constexpr std::array<std::string_view, 13> kNames = {
      "none",    "membership_changed", "root_gone", "mismatch",       "deadline_missed",
      "evicted", "isolated",           "refused",   "restore_needed", "no_checkpoint",
      "moved",   "state_lost",         "stopped"};
  return look_up(kNames, error);
}

std::string_view name(Collective collective) {
  constexpr std::array<std::string_view, 21> kNames = {
      "broadcast",      "scatter",   "gather", "allgather", "reduce", "allreduce",
      "reduce_scatter", "barrier",   "halo",   "split",     "leave",  "exchange",
      "alltoall",       "alltoallv", "save",   "restore",   "batch",  "finish",
      "begin_timestep", "send",      "receive"};
  return look_up(kNames, collective);
}

}  // namespace gridcast

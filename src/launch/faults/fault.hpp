// What can be done to a running job. The kinds are those of workloads/FORMAT.md.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "grid/map.hpp"

namespace gridcast::launch {

enum class FaultKind : std::uint8_t {
  kill,
  pause,
  restart,
  cut,
  heal,
  reset,
  corrupt,
  slow,
  stall,
  flap
};
inline constexpr std::array<std::string_view, 10> kFaultKindNames = {
    "kill", "pause", "restart", "cut", "heal", "reset", "corrupt", "slow", "stall", "flap"};

inline bool strikes_links(FaultKind kind) { return kind >= FaultKind::cut; }
// Such a fault ends by itself, and needs no repair.
inline bool passes(FaultKind kind) {
  return kind == FaultKind::pause || kind == FaultKind::stall || kind == FaultKind::reset;
}
// Throws std::invalid_argument for a kind that needs emulated links, if they are not.
void require_possible(FaultKind kind, bool emulated);

// What a restarted node finds in its state folder. `stale` is what it held after its first start.
enum class Disk : std::uint8_t { kept, empty, stale, corrupt, full };
inline constexpr std::array<std::string_view, 5> kDiskNames = {"kept", "empty", "stale", "corrupt",
                                                               "full"};

struct Fault {
  FaultKind kind = FaultKind::kill;
  std::vector<NodeId> nodes;
  std::vector<Link> links;
  Duration duration{};  // Of a pause or a stall, or between the resets of a flapping link.
  Disk disk = Disk::kept;
  bool one_way = false;  // Only what a link's first node sends is lost.
  double share = 0;      // Of the packets that are corrupted, or of the bandwidth that is left.

  std::string describe() const;  // "restart node 530 with disk empty"
};

struct TimedFault {
  Duration after{};
  Fault fault;
};

}  // namespace gridcast::launch

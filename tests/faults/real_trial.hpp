// The random client on real processes, struck with real signals, and its history checked.
#pragma once

#include "launch/launcher.hpp"
#include "verdict.hpp"

namespace gridcast::faults {

// The faults that change members or cut links, and those that only trouble a link.
inline const std::vector<launch::FaultKind> kOutages = {
    launch::FaultKind::kill, launch::FaultKind::pause, launch::FaultKind::restart,
    launch::FaultKind::cut};
inline const std::vector<launch::FaultKind> kLinkTroubles = {
    launch::FaultKind::reset, launch::FaultKind::corrupt, launch::FaultKind::slow,
    launch::FaultKind::stall, launch::FaultKind::flap};

struct RealTrial {
  Shape shape;
  int ranks_per_node = 1;
  std::map<std::string, std::string> settings;
  std::size_t most_bytes = 64 << 10;
  launch::FaultMix mix;  // Its seed is the program's too.
  std::size_t faults = 0;
  std::filesystem::path history;     // Where to keep it, if anywhere.
  std::vector<std::string> wrapper;  // Words to put before each rank's command.
  // Whether to complain of a healthy link or port that is dropped or blamed. A host that starves a
  // node for seconds brings that about too.
  bool judges_links = false;
  bool exchanges = false;  // Whether most calls are exchanges and all-to-alls.
  bool batches = false;    // Whether most are in batches.
  bool messages = false;   // Whether ranks trade messages too.
  Holders spares;
};

Verdict run(const RealTrial& trial);

}  // namespace gridcast::faults

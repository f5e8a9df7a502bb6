// What GRIDCAST_SUMMARY=1 prints at exit: where the program's time in MPI went, who ran which calls
// and why, and whether it can gain from Gridcast.
#pragma once

#include "gridcast/gridcast.hpp"
#include "host.hpp"

namespace gridcast::mpi {

void start_counting();
bool counting();

// Counts a call, and the time until it is destroyed. It counts as taken unless it is passed on.
// All strings must be literals.
class CountedCall {
 public:
  CountedCall(const char* function, MPI_Count count, MPI_Datatype type) {
    if (counting()) begin(function, count, type);
  }
  CountedCall(const CountedCall&) = delete;
  ~CountedCall() {
    if (function_ != nullptr) end();
  }

  void pass_on(const char* reason) { reason_ = reason; }
  // It is long enough to gain, though something else may keep it with the host.
  void mark_as_long() { is_long_ = true; }

 private:
  void begin(const char* function, MPI_Count count, MPI_Datatype type);
  void end() const;

  const char* function_ = nullptr;
  const char* reason_ = "";
  bool is_long_ = false;
  std::size_t bytes_ = 0;
  std::chrono::steady_clock::time_point began_;
};

// The reasons for calls that are never offered to Gridcast. The summary adds each kind up.
inline constexpr const char* kPointToPoint = "point-to-point";
inline constexpr const char* kNeverOffered = "nonblocking, neighbourhood or one-sided";

struct OwnSummary {
  std::string report;
  bool counts_conflicts = false;
};

// Nothing if it was not counting. `world` is null where Gridcast was never joined.
std::optional<OwnSummary> stop_counting(const Communicator* world);
// Collective over the world.
void print_summary(const OwnSummary& mine);

}  // namespace gridcast::mpi

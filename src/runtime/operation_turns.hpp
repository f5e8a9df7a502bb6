// A rank's custom operations take turns, since they may share scratch space.
//
// But one may be waiting for another's call, as for a lock that is held across it. So once a use
// has taken longer than its patience and is asleep, a use of another operation may *overtake* it.
// Either may then have spoilt the other's scratch space, and a use that may be spoilt is made
// again:
//
//   the one that overtook    if the sleeper has run meanwhile, by its clock
//   the sleeper              always, and with patience for twice the time that it took. If it is
//                            overtaken all the same, it stands once two tries have agreed
//
// Uses with one signature never meet. journal/bug-operations-share-scratch-space.md has the limits.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <vector>

#include "base/codec.hpp"
#include "base/time.hpp"

namespace gridcast::runtime {

class OperationTurns {
 public:
  // Calls `use` until its result is sound.
  base::Bytes run(std::uint64_t signature, const std::function<base::Bytes()>& use);

 private:
  class Turn;

  std::mutex mutex_;
  std::condition_variable news_;
  std::vector<Turn*> waiting_;  // In the order in which they came.
  std::vector<Turn*> running_;
};

}  // namespace gridcast::runtime

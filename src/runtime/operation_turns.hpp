// Keeps a custom operation from running twice at once on one rank, since it may have scratch space
// of its own, as a Fortran routine's large local arrays are.
//
// A turn has no limit. Any would let a slow or a starved use meet the next, and give a wrong sum.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>

#include "client/unwinding.hpp"

namespace gridcast::runtime {

class OperationTurns {
 public:
  class Turn final : private client::UnwindingGuard::Exclusion {
   public:
    // Waits for those with this signature that came before.
    Turn(OperationTurns& turns, std::uint64_t signature);
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() override;

   private:
    void take() override;
    void give_up() override;

    OperationTurns& turns_;
    const std::uint64_t signature_;
    bool is_taken_ = false;
  };

 private:
  std::mutex mutex_;
  std::condition_variable news_;
  std::map<std::uint64_t, std::deque<const Turn*>> queues_;  // The first of each is running.
};

}  // namespace gridcast::runtime

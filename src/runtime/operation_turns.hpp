// A rank's custom operations take turns, in the order in which they come, since they may share
// state. A turn lasts however long the use takes: whoever overtook it could find that state half
// changed (journal/bugs/operations-share-scratch-space.md).
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>

#include "base/codec.hpp"

namespace gridcast::runtime {

class OperationTurns {
 public:
  base::Bytes run(const std::function<base::Bytes()>& use);

 private:
  class Turn;

  std::mutex mutex_;
  std::condition_variable news_;
  std::uint64_t asked_for_ = 0;
  std::uint64_t ended_ = 0;
};

}  // namespace gridcast::runtime

#include "runtime/operation_turns.hpp"

namespace gridcast::runtime {

class OperationTurns::Turn {
 public:
  explicit Turn(OperationTurns& turns) : turns_(turns) {
    std::unique_lock lock(turns_.mutex_);
    const std::uint64_t earlier = turns_.asked_for_++;
    turns_.news_.wait(lock, [&] { return turns_.ended_ == earlier; });
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() {
    const std::lock_guard lock(turns_.mutex_);
    ++turns_.ended_;
    turns_.news_.notify_all();
  }

 private:
  OperationTurns& turns_;
};

base::Bytes OperationTurns::run(const std::function<base::Bytes()>& use) {
  const Turn turn(*this);
  return use();
}

}  // namespace gridcast::runtime

#include "runtime/operation_turns.hpp"

#include "client/unwinding.hpp"

namespace gridcast::runtime {

class OperationTurns::Turn final : private client::UnwindingGuard::Exclusion {
 public:
  explicit Turn(OperationTurns& turns) : turns_(turns) {
    take();
    client::UnwindingGuard::set_exclusion_of_this_thread(this);
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() override {
    client::UnwindingGuard::set_exclusion_of_this_thread(nullptr);
    if (is_taken_) give_up();
  }

 private:
  void take() override {
    std::unique_lock lock(turns_.mutex_);
    const std::uint64_t earlier = turns_.asked_for_++;
    turns_.news_.wait(lock, [&] { return turns_.ended_ == earlier; });
    is_taken_ = true;
  }

  void give_up() override {
    const std::lock_guard lock(turns_.mutex_);
    is_taken_ = false;
    ++turns_.ended_;
    turns_.news_.notify_all();
  }

  OperationTurns& turns_;
  bool is_taken_ = false;
};

base::Bytes OperationTurns::run(const std::function<base::Bytes()>& use) {
  const Turn turn(*this);
  return use();
}

}  // namespace gridcast::runtime

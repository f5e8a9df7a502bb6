#include "runtime/operation_turns.hpp"

#include <algorithm>
#include <map>
#include <optional>

#include "client/unwinding.hpp"
#include "os/poller.hpp"
#include "os/thread_watch.hpp"

namespace gridcast::runtime {
namespace {

constexpr Duration kLeastPatience = std::chrono::seconds(1);
constexpr Duration kTimeBetweenLooks = std::chrono::milliseconds(10);

}  // namespace

class OperationTurns::Turn final : private client::UnwindingGuard::Exclusion {
 public:
  struct Record {
    bool was_overtaken = false;
    bool met_a_waking_sleeper = false;
    Duration took{};
    std::function<void()> before_keeping;
  };

  Turn(OperationTurns& turns, std::uint64_t signature, Duration patience)
      : turns_(turns), signature_(signature), patience_(patience) {
    take();
    client::UnwindingGuard::set_exclusion_of_this_thread(this);
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() override {
    client::UnwindingGuard::set_exclusion_of_this_thread(nullptr);
    if (is_taken_) give_up();
  }

  Record finish() {
    give_up();
    client::UnwindingGuard::set_exclusion_of_this_thread(nullptr);
    record_.before_keeping = std::move(before_keeping);
    return record_;
  }

 private:
  void take() override {
    std::unique_lock lock(turns_.mutex_);
    turns_.waiting_.push_back(this);
    while (!is_next()) turns_.news_.wait_for(lock, kTimeBetweenLooks);
    std::erase(turns_.waiting_, this);
    for (Turn* sleeper : turns_.running_) sleeper->record_.was_overtaken = true;
    turns_.running_.push_back(this);
    began_ = os::clock_now();
    is_taken_ = true;
  }

  void give_up() override {
    const std::lock_guard lock(turns_.mutex_);
    is_taken_ = false;
    record_.took += os::clock_now() - began_;
    std::erase(turns_.running_, this);
    for (const auto& [sleeper, cpu_time] : std::exchange(overtaken_, {})) {
      if (sleeper->thread_.cpu_time() != cpu_time) record_.met_a_waking_sleeper = true;
    }
    for (Turn* other : turns_.running_) {
      if (other->overtaken_.erase(this) > 0) other->record_.met_a_waking_sleeper = true;
    }
    turns_.news_.notify_all();
  }

  // If so, it has noted the clocks of those that it overtakes.
  bool is_next() {
    const auto may_run = [&](const Turn* turn) {
      return std::ranges::count(turns_.running_, turn->signature_, &Turn::signature_) == 0;
    };
    const auto first = std::ranges::find_if(turns_.waiting_, may_run);
    if (first == turns_.waiting_.end() || *first != this) return false;
    overtaken_.clear();
    return std::ranges::all_of(turns_.running_, [&](const Turn* turn) {
      if (os::clock_now() - turn->began_ < turn->patience_) return false;
      if (!turn->thread_.is_asleep()) return false;
      overtaken_[turn] = turn->thread_.cpu_time();
      return true;
    });
  }

  OperationTurns& turns_;
  const std::uint64_t signature_;
  const Duration patience_;
  const os::ThreadWatch thread_;
  bool is_taken_ = false;
  Time began_;
  std::map<const Turn*, std::chrono::nanoseconds> overtaken_;  // All of these are running.
  Record record_;
};

base::Bytes OperationTurns::run(std::uint64_t signature, const std::function<base::Bytes()>& use) {
  std::optional<base::Bytes> earlier;
  for (Duration patience = kLeastPatience;;) {
    Turn turn(*this, signature, patience);
    base::Bytes result = use();
    const Turn::Record record = turn.finish();
    if (!record.met_a_waking_sleeper) {
      if (!record.was_overtaken || result == earlier) {
        if (record.before_keeping) record.before_keeping();
        return result;
      }
      earlier = std::move(result);
    }
    patience = std::max(patience, 2 * record.took);
  }
}

}  // namespace gridcast::runtime

// What lies behind a process's endpoints, which is its rank in the Gridcast job: it joins, waits
// and leaves.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "ending.hpp"
#include "gridcast/provided_rank.hpp"
#include "remote_memory.hpp"
#include "transfers.hpp"

namespace gridcast::ofi {

class HostEndpoint final : public ProvidedRank {
 public:
  // Collective over the job. Throws JoinError.
  HostEndpoint() : HostEndpoint(join()) {}
  // Likewise. Messages that are still open or unreceived are dropped.
  void leave();
  // exit() would have the rank leave, and so wait for others that may be waiting for it.
  void die_at_exit();

  Communicator& world() override { return world_; }
  void sleep_while(bool (*waits)(), bool has_threads) override {
    has_threads_ = has_threads;
    host_waits_ = waits;
  }
  std::chrono::nanoseconds idle_time() override;
  void between_handlers(void (*poll)(), const std::function<void()>& work) override;
  std::optional<ReceiveNumber> take_receive_from_any_rank() override;
  bool withdraw(ReceiveNumber receive) override;
  void finish(void (*poll)()) override;
  void end_attempt(const Outcome& failure) override { ofi::end_attempt(failure); }

  // Returns `use(transfers)`, which no other thread has meanwhile.
  auto with_transfers(auto use) {
    const std::lock_guard lock(mutex_);
    return use(transfers_);
  }
  ssize_t send(const Posting& posting);
  ssize_t receive(const Posting& posting);
  void cancel(void* context);
  ssize_t read(fi_cq_tagged_entry* out, std::size_t most);  // As fi_cq_read().

  // These are for RemoteMemory. The first is collective over the job. Unless it has an endpoint of
  // its own, its completions come with those of messages.
  void open_remote_memory(bool has_own_endpoint);
  std::uint64_t ended_accesses();
  void start_access(const RemoteAccess& access, std::span<std::byte> local, Rank target,
                    void* context);
  ssize_t read_accesses(fi_cq_entry* out, std::size_t most);

 private:
  using Clock = std::chrono::steady_clock;

  explicit HostEndpoint(Communicator world);
  bool host_waits() const;
  void note_start();
  bool has_completions();
  bool is_idle();
  void advance(std::unique_lock<std::mutex>& lock, bool may_sleep);
  bool take_news(std::unique_lock<std::mutex>& lock, std::chrono::nanoseconds timeout);
  void meet(std::string_view place, const std::function<void()>& meanwhile);

  Communicator world_;
  Communicator untagged_;
  std::atomic<bool (*)()> host_waits_ = nullptr;
  std::atomic<bool> has_threads_ = false;
  bool has_finished_ = false;
  std::optional<Request> never_matched_;

  std::mutex mutex_;
  Transfers transfers_{world_, untagged_};
  Completions ended_accesses_;
  std::optional<RemoteMemory> remote_;
  std::vector<void*> labels_;  // Only to keep its memory.
  bool is_busy_ = false;       // Something has begun or ended since the last read.
  int turns_of_host_ = 0;      // So many reads return at once before the next that sleeps.
  std::optional<Clock::time_point> idle_since_;
  ReceiveNumber last_receive_ = 0;
  int between_handlers_ = 0;  // So many threads are, and reads find nothing meanwhile.
  std::thread::id handler_;   // The thread that made the last read, if that found completions.
};

}  // namespace gridcast::ofi

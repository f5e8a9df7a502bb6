// A node's ranks that are other processes, and the way to all ranks' buffers. The first is one only
// if it needs a second process (bootstrap/input_note.hpp).
#pragma once

#include <map>

#include "checkpoint/partner_choices.hpp"
#include "grid/event.hpp"
#include "os/poller.hpp"
#include "runtime/inbox.hpp"
#include "runtime/local_stage.hpp"
#include "runtime/meetings.hpp"
#include "runtime/message_queue.hpp"
#include "runtime/rank_operations.hpp"
#include "runtime/record_shelf.hpp"

namespace gridcast::runtime {

class LocalRanks final : public ThreadedMemory {
 public:
  using Order = std::pair<engine::Slot, engine::Command>;

  // The node leader's notices go to `inbox`.
  LocalRanks(const config::Settings& settings, os::Poller& poller, transport::LinkThreads& threads,
             Inbox& inbox);

  void attach(engine::Slot slot, pid_t process, os::Descriptor socket);
  // If a second process has attached, the first rank's notices go there from now on.
  bool pass_first_rank_on();
  std::vector<Rank> missing() const;
  // Whether some rank will stay missing, since this process had no descriptor for its memory.
  bool lacks_descriptors() const { return lacks_descriptors_; }

  // The commands that had come by `now`. They last until the next call. Ends this process if a rank
  // has died.
  std::span<Order> take_orders(Time now);
  // Whether a rank has said or done anything since then. It makes no system call.
  bool has_news() const;
  // Has such news wake the poller, once. A driver that keeps looking for it needs no wake-up.
  void ask_for_wake_up();
  void stay_awake();
  void wake_movers() {
    if (shared_) shared_->stages.wake_movers();
  }
  using ThreadedMemory::list_working_set;
  void list_working_set(base::WorkingSet& set) const {
    set.add(*this);
    if (shared_) set.add(shared_->board.bell);
  }
  // When to call that again, if nothing comes.
  Time next_look() const { return ranks_.empty() ? kNever : next_look_; }
  // A rank hears an outcome only after its custom operations for that communicator have returned.
  void notify(engine::Slot slot, engine::Notice&& notice);
  // Null unless the ranks may meet. It is open only between recoveries.
  std::shared_ptr<MeetingRoom> meeting_room() const { return shared_ ? shared_->room : nullptr; }
  std::shared_ptr<checkpoint::SharedChoice> shared_choice() const {
    return shared_ ? shared_->choice : nullptr;
  }
  std::shared_ptr<HeapView> heap() const { return shared_ ? shared_->heap : nullptr; }
  std::shared_ptr<HeapView> heap_with_rings() const {
    return shared_ && shared_->mail_rings ? shared_->heap : nullptr;
  }
  void observe(const Event& happened);
  // These three are engine::Host's.
  bool is_silent(engine::Slot slot) const;
  bool is_behind(engine::Slot slot, engine::CommunicatorId communicator) const;
  std::optional<Time> operation_began(engine::Slot slot, engine::CommunicatorId communicator) const;
  // Closes the lines of any ranks that the node has not seen off, which ends them.
  void dismiss() { ranks_.clear(); }

  std::unique_ptr<engine::Staging> open_staging(std::span<const engine::LocalCall> calls,
                                                bool combines, std::size_t output_size) override;
  engine::Combined start_combining(engine::Slot slot, const engine::CollectiveArgs& call,
                                   const engine::Operands& operands) override;
  Payload allocate_for_record(std::size_t size) override { return shelf_.allocate(size); }
  std::size_t room_for_record(std::size_t held) const override { return shelf_.room(held); }
  void shelve(const Payload& bytes) override { shelf_.shelve(bytes); }
  std::optional<Payload> read_shelved(const Payload& bytes, std::size_t offset,
                                      std::size_t size) override {
    return RecordShelf::read(bytes, offset, size);
  }

 private:
  // What a node with several ranks shares with them.
  struct Shared {
    Shared(engine::Slot slots, os::Poller& poller, ThreadedMemory& memory);

    std::shared_ptr<SharedHeap> heap = std::make_shared<SharedHeap>();
    std::shared_ptr<SharedBlock> first_block;
    NodeBoard& board;
    os::Descriptor wake_fd = os::make_wake_fd();
    os::Poller::Watch wake_watch;
    // While the bell is as this left it, no rank has said or done anything new.
    std::optional<std::uint32_t> quiet_ticket;
    bool has_line_fired = false;
    LocalStages stages;
    std::shared_ptr<MeetingRoom> room;
    std::shared_ptr<checkpoint::SharedChoice> choice;  // Only with checkpoints.
    std::shared_ptr<SharedBlock> mail_rings;
  };
  struct Attached {
    Attached(pid_t its_process, os::Descriptor socket, os::Poller& poller, Shared& shared,
             engine::Slot slot);

    void send(const ToRank& message);

    os::Descriptor process;
    LocalRankSocket line;
    NodeBoard::Seat& seat;
    const bool shares_core;
    QueueWriter outgoing;
    // Both once the rank has sent its heap.
    std::optional<HeapView> heap;
    std::optional<QueueReader> incoming;
    // Both until the rank has been seen off.
    std::optional<os::Poller::Watch> watch;
    std::optional<os::Poller::Watch> end_watch;
    bool had_gone = false;  // At the last look.
    Duration silence{};     // For which it has neither caught up with its line nor said anything.
  };
  // One rank's operations for one communicator, which it answers in order.
  struct Combining {
    std::deque<engine::Combined> results;
    Time first_began;
  };

  bool is_quiet() const;
  // Returns whether there was anything to hear.
  bool hear(engine::Slot slot, Attached& rank);
  void read_socket(engine::Slot slot);
  void look_after(engine::Slot slot);
  void note_silence(engine::Slot slot);
  void count_upset();  // See client/meeting_rules.hpp.
  void take_result(engine::Slot slot, const OperationResult& result);
  [[noreturn]] void lose_node(const std::string& why) const;
  [[noreturn]] void lose_rank(engine::Slot slot) const;
  [[noreturn]] void halt_for(engine::Slot slot);

  const config::Settings& settings_;
  os::Poller& poller_;
  std::optional<Shared> shared_;
  std::map<engine::Slot, Attached> ranks_;
  std::map<engine::Slot, Attached> seen_off_;
  std::vector<Order> orders_;
  bool lacks_descriptors_ = false;
  bool may_have_silent_ranks_ = false;
  bool has_moved_ = false;
  bool has_first_rank_ = true;  // In this process.
  Time next_look_;
  std::map<std::pair<engine::Slot, engine::CommunicatorId>, Combining> combining_;
  RankOperations first_ranks_operations_;
  RecordShelf shelf_{settings_};
};

}  // namespace gridcast::runtime

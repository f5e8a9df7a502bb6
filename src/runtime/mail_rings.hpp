// The rings of client/local_mail.hpp, in the node's SharedHeap. No side ever waits for the other or
// takes a lock, so either may be stopped. A ring's pages are touched only once it is used.
//
// A record is whole cache lines, and begins with a word that is 0 until it is complete. So a reader
// that waits watches the very line that will bring the message.
#pragma once

#include "base/working_set.hpp"
#include "client/local_mail.hpp"
#include "runtime/node_board.hpp"

namespace gridcast::runtime {

class MailRings final : public client::LocalMail {
 public:
  // Of the block for all rings, which must be zeros at first. 0 if this process should have none.
  static std::size_t bytes_for(Slot slots);

  // `wake_leader` ends the wait of the leader's poller.
  MailRings(std::shared_ptr<HeapView> heap, Slot slots, Slot own,
            std::function<void()> wake_leader);

  std::size_t longest_record() const override { return capacity_ / 8; }
  bool put(Slot to, const engine::Envelope& envelope, std::span<const std::byte> bytes) override;
  Record* next() override;

  // The rest are for any thread.
  bool has_news() const;
  // Returns whether there was news in that time. It spins only if ranks may.
  bool spin_for_news(Duration longest) const;
  os::Bell& bell() const { return board_.seat(own_).bell; }
  void list_working_set(base::WorkingSet& set) const;

 private:
  struct Door;
  struct RingEnd;
  struct RecordHead;
  struct Outlet {
    std::uint64_t written = 0;
    std::uint64_t read = 0;  // As last seen.
  };
  struct Inlet {
    Slot from = 0;
    std::byte* ring = nullptr;
    std::atomic<std::uint64_t> read = 0;
  };

  static std::size_t capacity_for(Slot slots);
  static std::size_t door_bytes(Slot slots);
  Door& door(Slot slot) const;
  std::atomic<bool>* callers(Slot slot) const;
  RingEnd& end(Slot from, Slot to) const;
  std::byte* ring(Slot from, Slot to) const;
  bool has_room(Slot to, std::size_t size);
  void wake(Slot slot);
  void free_record();
  bool read_record(Inlet& inlet);

  const std::shared_ptr<HeapView> heap_;
  NodeBoard& board_;
  const Slot slots_;
  const Slot own_;
  const std::size_t capacity_;
  std::byte* const start_;
  const std::function<void()> wake_leader_;
  std::vector<Outlet> outlets_;  // By slot.
  std::vector<Inlet> inlets_;    // Only the first `open_inlets_`.
  std::atomic<Slot> open_inlets_ = 0;
  std::atomic<Slot> writers_counted_ = 0;
  Slot turn_ = 0;
  Record record_;
  Inlet* lent_ = nullptr;  // Whose record that is.
  std::size_t lent_bytes_ = 0;
};

}  // namespace gridcast::runtime

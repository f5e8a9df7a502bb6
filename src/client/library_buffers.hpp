// The two kinds of memory that a program gets from the library, and the register by which a call
// knows them from their addresses.
//
// A shared result is one piece of memory for a node, of which each rank has a read-only view. The
// node writes it as the output of its first rank's call, and the others' calls have no output.
//
// Invariants:
//
// 1. The node writes a result only while every one of its ranks has an open call that names it. For
//    it begins a call only once all its ranks have made it, the communicator holds whole nodes, and
//    the result's key is part of the call's signature.
// 2. A failure may reach one rank while another has yet to call, and still reads the last result.
//    So nobody zeroes the memory. The rank hides it behind zeros, until a call of its own succeeds.
//    Whatever a node then writes, even one that was stopped and given up, that rank does not see.
// 3. So a node's ranks may see different things, and an allgather must leave each its own absent
//    ranks' blocks. The node clears those only if no rank sees its memory. A rank that did not, and
//    has other bytes there, gets a copy of its own for as long as that is so.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>

namespace gridcast::client {

// Every call that uses it holds it, so its program cannot free it under the node.
class LibraryBuffer {
 public:
  virtual ~LibraryBuffer() = default;

  virtual std::span<std::byte> bytes() const = 0;
  // These two are for a node in another process. Where that finds the buffer, if it can.
  virtual std::optional<std::uint64_t> place_for_node() const { return std::nullopt; }
  // From now on the node sees nothing that the rank writes, nor the rank what it has written over.
  virtual void withdraw_from_node() noexcept {}

  bool holds(std::span<const std::byte> part) const;
};

// Zeros, which only this process can reach. Throws std::bad_alloc.
std::shared_ptr<LibraryBuffer> allocate_privately(std::size_t size);

// It is hidden at first.
class ResultView : public LibraryBuffer {
 public:
  explicit ResultView(std::uint64_t its_key) : key(its_key) {}

  // What the node writes. Empty unless this is its first rank.
  virtual std::span<std::byte> node_output() const = 0;
  bool is_shown() const { return is_shown_; }
  bool is_hidden() const { return !is_shown_ && !is_restored_; }
  struct Gap {
    std::size_t offset = 0;
    std::size_t size = 0;
  };
  // A success leaves the `gaps` as this rank has seen them.
  void settle(bool success, std::span<const Gap> gaps = {}) noexcept {
    if (success && !is_shown_ && !gaps.empty() && copies_around(gaps)) return;
    const bool was_shown = is_shown_.exchange(success);
    const bool was_restored = is_restored_.exchange(false);
    if (success) return show(was_shown);
    if (was_shown || was_restored) hide();
  }
  // For one that is hidden. Until the next settle(), the rank sees what `write` puts there.
  using Writer = std::function<void(std::byte*)>;
  void restore(const Writer& write) noexcept {
    is_restored_ = true;
    cover_with(write);
  }

  const std::uint64_t key;  // Of its name and size.

 private:
  virtual void show(bool is_shown_already) = 0;
  virtual void hide() = 0;
  virtual void cover_with(const Writer& write) = 0;
  // If the node has other bytes in the gaps, this restore()s all the rest, and returns true.
  virtual bool copies_around(std::span<const Gap> /*gaps*/) { return false; }

  std::atomic<bool> is_shown_ = false;
  std::atomic<bool> is_restored_ = false;
};

// Guarded by the session's lock, but for any().
class LibraryBuffers {
 public:
  bool any() const { return any_.load(std::memory_order_relaxed); }
  void add(const std::shared_ptr<LibraryBuffer>& buffer);
  // These give null if there is none.
  std::shared_ptr<LibraryBuffer> overlapping(std::span<const std::byte> bytes) const;
  std::shared_ptr<ResultView> result(std::uint64_t key) const;

 private:
  std::map<const std::byte*, std::weak_ptr<LibraryBuffer>> by_start_;
  std::atomic<bool> any_ = false;
};

}  // namespace gridcast::client

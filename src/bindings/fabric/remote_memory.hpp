// libfabric's reads, writes and atomics, on which alone Open MPI 5 can make windows. MPICH makes
// them of messages, but only reads get a long one across safely. The caller holds the rank's lock.
//
//   origin                         target, whenever it is inside MPI
//   the access, on `accesses` ->
//   a write's bytes           ->   receives them into its memory
//                             <-   answers: with nothing, a read's bytes, or an atomic's old value
//
// The last two go on `bodies`, and their tags hold the origin's number for the access. An address
// is the target's own. The origin's MPI has checked that it lies in a window.
#pragma once

#include <rdma/fi_domain.h>

#include <unordered_map>

#include "completions.hpp"
#include "gridcast/gridcast.hpp"

namespace gridcast::ofi {

struct RemoteAccess {
  enum class Kind : std::uint64_t { read, write, add, swap, compare_and_swap };

  Kind kind = Kind::read;
  std::uint64_t address = 0;
  std::uint64_t size = 0;  // 4 or 8, for an atomic.
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
  std::uint64_t number = 0;
};

class RemoteMemory {
 public:
  RemoteMemory(Communicator accesses, Communicator bodies, Completions& completions)
      : accesses_(std::move(accesses)), bodies_(std::move(bodies)), completions_(completions) {}

  // `local` is a write's source, or else where the answer goes. An atomic need have none.
  void start(RemoteAccess access, std::span<std::byte> local, Rank target, void* context);
  std::uint64_t ended() const { return ended_; }  // Of those that it has started.

  const Communicator& accesses() const { return accesses_; }
  bool take_access();          // Returns whether one had come.
  bool on_ended(void* label);  // Returns whether that was one of these.
  bool is_idle() const { return steps_.empty(); }

 private:
  // One message, and what follows it.
  struct Step {
    std::optional<Request> request;
    RemoteAccess access;  // It is the buffer too, of an access or of an old value.
    std::function<void(const RemoteAccess&)> then;
  };

  Step& add_step(const RemoteAccess& access, std::function<void(const RemoteAccess&)> then = {});
  void send(Step& step, Communicator& on, std::span<const std::byte> bytes, Rank to, Tag tag);
  void receive(Step& step, Communicator& on, std::span<std::byte> room, Rank from, Tag tag);
  void serve(const RemoteAccess& access, Rank origin);

  Communicator accesses_;
  Communicator bodies_;
  Completions& completions_;
  std::uint64_t ended_ = 0;
  std::unordered_map<void*, std::unique_ptr<Step>> steps_;
  std::uint64_t last_number_ = 0;
};

}  // namespace gridcast::ofi

// A local rank's buffers, which its leader reads and writes, and which the rank can take back even
// while the leader is stopped.
//
// A leader may be stopped between any two instructions, so it is not enough that it looks at a flag
// first. But both processes hold one open file on the rank's memory, and so share its offset:
//
//   leader: seek to the buffer, see that the gate is open, and read or write at the file's offset
//   rank:   shut the gate, and seek to 0, where nothing is mapped
//
// The kernel lets no seek overlap a read or a write. So once the rank's has returned, a leader that
// is past the gate fails, and looks again. It cannot give up a call in the midst of a step, and
// must send no junk. So it goes on with copies of the buffers, until it has heard the rank's word.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "engine/commands.hpp"
#include "os/descriptor.hpp"

namespace gridcast::runtime {

// The rank's side. It must outlive the leader's last look.
class LentMemory {
 public:
  engine::Address gate() const { return reinterpret_cast<engine::Address>(&gate_); }

  // Returns false, and changes nothing, if the buffers cannot be copied. They may overlap.
  bool take_back(const os::Descriptor& own_memory, std::vector<std::span<const std::byte>> buffers);
  // Once the leader has finished all calls that had those buffers.
  void lend_again();

  // These two are the leader's side. They are false, with errno set, if any byte is out of reach.
  static bool read(const os::Descriptor& memory, engine::Address gate, engine::Address address,
                   std::span<std::byte> bytes);
  static bool write(const os::Descriptor& memory, engine::Address gate, engine::Address address,
                    std::span<const std::byte> bytes);

 private:
  enum class Access : std::uint8_t { direct, wait, copies };
  struct Detour {
    engine::Address buffer = 0;
    std::size_t size = 0;
    engine::Address copy = 0;
  };
  struct Gate {
    std::atomic<Access> access = Access::direct;
    std::array<std::uintptr_t, 2> detours{};  // Where they are, and how many.
  };

  template <class Call, class Byte>
  static bool cross(Call call, const os::Descriptor& memory, engine::Address gate,
                    engine::Address address, std::span<Byte> bytes);
  static engine::Address copy_of(const os::Descriptor& memory, engine::Address gate,
                                 engine::Address address);

  Gate gate_;
  std::vector<Detour> detours_;
  std::vector<std::unique_ptr<std::byte[]>> copies_;
};

}  // namespace gridcast::runtime

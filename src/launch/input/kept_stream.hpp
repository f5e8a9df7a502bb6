// Standard input that is a pipe or a socket, which can be read only once. This keeps what has been
// read of it, so that each reader gets it from its first byte, through a pipe of its own.
//
// A thread looks at the next bytes without taking them, and offers them to the readers. It takes
// them only once one has read them. So whatever a job leaves unread is there for the next command.
//
// If rank 0 has read another stream before, this one must begin as that did. Readers get nothing
// until that is known. If it is too long to keep, they get all but its last bytes.
//
// Invariant: a reader's pipe is closed only after the stream's last byte.
#pragma once

#include <list>
#include <mutex>
#include <string>
#include <thread>

#include "base/checksum.hpp"
#include "launch/input/input_facts.hpp"
#include "os/descriptor.hpp"

namespace gridcast::launch {

class KeptStream {
 public:
  static constexpr std::size_t kMostKept = 64 << 20;
  static constexpr std::size_t kHeadBytes = 4096;

  struct Progress {
    std::string head;  // The first bytes that have come.
    bool was_read = false;
    bool has_ended = false;
    bool has_failed = false;  // After some bytes. Readers then wait for ever.
    bool differs = false;     // From what it must begin with. Likewise.
    InputPrefix offered = {};
  };

  explicit KeptStream(bool is_socket);  // Throws std::system_error.
  KeptStream(const KeptStream&) = delete;
  ~KeptStream();

  Progress progress();
  // Empty if some of it is gone. Throws std::system_error.
  os::Descriptor open_afresh(const InputPrefix& expected);
  // From now on it reads on by itself whenever it has no reader.
  void drain();
  // If no byte has come yet, the stream counts as empty from now on.
  void end_if_idle();

 private:
  struct Pipe {
    Pipe();
    os::Descriptor out;
    os::Descriptor in;
  };
  struct Reader {
    os::Descriptor pipe;
    std::size_t sent = 0;
    int unread = 0;
  };

  void serve();
  void wake() const;
  std::string fetch(std::size_t most, bool takes);
  void look_ahead();
  void take_up_to(std::size_t place);
  std::uint64_t checksum_up_to(std::size_t place) const;
  void compare();
  void follow_readers();
  void feed_readers();

  const bool is_socket_;
  const Pipe passage_;  // Bytes can be looked at only by a copy into another pipe.
  const os::Descriptor alarm_;

  std::mutex mutex_;  // For the rest.
  Progress progress_;
  std::size_t taken_ = 0;
  std::string kept_;  // All that was taken, while it is whole.
  bool is_whole_ = true;
  base::RunningChecksum of_taken_;
  InputPrefix expected_;
  bool is_comparing_ = false;
  std::size_t offered_ = 0;  // The most that any reader has been sent.
  std::string ahead_;        // What follows that.
  std::list<Reader> readers_;
  bool drains_ = false;
  bool stops_ = false;
  std::thread thread_;
};

}  // namespace gridcast::launch

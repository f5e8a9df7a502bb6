// One direction of a link in shared memory: a ring of frame headers, and an arena for long bodies.
// The sender copies every byte in. The receiver lends a body to its node where it lies.
#pragma once

#include <atomic>
#include <vector>

#include "transport/connection.hpp"
#include "transport/frame.hpp"

namespace gridcast::transport {

struct Inlet;
struct Lender;
class SideStreams;

// Whether a frame has crossed in the last few wake-ups, so that another is likely to.
class Activity {
 public:
  void note_frame() { wake_ups_left_ = 6; }
  bool lasts_another_wake_up() const { return wake_ups_left_ > 0 && wake_ups_left_-- > 0; }

 private:
  mutable int wake_ups_left_ = 0;
};

class ShmRingWriter {
 public:
  explicit ShmRingWriter(ShmRingFiles files);

  // False if there is no room until the receiver has looked. One slot is kept for a last word.
  bool write(const fabric::Packet& packet, bool corrupt, std::uint32_t place = 0,
             bool is_last_word = false);
  // Sees to it that the receiver looks by then at what has been written, and wakes it no sooner.
  void wake_reader_by(Time time);
  void list_working_set(base::WorkingSet& set) const;

 private:
  struct Lease {
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t number = 0;
  };
  std::optional<Lease> lease(std::size_t size);

  ShmRingFiles files_;
  std::shared_ptr<Inlet> shm_ring_;
  std::uint64_t written_ = 0;
  std::vector<Lease> leases_;  // By offset.
  std::uint64_t leased_ = 0;   // A bit for each number in use.
  Time timer_time_;
  std::uint64_t timer_covers_ = 0;  // The alarm is needed until this many frames are read.
  Activity activity_;
};

class ShmRingReader {
 public:
  explicit ShmRingReader(const ShmRingFiles& files);

  // Adds what has been written. False if any of it is unsound, or if a payload that was left to
  // Block::is_intact() has proved so since.
  bool read(std::vector<fabric::Packet>& packets, SideStreams* in_order_with = nullptr);
  bool has_frames() const;
  // Promises to read again by then. False if there is something to read already.
  bool rest_until(Time time);
  void list_working_set(base::WorkingSet& set) const;

 private:
  std::optional<fabric::Packet> read_one(std::uint32_t& place);

  std::shared_ptr<Inlet> shm_ring_;
  std::shared_ptr<Lender> lender_;
  bool lends_ = false;  // The last frames had long bodies.
  std::uint64_t read_ = 0;
  Activity activity_;
};

}  // namespace gridcast::transport

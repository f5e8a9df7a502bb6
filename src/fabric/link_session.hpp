// Go-back-N on one link, so that a reset, a corrupt packet or a short cut needs no new map.
//
// Every packet carries three numbers:
//
//   session       Both ends begin a session together, and count from 0 in it. A session outlives
//                 the driver's connections. Numbered packets of any other session are dropped.
//   number        How many numbered packets went before it. So any packet can reveal a gap.
//   acknowledged  How many numbered packets its sender has received in order.
//
// The sender keeps each numbered packet until it is acknowledged, but of a data packet it keeps
// only the header. If that has to be sent again, it goes on to its reader in the lost packet's
// place, and the reader asks the writer for the bytes. So routers seldom hold a payload for
// resending.
//
// That way data must find all the links of its route working at once, which those that keep having
// outages may never do. So after an outage a link keeps copies of its next few data packets too.
#pragma once

#include <optional>
#include <utility>

#include "base/fifo.hpp"
#include "fabric/packet.hpp"

namespace gridcast::fabric {

class LinkSession {
 public:
  struct Unacknowledged {
    Packet packet;
    std::size_t data_bytes = 0;  // Of the payload that it first had.
    bool is_bare = false;        // It has been sent again without that.
  };

  // A run of losses: data has had to be sent again without its bytes, and nothing as long has been
  // seen to cross since.
  struct LostData {
    std::size_t bytes = 0;    // Of the longest packet.
    std::uint64_t times = 0;  // That data or a trial has been lost.
    bool is_watched = false;  // By membership::FullSizeTest, which so tells it from the last.
  };

  // Forgets all that the last session had sent and received.
  void begin(std::uint32_t id) { *this = LinkSession(id); }
  explicit LinkSession(std::uint32_t id = 0) : id_(id) {}

  // Numbers a packet that is about to cross the link for the first time.
  void send(Packet& packet);
  // Takes note of any packet's numbers. False for one that must be dropped.
  bool receive(const Packet& packet);
  // An acknowledgement that came by another way.
  void acknowledge(std::uint32_t session, std::uint32_t count);

  // Notes that all unacknowledged packets are being sent again.
  void go_back();
  std::optional<LostData>& lost_data() { return lost_data_; }
  void on_crossed(std::size_t bytes) {
    if (lost_data_ && bytes >= lost_data_->bytes) lost_data_.reset();
  }
  // The longest payload that has come since this was last asked.
  std::size_t take_longest_received() { return std::exchange(longest_received_, 0); }
  void on_outage() { copies_to_keep_ = kCopiesAfterOutage; }
  // A copy is sent only once, since a link may be losing just the long packets.
  void drop_copies();
  // Whether new data must wait. On a link that keeps failing, data that was sent behind a long row
  // of resent packets would be lost with them every time, and only its headers would ever arrive.
  bool is_catching_up() const { return resent_ > kMostResentAhead; }

  std::uint32_t id() const { return id_; }
  std::uint32_t sent() const {
    return acknowledged_ + static_cast<std::uint32_t>(unacknowledged_.size());
  }
  std::uint32_t received() const { return received_; }
  std::uint32_t acknowledged() const { return acknowledged_; }
  // Whether the next packet in order is known to have been lost.
  bool has_gap() const { return has_gap_; }
  const base::Fifo<Unacknowledged>& unacknowledged() const { return unacknowledged_; }
  std::size_t unacknowledged_data_bytes() const { return data_bytes_; }
  std::size_t unacknowledged_bytes_in_transit() const { return bytes_in_transit_; }  // Of those.

 private:
  static constexpr std::size_t kMostResentAhead = 16;
  static constexpr std::size_t kCopiesAfterOutage = 32;

  std::uint32_t id_;
  std::uint32_t received_ = 0;
  bool has_gap_ = false;
  std::size_t longest_received_ = 0;
  std::uint32_t acknowledged_ = 0;
  base::Fifo<Unacknowledged> unacknowledged_;  // Numbered from `acknowledged_`.
  std::size_t data_bytes_ = 0;
  std::size_t bytes_in_transit_ = 0;
  std::size_t copies_to_keep_ = 0;
  std::size_t resent_ = 0;  // How many of them have been sent more than once.
  std::optional<LostData> lost_data_;
};

}  // namespace gridcast::fabric

// Decides which of a node's data packets go coded. No answer depends on that, so each node decides
// by itself. With `compress` on, a packet that came coded goes on as it came. Any other is coded
// if:
//
//   1. the port is slow, so that coding a packet takes a small part of the time that it saves;
//   2. the node sends about as many plain bytes as its port could carry raw, which proves that it
//      loses nothing, or else it gets a core when it wants one; and
//   3. the bytes shrink by enough to pay for that, and by a quarter if the port is seen not to set
//      the pace. After some that do not, it looks at fewer and fewer, down to one in 16.
//
// An emulated port's rate is its setting. A real one may be far faster than that, so it counts as
// slow only once long calls have shown it to be. See journal/decisions/coding.md.
#pragma once

#include "engine/node.hpp"

namespace gridcast::engine {

class PacketCoder {
 public:
  static constexpr std::size_t kLeastBytes = 2048;
  static constexpr double kFastestPort = 320e6;  // In bytes a second: 2.5 Gbit/s.

  PacketCoder(const NodeConfig& config, Host& host) : config_(config), host_(host) {}

  // What to send in place of `plain`, if anything.
  std::optional<Payload> encode(const Payload& plain, Time call_began, Time now);
  // Empty unless it is a right packet of at most so many bytes.
  Payload decode(Payload coded, std::size_t most_bytes);

  // Of every data packet of the node's own that its port takes.
  void count(std::size_t plain_bytes, std::size_t sent_bytes) {
    total_.plain += plain_bytes;
    total_.sent += sent_bytes;
  }
  // Of those of long calls on real links, and with no bytes as such a call ends.
  void time_port(std::size_t plain_bytes, std::size_t sent_bytes, Time call_began, Time now);

  std::uint64_t plain_bytes() const { return total_.plain; }
  std::uint64_t sent_bytes() const { return total_.sent; }

 private:
  struct Bytes {
    std::uint64_t plain = 0;
    std::uint64_t sent = 0;
  };

  double port_rate() const;  // In bytes a second. Infinite while a real port's is unknown.
  void note_pace(std::size_t plain_bytes, Time call_began, Time now);

  const NodeConfig& config_;
  Host& host_;
  Bytes total_;
  std::size_t unseen_ = 0;       // Packets to let by before the next look,
  std::size_t next_unseen_ = 0;  // and after it, if that finds nothing.
  Bytes sample_;
  Duration sample_time_{};
  Time timed_until_;
  std::optional<double> real_rate_;  // The highest of the recent samples.
  // Between the packets of one call, so without the waits for its first byte and for its end.
  Time last_packet_at_;
  Duration paced_time_{};
  std::size_t paced_bytes_ = 0;
  std::optional<bool> fills_raw_port_;
  bool has_warned_ = false;
};

}  // namespace gridcast::engine

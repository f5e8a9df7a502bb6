// Connections between hosts, as the gossip sees them. cluster/switchboard.hpp has the real ones.
#pragma once

#include <functional>
#include <memory>

#include "base/codec.hpp"
#include "base/time.hpp"

namespace gridcast::launch {

// It carries whole messages, in order, until it breaks. Nothing here blocks.
class PeerConnection {
 public:
  virtual ~PeerConnection() = default;

  virtual void wake() = 0;  // There is more to send.
  // Sends what there still is, and closes once the other side has done so too.
  virtual void finish() = 0;
  virtual void close() = 0;

  virtual bool open() const = 0;
  // Whether the other side has answered as a launcher does, and whether it has the key.
  virtual bool greeted() const = 0;
  virtual bool proven() const = 0;
  virtual bool found_nobody() const = 0;  // The call was refused.
  // Counts a tick, and returns how many have passed since bytes last came.
  virtual int tick() = 0;
};

// The gossip's end of a connection. A connection that is closed uses neither function.
struct ConnectionEnd {
  std::function<void(std::span<const std::byte> message, Time now)> receive;
  std::function<std::optional<base::Bytes>(Time now)> next;  // Whenever it can take a message.
};

class PeerNetwork {
 public:
  virtual ~PeerNetwork() = default;

  virtual std::shared_ptr<PeerConnection> call(std::size_t machine, ConnectionEnd end) = 0;
  virtual void stop_listening() = 0;
};

}  // namespace gridcast::launch

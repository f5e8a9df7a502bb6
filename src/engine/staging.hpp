// How a node reaches buffers that lie in other processes: their ranks copy and combine the bytes
// for it, so they come and go a little later. Each call that has such buffers gets one of these.
#pragma once

#include "base/working_set.hpp"
#include "engine/commands.hpp"
#include "fabric/payload.hpp"

namespace gridcast::engine {

// Empty until the driver has the result. It then advances the node.
using Combined = std::shared_ptr<std::optional<fabric::Payload>>;

struct LocalCall {
  Slot slot = 0;
  Rank rank = 0;
  const CollectiveArgs* issue = nullptr;
};

// Bytes of a rank's buffer, and where they lie in a payload.
struct RankBytes {
  Slot slot = 0;
  Address address = 0;
  std::size_t offset = 0;
  std::size_t size = 0;
};

// Pieces may be of any of the call's ranks. Once this is destroyed, no more of them are begun.
class Staging {
 public:
  enum class Source : std::uint8_t { input, output };

  virtual ~Staging() = default;

  // In a call that combines, every rank has a piece for each byte of the input, and they are
  // combined in rank order. The output is read after all that was delivered to it before.
  virtual Combined fetch(std::span<const RankBytes> pieces, std::size_t size, Source source) = 0;
  virtual void deliver(std::span<const RankBytes> pieces, const fabric::Payload& payload) = 0;
  // Of a call whose digest lacks its input, as a base::BlockChecksum. It is there by the time that
  // the fetches of all the input have come.
  virtual std::optional<std::uint64_t> checksum_of_input(Slot slot) const = 0;
  // For more deliveries. The ranks make room by themselves, whatever else the call waits for.
  virtual bool has_room() const = 0;
  virtual bool has_delivered_all() const = 0;
  // Only this changes what the others have returned. If it returns false, the driver advances the
  // node when there is more: a fetch, room, or with `is_ending` the last delivery.
  virtual bool advance(bool is_ending) = 0;
  virtual void list_working_set(base::WorkingSet& set) const = 0;
};

}  // namespace gridcast::engine

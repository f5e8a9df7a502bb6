// How a node reaches its ranks' buffers. The engine never looks inside a payload, so a simulation
// can put provenance there instead of bytes.
#pragma once

#include <numeric>

#include "base/working_set.hpp"
#include "engine/staging.hpp"

namespace gridcast::engine {

using fabric::Payload;

// Each inner list is combined from left to right, and then their results are, likewise.
using Operands = std::vector<std::vector<Payload>>;

template <class T, class Operation>
T fold(const std::vector<std::vector<T>>& operands, Operation operation) {
  std::vector<T> results;
  results.reserve(operands.size());
  for (const std::vector<T>& list : operands) {
    results.push_back(std::accumulate(list.begin() + 1, list.end(), list.front(), operation));
  }
  return std::accumulate(results.begin() + 1, results.end(), results.front(), operation);
}

// result = left (op) right, for each element. An operand is the result, or does not overlap it.
void combine_built_in(Type type, Op op, std::span<std::byte> result, const std::byte* left,
                      const std::byte* right);
// A longer output is out of the cache when the program comes to read it.
inline constexpr std::size_t kCachedOutputBytes = 2 << 20;
// Into a rank's output, of which these bytes are a part.
void copy_to_output(std::span<const std::byte> bytes, Address to, std::size_t output_size);

inline constexpr std::array<std::byte, 16 << 10> kZeros{};

class Memory {
 public:
  virtual ~Memory() = default;

  virtual Payload read(Slot slot, Address address, std::size_t size) = 0;
  virtual void write(Slot slot, Address address, const Payload& payload,
                     std::size_t output_size) = 0;
  virtual void zero(Slot slot, Address address, std::size_t size);
  // left (op) right, with the operation of the call that `slot` made. The result takes the
  // place of an operand that nothing else holds.
  virtual Payload combine(Slot slot, const CollectiveArgs& call, Payload left, Payload right) = 0;
  // For Op::custom, which is the program's own code and may take any time. A driver with a real
  // clock runs it elsewhere, and holds back the communicator's outcomes until it has returned.
  virtual Combined start_combining(Slot slot, const CollectiveArgs& call,
                                   const Operands& operands) = 0;
  virtual Payload join(std::span<const Payload> parts) = 0;
  // See packet_coder.hpp. Nothing if the bytes do not look as if they would shrink.
  virtual std::optional<Payload> encode(const Payload& plain) = 0;
  // Empty unless it is a right packet of at most so many bytes.
  virtual Payload decode(Payload coded, std::size_t most_bytes) = 0;
  // Like decode() and then write(), in one pass, for a packet of just that size. Empty if it
  // cannot, and the output may then hold anything there. What it gives is slow to read.
  virtual Payload decode_to_output(const Payload& /*coded*/, const RankBytes& /*place*/,
                                   std::size_t /*output_size*/) {
    return {};
  }
  // What decode() was given, if this is all that it gave, unchanged.
  virtual std::optional<Payload> coded_form(const Payload& plain) = 0;
  // For calls of which some have a loan, whose buffers read() and write() cannot reach.
  virtual std::unique_ptr<Staging> open_staging(std::span<const LocalCall> /*calls*/,
                                                bool /*combines*/, std::size_t /*output_size*/) {
    return nullptr;
  }
  // Bytes for the caller to fill, which a spare may keep for some timesteps (heard_results.hpp).
  virtual Payload allocate_for_record(std::size_t size) {
    std::span<std::byte> writable;
    return Payload::allocate(size, writable);
  }
  // How many of those bytes it can have at once, now that it has so many.
  virtual std::size_t room_for_record(std::size_t /*held*/) const { return SIZE_MAX; }
  // They are now filled. A driver may move them to a file, where only read_shelved() finds them.
  virtual void shelve(const Payload& /*bytes*/) {}
  // Nothing if they cannot be had back as they were.
  virtual std::optional<Payload> read_shelved(const Payload& bytes, std::size_t offset,
                                              std::size_t size) {
    return bytes.slice(offset, size);
  }
  // What it takes to reach this buffer, besides the bytes.
  virtual void list_working_set(Address /*buffer*/, base::WorkingSet& /*set*/) const {}
};

// Real bytes, with every rank in this process.
class LocalMemory : public Memory {
 public:
  Payload read(Slot slot, Address address, std::size_t size) override;
  void write(Slot slot, Address address, const Payload& payload, std::size_t output_size) override;
  Payload combine(Slot slot, const CollectiveArgs& call, Payload left, Payload right) override;
  Combined start_combining(Slot slot, const CollectiveArgs& call,
                           const Operands& operands) override;
  Payload join(std::span<const Payload> parts) override;
  std::optional<Payload> encode(const Payload& plain) override;
  Payload decode(Payload coded, std::size_t most_bytes) override;
  Payload decode_to_output(const Payload& coded, const RankBytes& place,
                           std::size_t output_size) override;
  std::optional<Payload> coded_form(const Payload& plain) override;
};

}  // namespace gridcast::engine

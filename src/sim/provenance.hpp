// Memory for payloads too large to hold. It keeps where each byte came from instead of the byte.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "checkpoint/image_memory.hpp"
#include "engine/memory.hpp"
#include "sim/random.hpp"

namespace gridcast::sim {

// Beyond these, the numbers that Provenance::add_texture() gives.
enum class Texture : std::uint32_t { zeros, random };

// A stretch of bytes with one history.
struct Run {
  std::size_t size = 0;
  // Whose inputs it holds: the wrapping sum of their mark()s, so that a lost or doubled input
  // shows. Zero for bytes that were cleared or never written.
  std::uint64_t inputs = 0;
  std::size_t offset = 0;  // Which range: where its first byte lay in those inputs.
  // In what order they were combined. Real bytes would have the same bits if this is the same.
  std::uint64_t order = 0;
  // How well it would code. Of several inputs, the one with the highest number decides.
  Texture texture = Texture::random;

  bool operator==(const Run&) const = default;
};

// End to end, and as few as can be.
using Runs = boost::container::small_vector<Run, 1>;

// What an input that the caller knows by `name` adds to Run::inputs.
constexpr std::uint64_t mark(std::uint64_t name) { return scramble(name) | 1U; }

// Buffers from anywhere but reserve() hold real bytes, as in LocalMemory. One call's buffers must
// be of one kind, and reserved ones must not overlap, since the engine cannot copy them.
class Provenance final : public engine::LocalMemory, public checkpoint::ImageMemory {
 public:
  Provenance();
  Provenance(const Provenance&) = delete;
  ~Provenance() override;

  // Addresses with no memory behind them. They last as long as this object, so use them again.
  std::span<std::byte> reserve(std::size_t size);
  bool reserved(const void* address) const;

  // For inputs that would code as `sample` does, if that were repeated.
  Texture add_texture(std::span<const std::byte> sample);

  // These take any part of a reserved buffer. fill() makes it the input `name`, from `offset` on.
  void fill(std::span<const std::byte> bytes, std::uint64_t name, std::size_t offset = 0,
            Texture texture = Texture::random);
  void clear(std::span<const std::byte> bytes);
  Runs runs(std::span<const std::byte> bytes) const;
  // Whether all of it is those inputs, in any order, from `offset` on.
  bool holds(std::span<const std::byte> bytes, std::uint64_t inputs, std::size_t offset) const;
  // Equal for two stretches that would hold the same bits.
  std::uint64_t digest(std::span<const std::byte> bytes) const;

  // Saved state is reserved. Real bytes that are copied into it are kept, to be copied out again.
  std::shared_ptr<std::byte[]> allocate(std::size_t size) override;
  void copy(std::span<const std::byte> from, std::byte* to) override;
  std::uint64_t checksum(std::span<const std::byte> bytes) override;
  bool is_copy_of(std::span<const std::byte> original, const std::byte* copy) override;

  fabric::Payload read(engine::Slot slot, engine::Address address, std::size_t size) override;
  void write(engine::Slot slot, engine::Address address, const fabric::Payload& payload,
             std::size_t output_size) override;
  void zero(engine::Slot slot, engine::Address address, std::size_t size) override;
  fabric::Payload combine(engine::Slot slot, const engine::CollectiveArgs& call,
                          fabric::Payload left, fabric::Payload right) override;
  fabric::Payload join(std::span<const fabric::Payload> parts) override;
  std::optional<fabric::Payload> encode(const fabric::Payload& plain) override;
  fabric::Payload decode(fabric::Payload coded, std::size_t most_bytes) override;
  void list_working_set(engine::Address address, base::WorkingSet& set) const override;

 private:
  class Buffer;
  Buffer& buffer(engine::Address address) const;

  double coded_size(const Run& run) const;

  std::vector<std::vector<double>> textures_;  // The share that is sent of each piece of a sample.
  std::map<std::uint64_t, base::Bytes> literals_;
  std::byte* arena_;
  mutable std::vector<Buffer> buffers_;  // Reading one carries out the writes that were put off.
  std::vector<std::uint32_t> granules_;  // The buffer in each stretch of the arena.
};

}  // namespace gridcast::sim

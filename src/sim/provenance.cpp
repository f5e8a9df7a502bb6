#include "sim/provenance.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/invariant.hpp"

namespace gridcast::sim {
namespace {

using engine::Address;
using fabric::Payload;

constexpr std::size_t kArenaBytes = std::size_t{1} << 45U;
constexpr std::size_t kGranuleBytes = 16 << 20;
// As Run::inputs: the run is real bytes, of which Run::order is the key. No mark() is even.
constexpr std::uint64_t kLiteral = 2;

struct Story final : fabric::Block {
  Runs runs;
};

// Its payload has the size that the coder would give.
struct CodedStory final : fabric::Block {
  Payload plain;
};

// Of a texture's sample.
constexpr std::size_t kPieceBytes = 32 << 10;

Address address_of(const void* pointer) { return reinterpret_cast<Address>(pointer); }

Run part(const Run& run, std::size_t from, std::size_t size) {
  return {size, run.inputs, run.inputs == 0 ? 0 : run.offset + from, run.order, run.texture};
}

bool continues(const Run& run, const Run& next) {
  return run.inputs == next.inputs && run.order == next.order && run.texture == next.texture &&
         (run.inputs == 0 || run.offset + run.size == next.offset);
}

void append(Runs& runs, const Run& run) {
  if (runs.empty() || !continues(runs.back(), run)) return runs.push_back(run);
  runs.back().size += run.size;
}

bool is_real(const Payload& payload) { return payload.base != nullptr || !payload.block; }

void append(Runs& runs, const Payload& payload) {
  GRIDCAST_ASSERT(payload.size == 0 || !is_real(payload));
  std::size_t skip = payload.offset;
  std::size_t left = payload.size;
  for (std::size_t at = 0; left > 0; ++at) {
    const Run& run = static_cast<const Story&>(*payload.block).runs[at];
    const std::size_t skipped = std::min(skip, run.size);
    const std::size_t taken = std::min(left, run.size - skipped);
    if (taken > 0) append(runs, part(run, skipped, taken));
    skip -= skipped;
    left -= taken;
  }
}

// Commutative but not associative, like a sum of floats. Bytes that do not belong together make
// something that no check accepts.
Run combined(const Run& left, const Run& right) {
  const bool aligned = left.offset == right.offset && left.inputs != 0 && right.inputs != 0;
  const std::uint64_t inputs = left.inputs + right.inputs;
  return {left.size, aligned ? inputs : scramble(inputs), left.offset,
          scramble(left.order) + scramble(right.order), std::max(left.texture, right.texture)};
}

}  // namespace

// Its runs cover it exactly. Finding one's place among them takes several cache misses, so writes
// are put off until there are enough to share those.
class Provenance::Buffer {
 public:
  Buffer(Address start, std::size_t size) : placed_{{start, {.size = size}}}, end_(start + size) {}

  void read(Address address, std::size_t size, Runs& into) {
    settle();
    for (auto at = find(address); size > 0; ++at) {
      GRIDCAST_ASSERT(at != placed_.end() && address < at->end());
      const std::size_t taken = std::min(size, at->end() - address);
      append(into, part(at->run, address - at->start, taken));
      address += taken;
      size -= taken;
    }
  }

  void write(Address address, const Run& run) {
    if (run.size == 0) return;
    GRIDCAST_ASSERT(address + run.size <= end_);
    put_off_.push_back({address, run});
    if (put_off_.size() == kMostPutOff) settle();
  }

  void list_working_set(base::WorkingSet& set) const {
    set.add(*this);
    set.add_bytes(put_off_.empty() ? placed_.data() : &put_off_.back() + 1, sizeof(Placed));
  }

 private:
  static constexpr std::size_t kMostPutOff = 128;

  struct Placed {
    Address start = 0;
    Run run;
    Address end() const { return start + run.size; }
  };

  void settle() {
    for (const Placed& written : put_off_) place(written.start, written.run);
    put_off_.clear();
  }

  void place(Address address, const Run& run) {
    const Address end = address + run.size;
    const auto first = find(address);
    // The usual case, in which a run grows into the bytes after it, moves nothing.
    if (first->start == address && first->end() > end && first != placed_.begin() &&
        continues(first[-1].run, run)) {
      first[-1].run.size += run.size;
      *first = {end, part(first->run, run.size, first->end() - end)};
      return;
    }
    const std::size_t at = split(address);
    const std::size_t after = split(end);
    placed_[at].run = run;
    placed_.erase(placed_.begin() + at + 1, placed_.begin() + after);
    merge_with_previous(at + 1);
    merge_with_previous(at);
  }

  std::vector<Placed>::iterator find(Address address) {
    return std::ranges::upper_bound(placed_, address, {}, &Placed::start) - 1;
  }

  // Returns the place of the run that now starts at `address`.
  std::size_t split(Address address) {
    if (address == placed_.back().end()) return placed_.size();
    const auto holder = find(address);
    const std::size_t at = holder - placed_.begin();
    if (holder->start == address) return at;
    const Placed rest{address, part(holder->run, address - holder->start, holder->end() - address)};
    holder->run.size -= rest.run.size;
    placed_.insert(holder + 1, rest);
    return at + 1;
  }

  void merge_with_previous(std::size_t at) {
    if (at == 0 || at >= placed_.size() || !continues(placed_[at - 1].run, placed_[at].run)) return;
    placed_[at - 1].run.size += placed_[at].run.size;
    placed_.erase(placed_.begin() + at);
  }

  std::vector<Placed> placed_;
  std::vector<Placed> put_off_;
  Address end_;
};

Provenance::Provenance()
    : arena_(static_cast<std::byte*>(mmap(nullptr, kArenaBytes, PROT_NONE,
                                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
  if (arena_ == MAP_FAILED) {
    throw std::runtime_error("cannot reserve 32 TiB of addresses to simulate in: lift ulimit -v");
  }
  add_texture(std::vector<std::byte>(kPieceBytes));  // Texture::zeros.
  textures_.push_back({1});                          // Texture::random.
}

Provenance::~Provenance() { munmap(arena_, kArenaBytes); }

std::span<std::byte> Provenance::reserve(std::size_t size) {
  std::byte* start = arena_ + granules_.size() * kGranuleBytes;
  const std::size_t granules = granules_.size() + size / kGranuleBytes + 1;
  if (granules > kArenaBytes / kGranuleBytes) {
    throw std::runtime_error("the simulated ranks' buffers exceed 32 TiB");
  }
  granules_.resize(granules, buffers_.size());
  buffers_.emplace_back(address_of(start), size);
  return {start, size};
}

bool Provenance::reserved(const void* address) const {
  return address_of(address) - address_of(arena_) < granules_.size() * kGranuleBytes;
}

Provenance::Buffer& Provenance::buffer(Address address) const {
  return buffers_[granules_.at((address - address_of(arena_)) / kGranuleBytes)];
}

void Provenance::list_working_set(Address address, base::WorkingSet& set) const {
  if (!reserved(reinterpret_cast<void*>(address))) return;
  set.add_bytes(&granules_[(address - address_of(arena_)) / kGranuleBytes], base::kCacheLine);
  buffer(address).list_working_set(set);
}

void Provenance::fill(std::span<const std::byte> bytes, std::uint64_t name, std::size_t offset,
                      Texture texture) {
  const Address start = address_of(bytes.data());
  if (!bytes.empty())
    buffer(start).write(start, {bytes.size(), mark(name), offset, mark(name), texture});
}

void Provenance::clear(std::span<const std::byte> bytes) {
  const Address start = address_of(bytes.data());
  if (!bytes.empty()) buffer(start).write(start, {.size = bytes.size()});
}

void Provenance::zero(engine::Slot slot, Address address, std::size_t size) {
  const std::span bytes(reinterpret_cast<const std::byte*>(address), size);
  reserved(bytes.data()) ? clear(bytes) : LocalMemory::zero(slot, address, size);
}

Runs Provenance::runs(std::span<const std::byte> bytes) const {
  const Address start = address_of(bytes.data());
  Runs found;
  if (!bytes.empty()) buffer(start).read(start, bytes.size(), found);
  return found;
}

bool Provenance::holds(std::span<const std::byte> bytes, std::uint64_t inputs,
                       std::size_t offset) const {
  for (const Run& run : runs(bytes)) {
    if (run.inputs != inputs || (inputs != 0 && run.offset != offset)) return false;
    offset += run.size;
  }
  return true;
}

std::uint64_t Provenance::digest(std::span<const std::byte> bytes) const {
  std::uint64_t digest = 0;
  for (const Run& run : runs(bytes)) {
    digest = scramble(digest, run.size, run.inputs, run.offset, run.order);
  }
  return digest;
}

Texture Provenance::add_texture(std::span<const std::byte> sample) {
  std::vector<double>& shares = textures_.emplace_back();
  for (std::size_t at = 0; at < sample.size(); at += kPieceBytes) {
    const Payload piece =
        Payload::view(sample.subspan(at, std::min(kPieceBytes, sample.size() - at)));
    shares.push_back(static_cast<double>(LocalMemory::encode(piece).value_or(piece).size) /
                     static_cast<double>(piece.size));
  }
  return static_cast<Texture>(textures_.size() - 1);
}

double Provenance::coded_size(const Run& run) const {
  const std::vector<double>& shares = textures_.at(static_cast<std::size_t>(run.texture));
  // Each rank's block has a coast of its own, and partial sums have a common one.
  const std::size_t start = run.order == run.inputs ? scramble(run.inputs) % shares.size() : 0;
  double size = 0;
  for (std::size_t at = run.offset, end = at + run.size; at < end;) {
    const std::size_t piece = at / kPieceBytes;
    const std::size_t next = std::min((piece + 1) * kPieceBytes, end);
    size += shares[(start + piece) % shares.size()] * static_cast<double>(next - at);
    at = next;
  }
  return size;
}

std::optional<Payload> Provenance::encode(const Payload& plain) {
  if (is_real(plain)) return LocalMemory::encode(plain);
  Runs runs;
  append(runs, plain);
  double size = 1;
  for (const Run& run : runs) size += coded_size(run);
  auto story = std::make_shared<CodedStory>();
  story->plain = plain;
  return Payload{std::move(story), nullptr, 0, static_cast<std::size_t>(size)};
}

Payload Provenance::decode(Payload coded, std::size_t most_bytes) {
  if (is_real(coded)) return LocalMemory::decode(std::move(coded), most_bytes);
  return static_cast<const CodedStory&>(*coded.block).plain;
}

std::shared_ptr<std::byte[]> Provenance::allocate(std::size_t size) {
  return {reserve(size).data(), [](std::byte* /*bytes*/) {}};
}

void Provenance::copy(std::span<const std::byte> from, std::byte* to) {
  Runs copied = reserved(from.data()) ? runs(from) : Runs();
  if (!reserved(from.data()) && !from.empty()) {
    if (!reserved(to)) return ImageMemory::copy(from, to);
    const std::uint64_t key = scramble(ImageMemory::checksum(from), from.size());
    literals_.try_emplace(key, from.begin(), from.end());
    copied.push_back({.size = from.size(), .inputs = kLiteral, .order = key});
  }
  for (const Run& run : copied) {
    if (reserved(to)) {
      buffer(address_of(to)).write(address_of(to), run);
    } else {
      GRIDCAST_ASSERT(run.inputs == kLiteral);
      std::memcpy(to, literals_.at(run.order).data() + run.offset, run.size);
    }
    to += run.size;
  }
}

std::uint64_t Provenance::checksum(std::span<const std::byte> bytes) {
  return reserved(bytes.data()) ? digest(bytes) : ImageMemory::checksum(bytes);
}

bool Provenance::is_copy_of(std::span<const std::byte> original, const std::byte* copy) {
  if (reserved(original.data())) return digest(original) == digest({copy, original.size()});
  base::Bytes bytes(original.size());
  this->copy({copy, original.size()}, bytes.data());
  return ImageMemory::is_copy_of(original, bytes.data());
}

Payload Provenance::read(engine::Slot slot, Address address, std::size_t size) {
  if (!reserved(reinterpret_cast<void*>(address))) return LocalMemory::read(slot, address, size);
  auto story = std::make_shared<Story>();
  buffer(address).read(address, size, story->runs);
  return {std::move(story), nullptr, 0, size};
}

void Provenance::write(engine::Slot slot, Address address, const Payload& payload,
                       std::size_t output_size) {
  if (!reserved(reinterpret_cast<void*>(address))) {
    GRIDCAST_ASSERT(is_real(payload));
    return LocalMemory::write(slot, address, payload, output_size);
  }
  Runs runs;
  append(runs, payload);
  for (const Run& run : runs) {
    buffer(address).write(address, run);
    address += run.size;
  }
}

Payload Provenance::combine(engine::Slot slot, const engine::CollectiveArgs& call, Payload left,
                            Payload right) {
  if (is_real(left) && is_real(right))
    return LocalMemory::combine(slot, call, std::move(left), std::move(right));
  GRIDCAST_ASSERT(left.size == right.size);
  std::array<Runs, 2> sides;
  append(sides[0], left);
  append(sides[1], right);
  auto story = std::make_shared<Story>();
  for (auto one = sides[0].begin(), other = sides[1].begin(); one != sides[0].end();) {
    const std::size_t size = std::min(one->size, other->size);
    append(story->runs, combined(part(*one, 0, size), *other));
    *one = part(*one, size, one->size - size);
    *other = part(*other, size, other->size - size);
    if (one->size == 0) ++one;
    if (other->size == 0) ++other;
  }
  return {std::move(story), nullptr, 0, left.size};
}

Payload Provenance::join(std::span<const Payload> parts) {
  if (std::ranges::all_of(parts, is_real)) return LocalMemory::join(parts);
  auto story = std::make_shared<Story>();
  std::size_t size = 0;
  for (const Payload& payload : parts) {
    append(story->runs, payload);
    size += payload.size;
  }
  return {std::move(story), nullptr, 0, size};
}

}  // namespace gridcast::sim

#include <algorithm>
#include <complex>
#include <cstring>

#include "base/invariant.hpp"
#include "base/streaming_copy.hpp"
#include "engine/memory.hpp"

namespace gridcast::engine {
namespace {

struct Vectors {
  std::byte* result;
  const std::byte* left;  // Each is the result, or does not overlap it.
  const std::byte* right;
  std::size_t size;
};

template <class T, class Operation>
void apply(const Vectors& operands, Operation operation) {
  const auto [result, left, right, size] = operands;
  const std::size_t count = size / sizeof(T);
#ifndef __clang__
#pragma GCC ivdep
#endif
  for (std::size_t i = 0; i < count; ++i) {
    T a;
    T b;
    std::memcpy(&a, left + i * sizeof(T), sizeof(T));
    std::memcpy(&b, right + i * sizeof(T), sizeof(T));
    const T value = operation(a, b);
    std::memcpy(result + i * sizeof(T), &value, sizeof(T));
  }
}

// Of two NaNs, a processor gives the first, but a compiler may swap them in one part of a loop and
// not in another. The bits would then depend on where packets end.
template <class Operation>
auto keeping_left_nan(Operation operation) {
  // NOLINTNEXTLINE(misc-redundant-expression): a NaN differs from itself.
  return [=](auto a, auto b) { return operation(a, a != a ? a : b); };
}

// `Wrapping` is unsigned for integers, whose overflow is then defined.
template <class T, class Wrapping = T>
void combine_as(Op op, const Vectors& operands) {
  // NOLINTBEGIN(misc-redundant-expression): a NaN differs from itself.
  switch (op) {
    case Op::sum:
    case Op::exact:  // Of the words of base::ExactSum.
      return apply<Wrapping>(operands, keeping_left_nan(std::plus()));
    case Op::prod:
      return apply<Wrapping>(operands, keeping_left_nan(std::multiplies()));
    case Op::min:
      return apply<T>(operands, [](T a, T b) { return b < a || b != b ? b : a; });
    default:
      return apply<T>(operands, [](T a, T b) { return b > a || b != b ? b : a; });
  }
  // NOLINTEND(misc-redundant-expression)
}

template <class T>
void combine_complex(Op op, const Vectors& operands) {
  op == Op::sum ? apply<T>(operands, keeping_left_nan(std::plus()))
                : apply<std::complex<T>>(operands, std::multiplies());
}

// The sanitizers are not yet running when the loader chooses a clone.
#if defined(__x86_64__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__) && \
    !defined(__clang__)
[[gnu::target_clones("avx2", "default"), gnu::flatten]]
#endif
void combine_as_type(Type type, Op op, const Vectors& operands) {
  switch (type) {
    case Type::i32:
      return combine_as<std::int32_t, std::uint32_t>(op, operands);
    case Type::i64:
      return combine_as<std::int64_t, std::uint64_t>(op, operands);
    case Type::u32:
      return combine_as<std::uint32_t>(op, operands);
    case Type::u64:
      return combine_as<std::uint64_t>(op, operands);
    case Type::f32:
      return combine_as<float>(op, operands);
    case Type::f64:
      return combine_as<double>(op, operands);
    case Type::c64:
      return combine_complex<float>(op, operands);
    case Type::c128:
      return combine_complex<double>(op, operands);
    case Type::byte:
      GRIDCAST_ASSERT(op == Op::custom);
  }
}

}  // namespace

void combine_built_in(Type type, Op op, std::span<std::byte> result, const std::byte* left,
                      const std::byte* right) {
  combine_as_type(type, op, {result.data(), left, right, result.size()});
}

void copy_to_output(std::span<const std::byte> bytes, Address to, std::size_t output_size) {
  auto* const target = reinterpret_cast<std::byte*>(to);
  if (output_size > kCachedOutputBytes) return base::streaming_copy(bytes, target);
  if (!bytes.empty()) std::memmove(target, bytes.data(), bytes.size());
}

void Memory::zero(Slot slot, Address address, std::size_t size) {
  for (std::size_t at = 0; at < size; at += kZeros.size()) {
    const auto zeros = std::span(kZeros).first(std::min(kZeros.size(), size - at));
    write(slot, address + at, Payload::view(zeros), size);
  }
}

Payload LocalMemory::read(Slot /*slot*/, Address address, std::size_t size) {
  return Payload::view({reinterpret_cast<const std::byte*>(address), size});
}

void LocalMemory::write(Slot /*slot*/, Address address, const Payload& payload,
                        std::size_t output_size) {
  copy_to_output(payload.bytes(), address, output_size);
}

Payload LocalMemory::combine(Slot /*slot*/, const CollectiveArgs& call, Payload left,
                             Payload right) {
  GRIDCAST_ASSERT(left.size == right.size && left.size % call.element == 0);
  if (call.op == Op::custom) {
    // The program's own operation may count on the alignment of a new buffer.
    left = Payload::copy(left.bytes());
    const auto& operation = *reinterpret_cast<const CombineFunction*>(call.combine);
    operation(left.reuse().data(), right.bytes().data(), left.size / call.element);
    return left;
  }
  // Mostly one has just come over a link, and is in the cache, which a new buffer would not be.
  Payload& spent = left.block.use_count() == 1 ? left : right;
  std::span<std::byte> room = spent.reuse();
  Payload result = room.empty() ? Payload::allocate(left.size, room) : spent;
  combine_as_type(call.type, call.op,
                  {room.data(), left.bytes().data(), right.bytes().data(), left.size});
  return result;
}

Combined LocalMemory::start_combining(Slot slot, const CollectiveArgs& call,
                                      const Operands& operands) {
  return std::make_shared<std::optional<Payload>>(fold(
      operands,
      [&](const Payload& left, const Payload& right) { return combine(slot, call, left, right); }));
}

Payload LocalMemory::join(std::span<const Payload> parts) {
  std::size_t size = 0;
  for (const Payload& part : parts) size += part.size;
  std::span<std::byte> whole;
  Payload payload = Payload::allocate(size, whole);
  std::byte* next = whole.data();
  for (const Payload& part : parts) next = fabric::copy_bytes(part.bytes(), next);
  return payload;
}

}  // namespace gridcast::engine

#include <algorithm>
#include <complex>
#include <cstring>

#include "base/invariant.hpp"
#include "base/streaming_copy.hpp"
#include "engine/memory.hpp"

namespace gridcast::engine {
namespace {

struct Vectors {
  std::byte* left;  // Becomes the result.
  const std::byte* right;
  std::size_t size;
};

template <class T, class Operation>
void apply(const Vectors& operands, Operation operation) {
  std::byte* __restrict left = operands.left;
  const std::byte* __restrict right = operands.right;
  const std::size_t count = operands.size / sizeof(T);
  for (std::size_t i = 0; i < count; ++i) {
    T a;
    T b;
    std::memcpy(&a, left + i * sizeof(T), sizeof(T));
    std::memcpy(&b, right + i * sizeof(T), sizeof(T));
    const T value = operation(a, b);
    std::memcpy(left + i * sizeof(T), &value, sizeof(T));
  }
}

// `Wrapping` is unsigned for integers, whose overflow is then defined.
template <class T, class Wrapping = T>
void combine_as(Op op, const Vectors& operands) {
  // NOLINTBEGIN(misc-redundant-expression): a NaN differs from itself.
  switch (op) {
    case Op::sum:
      return apply<Wrapping>(operands, std::plus());
    case Op::prod:
      return apply<Wrapping>(operands, std::multiplies());
    case Op::min:
      return apply<T>(operands, [](T a, T b) { return b < a || b != b ? b : a; });
    default:
      return apply<T>(operands, [](T a, T b) { return b > a || b != b ? b : a; });
  }
  // NOLINTEND(misc-redundant-expression)
}

template <class T>
void combine_complex(Op op, const Vectors& operands) {
  op == Op::sum ? apply<T>(operands, std::plus())
                : apply<std::complex<T>>(operands, std::multiplies());
}

void combine_built_in(Type type, Op op, const Vectors& operands) {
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

Payload LocalMemory::read(Slot /*slot*/, Address address, std::size_t size) {
  return Payload::view({reinterpret_cast<const std::byte*>(address), size});
}

void LocalMemory::write(Slot /*slot*/, Address address, const Payload& payload) {
  base::streaming_copy(payload.bytes(), reinterpret_cast<std::byte*>(address));
}

Payload LocalMemory::combine(Slot /*slot*/, const CollectiveArgs& call, Payload left,
                             const Payload& right) {
  GRIDCAST_ASSERT(left.size == right.size && left.size % call.element == 0);
  // Mostly `left` has just come over a link, and is in the cache, which a new buffer would not be.
  // The program's own operation may count on the alignment of a new one.
  if (call.op == Op::custom || left.reuse().empty()) left = Payload::copy(left.bytes());
  const std::span<std::byte> result = left.reuse();
  if (call.op == Op::custom) {
    const auto& operation = *reinterpret_cast<const CombineFunction*>(call.combine);
    operation(result.data(), right.bytes().data(), left.size / call.element);
  } else {
    combine_built_in(call.type, call.op, {result.data(), right.bytes().data(), left.size});
  }
  return left;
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

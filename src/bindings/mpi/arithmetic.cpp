#include "arithmetic.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <complex>
#include <typeinfo>

#include "user_operation.hpp"

namespace gridcast::mpi {
namespace {

// A Reduction without its type, for which the table below answers.
struct Operation {
  template <class T>
  Operation(Reduction<T> typed)  // NOLINT(google-explicit-constructor)
      : op(typed.op), combine(std::move(typed.combine)) {}
  Op op;
  Combine combine;
};
using Found = std::optional<Operation>;

// Numbers the predefined operations, since Open MPI's handles are addresses that differ by rank.
std::optional<std::size_t> number_of(MPI_Op op) {
  const std::array predefined = {MPI_SUM,  MPI_PROD, MPI_MIN, MPI_MAX,  MPI_LAND,   MPI_LOR,
                                 MPI_LXOR, MPI_BAND, MPI_BOR, MPI_BXOR, MPI_MAXLOC, MPI_MINLOC};
  const auto* const found = std::ranges::find(predefined, op);
  if (found == predefined.end()) return std::nullopt;
  return found - predefined.begin();
}

template <class T>
Found logical(MPI_Op op) {
  if (op == MPI_LAND) return custom<T>([](T a, T b) { return T(a && b); });
  if (op == MPI_LOR) return custom<T>([](T a, T b) { return T(a || b); });
  if (op == MPI_LXOR) return custom<T>([](T a, T b) { return T(!a != !b); });
  return {};
}

template <class T>
Found bitwise(MPI_Op op) {
  if (op == MPI_BAND) return custom<T>(std::bit_and<T>());
  if (op == MPI_BOR) return custom<T>(std::bit_or<T>());
  if (op == MPI_BXOR) return custom<T>(std::bit_xor<T>());
  return {};
}

template <class T, class Operation>
Reduction<T> built_in_or(Op op, Operation operation) {
  return type_of<T>() == Type::byte ? custom<T>(operation) : Reduction<T>(op);
}

template <class T>
Found additive(MPI_Op op) {
  // Short integers would be promoted to int, which must not overflow.
  using Wide = std::conditional_t<sizeof(T) < sizeof(int), unsigned, T>;
  if (op == MPI_SUM) return built_in_or<T>(Op::sum, [](T a, T b) { return T(Wide(a) + Wide(b)); });
  if (op == MPI_PROD)
    return built_in_or<T>(Op::prod, [](T a, T b) { return T(Wide(a) * Wide(b)); });
  return {};
}

template <class T>
Found real(MPI_Op op) {
  if (op == MPI_MIN) return built_in_or<T>(Op::min, [](T a, T b) { return std::min(a, b); });
  if (op == MPI_MAX) return built_in_or<T>(Op::max, [](T a, T b) { return std::max(a, b); });
  return additive<T>(op);
}

template <class T>
Found integer(MPI_Op op) {
  if (Found found = real<T>(op)) return found;
  if (Found found = bitwise<T>(op)) return found;
  return logical<T>(op);
}

template <class Value, class Index = int>
Found located(MPI_Op op) {
  struct [[gnu::packed]] Pair {
    Value value;
    Index index;
  };
  if (op != MPI_MAXLOC && op != MPI_MINLOC) return {};
  return custom<Pair>([highest = op == MPI_MAXLOC](Pair a, Pair b) {
    if (a.value == b.value) return a.index < b.index ? a : b;
    return (a.value > b.value) == highest ? a : b;
  });
}

struct Row {
  MPI_Datatype element;
  Type type;
  MPI_Count size;
  Found (*find)(MPI_Op);
  // The C++ type's name. MPI_INT and MPI_INTEGER share one, and so match each other.
  const char* arithmetic;
  bool is_integral;
  bool is_unsigned = false;
};

template <class T>
Row row(MPI_Datatype element, Found (*find)(MPI_Op) = integer<T>) {
  return {element,
          type_of<T>(),
          sizeof(T),
          find,
          typeid(T).name(),
          std::is_integral_v<T>,
          std::is_unsigned_v<T>};
}

template <class T>
Row reals(MPI_Datatype element) {
  return row<T>(element, real<T>);
}

template <class T>
Row complexes(MPI_Datatype element) {
  return row<std::complex<T>>(element, additive<std::complex<T>>);
}

template <class Value, class Index = int>
Row pairs(MPI_Datatype element) {
  return {element,
          Type::byte,
          sizeof(Value) + sizeof(Index),
          located<Value, Index>,
          typeid(std::pair<Value, Index>).name(),
          std::is_integral_v<Value>};
}

// Fortran's default kinds depend on how the host was built, so a row counts only if its size fits.
// It has no destructor, since an exit handler may still make calls.
std::span<const Row> table() {
  static const std::array rows = {
      reals<double>(MPI_DOUBLE),
      reals<double>(MPI_DOUBLE_PRECISION),
      reals<double>(MPI_REAL8),
      reals<float>(MPI_FLOAT),
      reals<float>(MPI_REAL),
      reals<float>(MPI_REAL4),
      reals<long double>(MPI_LONG_DOUBLE),
      row<int>(MPI_INT),
      row<long>(MPI_LONG),
      row<std::int64_t>(MPI_LONG_LONG),
      row<short>(MPI_SHORT),
      row<signed char>(MPI_SIGNED_CHAR),
      row<unsigned>(MPI_UNSIGNED),
      row<unsigned long>(MPI_UNSIGNED_LONG),
      row<std::uint64_t>(MPI_UNSIGNED_LONG_LONG),
      row<unsigned short>(MPI_UNSIGNED_SHORT),
      row<unsigned char>(MPI_UNSIGNED_CHAR),
      row<std::int8_t>(MPI_INT8_T),
      row<std::int16_t>(MPI_INT16_T),
      row<std::int32_t>(MPI_INT32_T),
      row<std::int64_t>(MPI_INT64_T),
      row<std::uint8_t>(MPI_UINT8_T),
      row<std::uint16_t>(MPI_UINT16_T),
      row<std::uint32_t>(MPI_UINT32_T),
      row<std::uint64_t>(MPI_UINT64_T),
      row<std::int32_t>(MPI_INTEGER),
      row<std::int8_t>(MPI_INTEGER1),
      row<std::int16_t>(MPI_INTEGER2),
      row<std::int32_t>(MPI_INTEGER4),
      row<std::int64_t>(MPI_INTEGER8),
      row<MPI_Aint>(MPI_AINT),
      row<std::int64_t>(MPI_OFFSET),
      row<std::int64_t>(MPI_COUNT),
      row<std::uint8_t>(MPI_BYTE, bitwise<std::uint8_t>),
      row<std::uint8_t>(MPI_C_BOOL, logical<std::uint8_t>),
      row<std::uint8_t>(MPI_CXX_BOOL, logical<std::uint8_t>),
      row<std::int32_t>(MPI_LOGICAL, logical<std::int32_t>),
      complexes<float>(MPI_C_FLOAT_COMPLEX),
      complexes<float>(MPI_CXX_FLOAT_COMPLEX),
      complexes<float>(MPI_COMPLEX),
      complexes<float>(MPI_COMPLEX8),
      complexes<double>(MPI_C_DOUBLE_COMPLEX),
      complexes<double>(MPI_CXX_DOUBLE_COMPLEX),
      complexes<double>(MPI_DOUBLE_COMPLEX),
      complexes<double>(MPI_COMPLEX16),
      pairs<float>(MPI_FLOAT_INT),
      pairs<double>(MPI_DOUBLE_INT),
      pairs<long double>(MPI_LONG_DOUBLE_INT),
      pairs<short>(MPI_SHORT_INT),
      pairs<int>(MPI_2INT),
      pairs<long>(MPI_LONG_INT),
      pairs<int>(MPI_2INTEGER),
      pairs<float, float>(MPI_2REAL),
      pairs<double, double>(MPI_2DOUBLE_PRECISION),
  };
  return rows;
}

}  // namespace

bool is_predefined(MPI_Op op) { return number_of(op).has_value(); }

bool has_operation(MPI_Datatype type, MPI_Op op) {
  const auto row = std::ranges::find(table(), type, &Row::element);
  return type != MPI_DATATYPE_NULL && row != table().end() && row->find(op).has_value();
}

// Even a maximum of floats depends on the order, if it meets a NaN or zeros of both signs. And the
// hosts have flaws: Open MPI 4.1 saturates sums of short integers, and it and MPICH 4.0 may compare
// unsigned ones as signed. Open MPI compares offsets as unsigned.
bool is_exact(MPI_Op op, const Datatype& type) {
  if (!is_predefined(op)) return false;
  const auto row = std::ranges::find(table(), type.element(), &Row::element);
  if (row == table().end() || !row->is_integral) return false;
  if (op == MPI_MIN || op == MPI_MAX) return !row->is_unsigned && row->element != MPI_OFFSET;
  return op != MPI_SUM || row->size >= 4;
}

std::string arithmetic_of(const Datatype& predefined) {
  const auto row = std::ranges::find(table(), predefined.handle, &Row::element);
  return row != table().end() ? row->arithmetic : std::to_string(predefined.size);
}

Call reduction(Twin& twin, Collective collective, MPI_Op op, const Datatype& type,
               MPI_Count count) {
  const std::optional<std::size_t> operation = number_of(op);
  if (!operation) require_commutative(op);
  // Nothing of one type matches nothing of any other.
  if (type.bytes(count) == 0)
    return {.collective = collective, .type = Type::i32, .element_size = 4};
  if (!operation) return user_reduction(twin, collective, op, type);

  MPI_Datatype element = type.element();
  const auto row = std::ranges::find(table(), element, &Row::element);
  const bool known =
      element != MPI_DATATYPE_NULL && row != table().end() && row->size == Datatype(element).size;
  Found found = known ? row->find(op) : std::nullopt;
  if (!found) throw Declined{"no such operation on this datatype"};
  return {.collective = collective,
          .type = row->type,
          .element_size = std::size_t(row->size),
          .op = found->op,
          .combine = std::move(found->combine),
          .signature = fmt::format("{} of {}", *operation, row->arithmetic)};
}

}  // namespace gridcast::mpi

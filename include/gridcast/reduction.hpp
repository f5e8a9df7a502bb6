// Operations of the program's own, for reductions. gridcast.hpp includes this.
//
// A request runs while the program goes on, and an exception or a return may then destroy whatever
// its operation refers to. So start() takes an operation only in one of three forms:
//
//   custom<double>([](double a, double b) { return a + b; })                   captures nothing
//   custom<double>([](double a, double b, const auto& w) { ... }, weights)     owns a copy
//   custom<double>([&](double a, double b) { ... }).borrowing()                says that it borrows
//
// Any other is `refused`. So it is by a blocking call, if the program has other threads that run
// on. What an operation borrows, globals included, must stay unchanged until the outcome, as in
// MPI.
#pragma once

#include <array>
#include <bit>
#include <concepts>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <tuple>
#include <type_traits>
#include <typeinfo>

#include "gridcast/types.hpp"

namespace gridcast {

// Names a function by its place in its executable or library, which is the same in every process.
GRIDCAST_API std::string signature_of(const void* function);
// Likewise for the target of a std::function at `wrapper`, of this type. target<T>() would not do,
// since a function of any prototype that converts may be in there, `noexcept` or not.
GRIDCAST_API std::string signature_of(const void* wrapper, const std::type_info& type);

namespace client {

// A plain function, or an object with no members. A std::function may hide anything.
template <class Operation>
constexpr bool kCapturesNothing =
    std::is_empty_v<Operation> ||
    std::is_function_v<std::remove_pointer_t<std::decay_t<std::unwrap_reference_t<Operation>>>>;

// A bit_cast is no constant expression if any member is a pointer, a reference or a union.
template <class T>
concept MadeOfNumbers = std::is_trivially_copyable_v<T> && requires {
  typename std::bool_constant<(static_cast<void>(std::bit_cast<T>(std::array<char, sizeof(T)>{})),
                               true)>;
};

// Whether a copy is known to share no memory with its original.
template <class T>
constexpr bool kOwnsItsValues = std::is_arithmetic_v<T> || kCapturesNothing<T> || MadeOfNumbers<T>;
template <class... Parts>
// NOLINTNEXTLINE(misc-redundant-expression): two parts may have one type.
constexpr bool kAllOwn = (kOwnsItsValues<std::remove_cv_t<Parts>> && ...);
template <std::ranges::range Container>
requires requires { typename Container::allocator_type; }
constexpr bool kOwnsItsValues<Container> = kAllOwn<std::ranges::range_value_t<Container>>;
template <class Element, std::size_t kSize>
constexpr bool kOwnsItsValues<std::array<Element, kSize>> = kAllOwn<Element>;
template <class First, class Second>
constexpr bool kOwnsItsValues<std::pair<First, Second>> = kAllOwn<First, Second>;
template <class... Parts>
constexpr bool kOwnsItsValues<std::tuple<Parts...>> = kAllOwn<Parts...>;
template <class Value>
constexpr bool kOwnsItsValues<std::optional<Value>> = kAllOwn<Value>;

template <class T>
constexpr bool kIsInteger =
#ifdef __SIZEOF_INT128__  // Only the GNU dialects count these as integral.
    std::is_same_v<T, __int128_t> || std::is_same_v<T, __uint128_t> ||
#endif
    std::is_integral_v<T> || std::is_enum_v<T>;

// An operation reads each element's bytes as one operand. Integers of one size convert without a
// change of bits.
template <class Operand, class Element>
constexpr bool fits() {
  if constexpr (kIsInteger<Operand> && kIsInteger<Element>) {
    return sizeof(Operand) == sizeof(Element);
  } else {
    return std::is_void_v<Operand> || std::is_same_v<Operand, Element>;
  }
}

// Runs `fill`, which prepares a call. An exception would make this rank skip the call's number, and
// match each later call with the others' previous one. So it becomes a refusal.
template <class Fill>
void fill_or_refuse(std::string& refusal, Fill fill) noexcept {
#ifdef __cpp_exceptions
  try {
    fill();
  } catch (const std::bad_alloc&) {
    refusal = "out of memory";
  } catch (...) {
    refusal = "copying the operation threw an exception";
  }
#else
  static_cast<void>(refusal);
  fill();
#endif
}

template <class Prototype>
std::string signature_of_function(const std::function<Prototype>& wrapper) {
  return signature_of(&wrapper, wrapper.target_type());
}

// Says which operation this is where its type does not: all functions, and all std::functions, of
// one prototype have one type. Otherwise it is empty.
template <class Operation>
std::string identify(const Operation& operation) {
  if constexpr (std::is_pointer_v<Operation>) {
    return signature_of(reinterpret_cast<const void*>(operation));
  } else if constexpr (!std::is_same_v<std::unwrap_reference_t<Operation>, Operation>) {
    return identify<std::decay_t<typename Operation::type>>(operation.get());
  } else if constexpr (requires { signature_of_function(operation); }) {
    return signature_of_function(operation);
  } else if constexpr (requires { operation.target_type(); }) {
    return operation.target_type().name();
  } else {
    return {};
  }
}

template <class T, class Operation, class... Table>
void combine_each(void* into, const void* from, std::size_t count, const Operation& operation,
                  const Table&... table) {
  for (std::size_t at = 0; at < count * sizeof(T); at += sizeof(T)) {
    T left;
    T right;
    __builtin_memcpy(&left, static_cast<std::byte*>(into) + at, sizeof(T));
    __builtin_memcpy(&right, static_cast<const std::byte*>(from) + at, sizeof(T));
    // Outside a union, GCC 12 clears an array of over 64 bytes in a loop, and then takes values
    // inside it for the padding that follows.
    union {
      T value;
    } result{static_cast<T>(operation(left, right, table...))};
#if __has_builtin(__builtin_clear_padding)
    __builtin_clear_padding(&result);  // The same operands must give the same bits.
#endif
    __builtin_memcpy(static_cast<std::byte*>(into) + at, &result, sizeof(T));
  }
}

// A signature that begins with this names no function, so the library adds that.
inline constexpr const char* kWithTable = " with table ";

inline std::uint64_t mixed(std::uint64_t checksum, std::uint64_t word) {
  checksum = (checksum ^ word) * 0x9e3779b97f4a7c15 + 1;
  return checksum ^ (checksum >> 29);
}

// Padding may hold anything, and Clang cannot clear it. But it can tell that there is none: only
// then is a bit_cast to signed bytes a constant expression.
#if __has_builtin(__builtin_clear_padding)
template <class Value>
concept HasComparableBits = true;
#else
template <class Value>
concept HasComparableBits = std::has_unique_object_representations_v<Value> || requires {
  typename std::bool_constant<(
      static_cast<void>(std::bit_cast<std::array<signed char, sizeof(Value)>>(
          std::bit_cast<Value>(std::array<char, sizeof(Value)>{}))),
      true)>;
};
#endif

// These two set `refusal` if they meet a value that cannot be compared.
template <class Value>
std::uint64_t checksum_of_bits([[maybe_unused]] const Value& value,
                               [[maybe_unused]] std::string& refusal) {
  std::uint64_t checksum = 0;
  if constexpr (!HasComparableBits<Value>) {
    refusal =
        "this compiler cannot compare a table that has a long double, or a struct with padding: "
        "give custom() a signature";
  } else {
    union Copy {  // As in combine_each().
      Copy() {}   // NOLINT(modernize-use-equals-default): that would be deleted.
      Value value;
    };
    const auto add = [&](Copy& copy) {
      __builtin_memcpy(static_cast<void*>(&copy), &value, sizeof value);
#if __has_builtin(__builtin_clear_padding)
      __builtin_clear_padding(&copy);
#endif
      for (std::size_t at = 0; at < sizeof value; at += 8) {
        std::uint64_t word = 0;
        __builtin_memcpy(&word, reinterpret_cast<const std::byte*>(&copy) + at,
                         sizeof value - at < 8 ? sizeof value - at : 8);
        checksum = mixed(checksum, word);
      }
    };
    if constexpr (sizeof value > 4096) {  // It might not fit on the stack.
      add(*std::make_unique<Copy>());
    } else {
      Copy copy;
      add(copy);
    }
  }
  return checksum;
}

template <template <class...> class Template, class T>
constexpr bool kIsA = false;
template <template <class...> class Template, class... Arguments>
constexpr bool kIsA<Template, Template<Arguments...>> = true;

template <class Table>
std::uint64_t checksum_of_table(const Table& table, std::string& refusal) {
  std::uint64_t checksum = 0;
  if constexpr (std::ranges::range<const Table>) {
    for (const std::ranges::range_value_t<const Table>& element : table) {
      if constexpr (requires { typename Table::hasher; }) {  // Its order means nothing.
        checksum += mixed(0, checksum_of_table(element, refusal));
      } else {
        checksum = mixed(checksum, checksum_of_table(element, refusal));
      }
    }
    // A struct may have members that its begin() and end() leave out. A std::array has none.
    if constexpr (std::is_class_v<Table> && !requires { std::tuple_size<Table>::value; }) {
      if constexpr (MadeOfNumbers<Table>)
        checksum = mixed(checksum, checksum_of_bits(table, refusal));
    }
  } else if constexpr (kIsA<std::tuple, Table> || kIsA<std::pair, Table>) {
    std::apply(
        [&](const auto&... parts) {
          ((checksum = mixed(checksum, checksum_of_table(parts, refusal))), ...);
        },
        table);
  } else if constexpr (kIsA<std::optional, Table>) {
    if (table) checksum = mixed(1, checksum_of_table(*table, refusal));
  } else if constexpr (kCapturesNothing<Table>) {
    checksum = checksum_of_table(identify(table), refusal);
  } else if constexpr (std::is_trivially_copyable_v<Table>) {  // with_table() rejects the rest.
    checksum = checksum_of_bits(table, refusal);
  }
  return checksum;
}

template <class Table>
auto copy_of_table(const Table& table) {
  if constexpr (std::ranges::common_range<const Table> && !kOwnsItsValues<Table>) {
    using Element = std::ranges::range_value_t<Table>;
    return std::make_shared<const std::vector<Element>>(std::ranges::begin(table),
                                                        std::ranges::end(table));
  } else {
    return std::make_shared<const Table>(table);
  }
}

// The result's type is its signature, so it must not depend on the form in which the table came.
template <class T, class Operation, class Table>
auto with_table(const Operation& operation, std::shared_ptr<const Table> table) {
  static_assert(kOwnsItsValues<Table>,
                "give custom() the values, not pointers to them: numbers, structs of numbers, or "
                "containers, pairs and tuples of those");
  return [operation, table = std::move(table)](void* into, const void* from, std::size_t count) {
    combine_each<T>(into, from, count, operation, *table);
  };
}

}  // namespace client

// An operation on bytes: a CombineFunction that knows whether a request may take it.
class Combine {
 public:
  Combine() = default;
  template <class Function>
  requires(!std::same_as<Function, Combine> && std::constructible_from<CombineFunction, Function>)
      Combine(Function function)  // NOLINT(google-explicit-constructor)
      : function_(std::move(function)), suits_requests_(client::kCapturesNothing<Function>) {}

  // The program's word that all that the function refers to stays unchanged until the outcome.
  [[nodiscard]] Combine borrowing() && {
    suits_requests_ = true;
    return std::move(*this);
  }
  [[nodiscard]] Combine borrowing() const& { return Combine(*this).borrowing(); }
  bool suits_requests() const { return suits_requests_; }

  void operator()(void* into, const void* from, std::size_t count) const {
    function_(into, from, count);
  }
  explicit operator bool() const { return static_cast<bool>(function_); }
  const CombineFunction& function() const { return function_; }

 private:
  CombineFunction function_;
  bool suits_requests_ = true;
};

// An operation on elements of type T: one of Op, or what custom<T>() has made. A Reduction<> is one
// of Op or an operation on bytes, and fits any elements.
template <class T = void>
struct Reduction {
  Reduction(Op built_in) : op(built_in) {}  // NOLINT(google-explicit-constructor)
  explicit Reduction(Combine own, std::string own_signature = {})
      : op(Op::custom), combine(std::move(own)), signature(std::move(own_signature)) {}
  template <class Operand>
  Reduction(const Reduction<Operand>& other)
      : op(other.op) {  // NOLINT(google-explicit-constructor)
    static_assert(
        client::fits<Operand, T>(),
        "the T of custom<T> must be the buffers' element type: keep it in a Reduction<T>");
    other.copy_to(*this);
  }

  // The program's word that all that the operation refers to stays unchanged until the outcome,
  // however the program ends. Otherwise other ranks may get wrong results.
  [[nodiscard]] Reduction borrowing() const {
    Reduction marked(op);
    copy_to(marked);
    marked.combine = std::move(marked.combine).borrowing();
    return marked;
  }

  // To a Call or another Reduction. If that fails, calls with it are `refused`.
  void copy_to(auto& target) const noexcept {
    client::fill_or_refuse(target.refusal, [&] {
      target.refusal = refusal;
      target.combine = combine;
      target.signature = signature;
    });
  }

  Op op;
  Combine combine;
  std::string signature;  // See Call.
  std::string refusal;    // If it could not be made. Calls with it are `refused`.
};

// Makes a Reduction of `T operation(T, T)`, which must be associative and commutative. Ranks that
// give different functions get `mismatch`, unless they give them the same `signature`. Values that
// a function has captured are not compared: put them in the signature if they could differ.
template <class T, std::invocable<T&, T&> Operation>
Reduction<T> custom(Operation operation, std::string signature = {}) {
  Reduction<T> made(Combine(), std::move(signature));
  client::fill_or_refuse(made.refusal, [&] {
    if (made.signature.empty()) made.signature = client::identify(operation);
    made.combine = [operation](void* into, const void* from, std::size_t count) {
      client::combine_each<T>(into, from, count, operation);
    };
  });
  if (client::kCapturesNothing<Operation>) made.combine = std::move(made.combine).borrowing();
  return made;
}

// Likewise for `T operation(T, T, const Table&)`, which is given a copy of `table` that is made
// now. The table is made of numbers, structs of numbers, containers, pairs, tuples and optionals.
// Any other range, such as a std::span, is copied into a std::vector. Ranks whose tables differ get
// `mismatch` too, unless they give the same `signature`.
template <class T, class Operation, class Table>
requires(!std::convertible_to<const Table&, std::string> ||
         !std::invocable<Operation, T&, T&>) Reduction<T> custom(Operation operation,
                                                                 const Table& table,
                                                                 std::string signature = {}) {
  Reduction<T> made(Combine(), std::move(signature));
  client::fill_or_refuse(made.refusal, [&] {
    const auto copy = client::copy_of_table(table);
    made.combine = client::with_table<T>(operation, copy);
    if (!made.signature.empty()) return;
    made.signature = client::identify(operation) + client::kWithTable +
                     std::to_string(client::checksum_of_table(*copy, made.refusal));
  });
  if (client::kCapturesNothing<Operation>) made.combine = std::move(made.combine).borrowing();
  return made;
}

}  // namespace gridcast

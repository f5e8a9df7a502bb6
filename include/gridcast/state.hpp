// What a checkpoint holds. docs/checkpoints.md is the guide.
#pragma once

#include <array>
#include <complex>
#include <cstddef>
#include <initializer_list>
#include <ranges>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

namespace gridcast {
namespace client {

// What a restore compares of a buffer of T, as docs/checkpoint-format.md spells it. C++ cannot see
// into a struct, so that counts as plain bytes, which fit anything of their size.
template <class T>
struct ElementForm {
  static std::string type() {
    if (!std::is_arithmetic_v<T> || std::is_same_v<T, char> || std::is_same_v<T, unsigned char>)
      return "";
    const char family = std::is_same_v<T, bool>       ? 'b'
                        : std::is_floating_point_v<T> ? 'f'
                        : std::is_signed_v<T>         ? 'i'
                                                      : 'u';
    return std::string{sizeof(T) == 1 ? '|' : '<', family} + std::to_string(sizeof(T));
  }
  static std::string extents() { return ""; }
  static std::string format() { return std::is_same_v<T, long double> ? "long double" : ""; }
};

#if defined(__SIZEOF_FLOAT128__) && __LDBL_MANT_DIG__ == 64
template <>
struct ElementForm<__float128> : ElementForm<long double> {
  static std::string type() { return "<F16"; }
  static std::string format() { return "__float128"; }
};
#endif

template <class T>
struct ElementForm<std::complex<T>> : ElementForm<T> {
  static std::string type() {
    return (ElementForm<T>::type() == "<F16" ? "<C" : "<c") + std::to_string(2 * sizeof(T));
  }
};

template <class T, std::size_t Extent>
struct ElementForm<T[Extent]> : ElementForm<T> {
  static std::string extents() {
    return std::string("x") + std::to_string(Extent) + ElementForm<T>::extents();
  }
};

template <class T, std::size_t Extent>
requires(Extent > 0) struct ElementForm<std::array<T, Extent>> : ElementForm<T[Extent]> {
};

}  // namespace client

// All that one rank needs in order to go on, as named buffers:
//
//   world.save({{"step", step}, {"height", height}});
//
// It only says where they lie, as spans do. So make it anew after swapping or resizing a vector.
// No two parts may overlap.
struct RankState {
  struct Part {
    // A span, a vector, an array or the like.
    template <std::ranges::contiguous_range Range>
    requires std::ranges::borrowed_range<Range> Part(std::string called, Range&& buffer)
        : name(std::move(called)), bytes(std::as_writable_bytes(std::span(buffer))) {
      using T = std::ranges::range_value_t<Range>;
      static_assert(std::is_trivially_copyable_v<T> && !std::is_pointer_v<T>,
                    "state is saved as its bytes, and restored in another process");
      const std::string type = client::ElementForm<T>::type();
      const std::string extents = client::ElementForm<T>::extents();
      if (!type.empty() || !extents.empty()) name.append(1, '\0').append(type);
      const std::string format = client::ElementForm<T>::format();
      if (!extents.empty() || !format.empty()) name.append(1, '\0');
      if (!extents.empty()) name.append(std::to_string(bytes.size() / sizeof(T))).append(extents);
      if (!format.empty()) name.append(1, '\0').append(format);
    }
    // One number, or a plain struct.
    template <class T>
    requires(!std::ranges::range<T>) Part(std::string called, T& value)
        : Part(std::move(called), std::span(&value, 1)) {}

    std::string name;  // After a zero byte, it may go on with the type and the shape.
    std::span<std::byte> bytes;
  };

  RankState() = default;
  RankState(std::initializer_list<Part> list) : parts(list) {}

  std::vector<Part> parts;
  // For a wrapper with checks of its own. If this is set, the call is `refused` for this reason.
  std::string refusal;
};

}  // namespace gridcast

// What a checkpoint holds. docs/checkpoints.md is the guide.
#pragma once

#include <cstddef>
#include <initializer_list>
#include <ranges>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

namespace gridcast {

// All that one rank needs in order to go on, as named buffers:
//
//   world.save({{"step", step}, {"height", height}});
//
// It only says where they lie, as spans do. So make it anew after swapping or resizing a vector.
struct RankState {
  struct Part {
    // A span, a vector, an array or the like.
    template <std::ranges::contiguous_range Range>
    requires std::ranges::borrowed_range<Range> Part(std::string called, Range&& buffer)
        : name(std::move(called)), bytes(std::as_writable_bytes(std::span(buffer))) {
      using T = std::ranges::range_value_t<Range>;
      static_assert(std::is_trivially_copyable_v<T> && !std::is_pointer_v<T>,
                    "state is saved as its bytes, and restored in another process");
    }
    // One number, or a plain struct.
    template <class T>
    requires(!std::ranges::range<T>) Part(std::string called, T& value)
        : Part(std::move(called), std::span(&value, 1)) {}

    std::string name;
    std::span<std::byte> bytes;
  };

  RankState() = default;
  RankState(std::initializer_list<Part> list) : parts(list) {}

  std::vector<Part> parts;
  // For a wrapper with checks of its own. If this is set, the call is `refused` for this reason.
  std::string refusal;
};

}  // namespace gridcast

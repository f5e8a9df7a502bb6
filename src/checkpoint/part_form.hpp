// What decides the meaning of a part's bytes, as far as its language knows. It follows the part's
// name, in memory and on disk alike. docs/checkpoint-format.md has the spelling.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

namespace gridcast::checkpoint {

std::string_view bare_name(std::string_view name);

// It refers to the name that it is made of.
class PartForm {
 public:
  explicit PartForm(std::string_view name);

  // The first trait that both give and that differs, as a message puts it for each.
  std::optional<std::pair<std::string, std::string>> difference(const PartForm& other) const;
  // What follows a name, in just that many bytes. If they do not fit, long traits become checksums,
  // and then the last are left out.
  std::string spelled_in(std::size_t room) const;

 private:
  bool is_quad_of_an_earlier_release(const PartForm& saved) const;

  enum Trait : std::size_t { kType, kOrder, kShape, kOffsets, kTraits };

  std::array<std::string_view, kTraits> traits_;  // Empty if not given.
};

}  // namespace gridcast::checkpoint

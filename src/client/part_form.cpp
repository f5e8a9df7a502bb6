#include "client/part_form.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace gridcast::client {
namespace {

constexpr std::string_view kBeforeOrder = ", order ";

}  // namespace

std::string_view bare_name(std::string_view name) { return name.substr(0, name.find('\0')); }

PartForm::PartForm(std::string_view name) {
  for (const Trait trait : {kType, kShape, kOffsets}) {
    name.remove_prefix(std::min(name.size(), bare_name(name).size() + 1));
    traits_[trait] = bare_name(name);
  }
  std::string_view& type = traits_[kType];
  if (const std::size_t end = type.rfind(kBeforeOrder); end != std::string_view::npos) {
    traits_[kOrder] = type.substr(end + kBeforeOrder.size());
    type = type.substr(0, end);
  }
}

std::optional<std::pair<std::string, std::string>> PartForm::difference(
    const PartForm& other) const {
  constexpr std::array<std::string_view, kTraits> kPhrases{
      "type {}", "order {}", "shape {}, slowest index first", "fields at {}"};
  for (std::size_t trait = 0; trait < kTraits; ++trait) {
    const std::string_view own = traits_[trait];
    const std::string_view others = other.traits_[trait];
    if (own == others || own.empty() || others.empty()) continue;
    const auto phrase = fmt::runtime(kPhrases[trait]);
    return std::pair(fmt::format(phrase, own), fmt::format(phrase, others));
  }
  return std::nullopt;
}

std::string PartForm::spelled_like(const PartForm& other) const {
  std::string text;
  for (std::size_t trait = 0; trait < kTraits; ++trait) {
    if (trait != kOrder) text += '\0';
    if (other.traits_[trait].empty()) continue;
    if (trait == kOrder) text += kBeforeOrder;
    text += traits_[trait].empty() ? other.traits_[trait] : traits_[trait];
  }
  return text.erase(text.find_last_not_of('\0') + 1);
}

}  // namespace gridcast::client

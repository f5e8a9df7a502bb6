#include "checkpoint/part_form.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.hpp"

namespace gridcast::checkpoint {
namespace {

constexpr std::string_view kBeforeOrder = ", order ";

// An extent of 1 moves no element, and with it NumPy cannot always tell C's order from Fortran's.
std::string without_ones(std::string_view shape) {
  std::string text = fmt::format("x{}x", shape);
  for (auto at = text.find("x1x"); at != std::string::npos; at = text.find("x1x"))
    text.erase(at, 2);
  return text;
}

// Three of these and an order fit into the room that every part has.
std::string abridged(std::string_view trait) {
  return fmt::format("#{:010x}", base::checksum(without_ones(trait)) >> 24U);
}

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
  const bool one_is_pythons = traits_[kOrder].empty() != other.traits_[kOrder].empty();
  for (std::size_t trait = 0; trait < kTraits; ++trait) {
    const std::string_view own = traits_[trait];
    const std::string_view others = other.traits_[trait];
    if (own == others || own.empty() || others.empty()) continue;
    if (others == abridged(own)) continue;
    if (trait == kType && is_quad_of_an_earlier_release(other)) continue;
    if (trait == kShape && one_is_pythons && without_ones(own) == without_ones(others)) continue;
    const auto phrase = fmt::runtime(kPhrases[trait]);
    return std::pair(fmt::format(phrase, own), fmt::format(phrase, others));
  }
  return std::nullopt;
}

// Before 0.5.0, C++ spelled a __float128 as a long double, and gave neither its format.
bool PartForm::is_quad_of_an_earlier_release(const PartForm& saved) const {
  const std::string_view spelling = traits_[kType] == "<F16" ? "<f16" : "<c32";
  return traits_[kOffsets] == "__float128" && saved.traits_[kType] == spelling &&
         saved.traits_[kOrder].empty() && saved.traits_[kOffsets].empty();
}

std::string PartForm::spelled_in(std::size_t room) const {
  std::string text;
  const auto fits = [&](bool abridges) {
    text.clear();
    for (std::size_t trait = 0; trait < kTraits; ++trait) {
      const std::string_view whole = traits_[trait];
      if (trait == kOrder && whole.empty()) continue;
      std::string next = trait == kOrder ? std::string(kBeforeOrder) : std::string(1, '\0');
      next +=
          abridges && abridged(whole).size() < whole.size() ? abridged(whole) : std::string(whole);
      if (text.size() + next.size() > room) return whole.empty() && traits_[kOffsets].empty();
      text += next;
    }
    return true;
  };
  if (!fits(false)) fits(true);
  text.resize(room);
  return text;
}

}  // namespace gridcast::checkpoint

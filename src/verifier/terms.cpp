#include "verifier/terms.hpp"

#include <xxhash.h>

#include <algorithm>

namespace gridcast::verifier {

std::uint64_t mix(std::uint64_t first, std::uint64_t second) {
  const std::array words = {first, second};
  return XXH3_64bits(words.data(), sizeof words);
}

TermTable::TermTable(const std::vector<NodeId>& members) : inputs_(members.size()) {
  for (const NodeId node : members) terms_.push_back({.fingerprint = index(node)});
}

Term TermTable::combine(Term left, Term right) {
  if (left == kGarbage || right == kGarbage) return kGarbage;
  const auto [entry, is_new] =
      numbers_.try_emplace(std::uint64_t{left} << 32U | right, static_cast<Term>(terms_.size()));
  if (is_new) terms_.push_back({left, right, mix(fingerprint(left), fingerprint(right))});
  return entry->second;
}

std::optional<TermTable::Miscount> TermTable::miscount(Term term) const {
  std::vector<bool> seen(inputs_);
  for (std::vector<Term> open = {term}; !open.empty();) {
    const Term next = open.back();
    open.pop_back();
    if (next >= inputs_) {
      open.insert(open.end(), {terms_[next].left, terms_[next].right});
    } else if (seen[next]) {
      return Miscount{.member = next};
    } else {
      seen[next] = true;
    }
  }
  const auto missing = std::find(seen.begin(), seen.end(), false);
  if (missing == seen.end()) return std::nullopt;
  return Miscount{.member = static_cast<std::size_t>(missing - seen.begin()), .missing = true};
}

}  // namespace gridcast::verifier

// Symbolic bytes: whose inputs they hold, from where in the vector, and combined in what order.
#pragma once

#include <boost/unordered_map.hpp>
#include <optional>
#include <vector>

#include "plan/problem.hpp"

namespace gridcast::verifier {

// One member's input, or an ordered pair of terms. Equal terms have equal numbers.
using Term = std::uint32_t;
// What combining bytes from different places in the vector gives.
inline constexpr Term kGarbage = UINT32_MAX;

// The value of `term` at `size` bytes of the vector from `origin` on.
struct TermRange {
  std::size_t origin = 0;
  std::size_t size = 0;
  Term term = kGarbage;

  bool continues(const TermRange& before) const {
    return term == before.term && origin == before.origin + before.size;
  }
  TermRange part(std::size_t skip, std::size_t length) const {
    return {origin + skip, length, term};
  }
};

class TermTable {
 public:
  explicit TermTable(const std::vector<NodeId>& members);

  static Term input(std::size_t member) { return static_cast<Term>(member); }

  Term combine(Term left, Term right);

  struct Miscount {
    std::size_t member = 0;
    bool missing = false;  // Otherwise it is there more than once.
  };
  // A member whose input the term does not hold exactly once.
  std::optional<Miscount> miscount(Term term) const;
  // Depends on the nodes and the brackets alone, so it can be compared between plans.
  std::uint64_t fingerprint(Term term) const { return terms_[term].fingerprint; }

 private:
  struct Pair {
    Term left = 0;
    Term right = 0;
    std::uint64_t fingerprint = 0;
  };

  std::size_t inputs_;
  std::vector<Pair> terms_;
  boost::unordered_map<std::uint64_t, Term> numbers_;
};

std::uint64_t mix(std::uint64_t first, std::uint64_t second);

}  // namespace gridcast::verifier

// What each collective means: the table in plan/problem.hpp, as checks.
#pragma once

#include "plan/verifier/output.hpp"

namespace gridcast::plan::verifier {

class Specification {
 public:
  Specification(const Site& site, const Problem& problem);

  bool holds(std::size_t member, Range range) const;
  bool has_room(std::size_t member, Range range) const;
  // Checks every member's output, and returns the fingerprint of the combining order.
  std::uint64_t check(const std::vector<Output>& outputs, const Terms& terms) const;

 private:
  // Bytes that must be a copy of one member's input, or else all members' inputs combined.
  struct Demand {
    Range range;
    std::optional<std::size_t> copy_of;
  };
  class Results;

  bool is_root(std::size_t member) const { return site_.members[member] == problem_.root; }
  Range whole() const { return {0, problem_.bytes}; }
  std::optional<std::size_t> member_at(std::optional<NodeId> node) const;
  std::vector<Range> room(std::size_t member) const;
  std::vector<Demand> demands(std::size_t member) const;
  std::vector<Demand> all_blocks() const;
  std::vector<Demand> halo_sides(std::size_t member) const;
  void check(std::size_t member, const Demand& demand, const Output& output,
             Results& results) const;

  const Site& site_;
  const Problem& problem_;
  std::vector<std::vector<Range>> room_;
};

}  // namespace gridcast::plan::verifier

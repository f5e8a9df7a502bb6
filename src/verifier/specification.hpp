// What each collective means: the table in plan/problem.hpp, as checks.
#pragma once

#include "verifier/output.hpp"

namespace gridcast::verifier {

// The members, and then the listeners. Wherever a member is given by its number, it counts these.
std::vector<NodeId> nodes_with_programs(const plan::CommTopology& topology,
                                        const plan::Problem& problem);

class Specification {
 public:
  Specification(const plan::CommTopology& topology, const plan::Problem& problem);

  // By member, the node on which its ranks began. That is what names its input.
  const std::vector<NodeId>& homes() const { return homes_; }
  bool holds(std::size_t member, plan::Range range) const;
  bool has_room(std::size_t member, plan::Range range) const;
  // Checks every member's output, and returns the fingerprint of the combining order.
  std::uint64_t check(const std::vector<Output>& outputs, const TermTable& terms) const;

 private:
  // Bytes that must be a copy of one member's input, or else all members' inputs combined.
  struct Demand {
    plan::Range range;
    std::optional<std::size_t> copy_of;
    std::size_t origin = range.offset;  // Where they lie in that input.
  };
  class Results;

  bool is_root(std::size_t member) const { return nodes_[member] == problem_.root; }
  bool is_listener(std::size_t member) const { return member >= topology_.members.size(); }
  plan::Range whole() const { return {0, problem_.bytes}; }
  std::optional<std::size_t> member_at(std::optional<NodeId> node) const;
  std::optional<std::size_t> member_behind(std::size_t member, Direction direction) const;
  std::vector<plan::Range> room(std::size_t member) const;
  std::vector<Demand> demands(std::size_t member) const;
  std::vector<Demand> all_blocks() const;
  void lay_out_trades();
  void check_sides() const;
  void check(std::size_t member, const Demand& demand, const Output& output,
             Results& results) const;

  const plan::CommTopology& topology_;
  const plan::Problem& problem_;
  std::vector<NodeId> nodes_;
  std::vector<NodeId> homes_;
  std::vector<plan::Range> blocks_;  // By member.
  std::vector<std::vector<plan::Range>> room_;
  // By member, in an exchange.
  std::vector<std::size_t> input_bytes_;
  std::vector<std::vector<Demand>> traded_;
};

}  // namespace gridcast::verifier

// One rank's part in a recipe's exchange or all-to-all, and where its bytes must come from.
#pragma once

#include "script.hpp"

namespace gridcast::faults {

class DrawnPattern {
 public:
  DrawnPattern() = default;
  DrawnPattern(const Recipe& recipe, const Communicator& on);

  std::size_t input_bytes() const { return input_bytes_; }
  std::size_t output_bytes() const { return output_bytes_; }
  // Equal on ranks whose calls agree, if their collectives and types do.
  std::size_t common_part() const { return common_part_; }
  void fill_in(Call& call) const;
  // Writes over those parts of the output that members send.
  void expect(const Recipe& recipe, const std::vector<Rank>& members,
              std::span<std::byte> output) const;

 private:
  Pattern pattern_;
  std::vector<std::size_t> origins_;  // Of each message that comes, in its sender's input.
  std::vector<std::size_t> send_counts_;
  std::vector<std::size_t> receive_counts_;
  std::size_t input_bytes_ = 0;
  std::size_t output_bytes_ = 0;
  std::size_t common_part_ = 0;
};

}  // namespace gridcast::faults

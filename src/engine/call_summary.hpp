// The arguments on which all ranks' calls must agree, as far as a mismatch's message shows them.
#pragma once

#include "engine/commands.hpp"

namespace gridcast::engine {

struct CallSummary {
  Collective collective{};
  Type type{};
  std::uint64_t element = 0;
  Op op{};
  Rank root = 0;
  std::uint64_t count = 0;  // If the blocks are uneven, of all of them.
  bool uneven = false;
  bool is_in_batch = false;

  static CallSummary of(const CollectiveArgs& call);
  auto fields() {
    return std::tie(collective, type, element, op, root, count, uneven, is_in_batch);
  }
};

// "the root is 0 on ranks 0, 1, 3 but 1 on rank 2"
std::string describe_difference(const CallSummary& one, const RankList& its_ranks,
                                const CallSummary& other, const RankList& other_ranks);

// "in call 3 of the batch, the root is 0 on ..."
std::string in_batch_at(BatchPlace place, const std::string& reason);

}  // namespace gridcast::engine

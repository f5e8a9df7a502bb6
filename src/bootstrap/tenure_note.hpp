// Since when a node has held its ranks, in a job with spares. Launchers tell each other, and so
// know which of their stopped processes the job has replaced (launch/process/takeovers.hpp).
#pragma once

#include "bootstrap/mailbox.hpp"
#include "grid/rank_table.hpp"

namespace gridcast::bootstrap {

struct TenureNote {
  std::uint64_t stage = 0;  // A checksum that tells a script's programs apart.
  Rank first_rank = 0;
  Epoch since{};
  NodeId node{};

  auto fields() { return std::tie(stage, first_rank, since, node); }

  // By the node, before its ranks hear that they are admitted.
  void leave(const Mailbox& launcher) const;

  // For the launcher. The first says whether a node has taken ranks over since it was last called.
  static bool may_have_come(const Mailbox& mailbox);
  static std::optional<TenureNote> read(const Mailbox& mailbox, NodeId node);
  static void remove(const Mailbox& mailbox, NodeId node);
};

}  // namespace gridcast::bootstrap

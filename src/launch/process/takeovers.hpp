// Which of this machine's nodes the job has replaced. A stopped one cannot say, so each launcher
// publishes its nodes' takeovers. A node is replaced once another has had its ranks by a later map.
#pragma once

#include <map>
#include <span>

#include "bootstrap/tenure_note.hpp"

namespace gridcast::launch {

class Takeovers {
 public:
  explicit Takeovers(std::filesystem::path mailbox) : mailbox_(std::move(mailbox)) {}

  // Lines to publish, of those among these nodes that have taken ranks over.
  std::vector<std::string> take_news(std::span<const NodeId> nodes);
  void hear(std::string_view line);
  bool has_replaced(NodeId node, Rank first_rank) const;

 private:
  bool is_news(const bootstrap::TenureNote& note);

  bootstrap::Mailbox mailbox_;
  std::map<Rank, std::map<std::uint64_t, bootstrap::TenureNote>>
      latest_;  // By first rank and stage.
};

}  // namespace gridcast::launch

#include "launch/cuts.hpp"

namespace gridcast::launch {

Cuts::Cuts(AdminErrands& errands, std::function<bool(NodeId)> awake)
    : errands_(errands), awake_(std::move(awake)) {}

void Cuts::apply(const Fault& fault) {
  const bool cut = fault.kind == FaultKind::cut;
  for (const auto& [from, to] : fault.links) {
    set({from, to}, cut);
    if (!cut || !fault.one_way) set({to, from}, cut);
  }
  tell();
}

void Cuts::set(const Link& link, bool cut) {
  if (cut) {
    cut_.insert(link);
  } else {
    cut_.erase(link);
  }
  untold_.insert({{link.first, link}, {link.second, link}});
}

std::vector<Link> Cuts::at_start(NodeId node) {
  std::erase_if(untold_, [&](const auto& entry) { return entry.first == node; });
  std::vector<Link> links;
  for (const Link& link : cut_) {
    if (link.first == node || link.second == node) links.push_back(link);
  }
  return links;
}

void Cuts::tell() {
  if (telling_) return;
  std::vector<runtime::AdminQuestion> questions;
  std::erase_if(untold_, [&](const auto& entry) {
    const auto& [node, link] = entry;
    if (!awake_(node)) return false;
    questions.push_back({node, runtime::SilentCut{link.first, link.second, cut_.contains(link)}});
    return true;
  });
  if (questions.empty()) return;

  telling_ = true;
  errands_.ask(questions, [this, questions](const std::vector<runtime::AdminReply>& replies) {
    telling_ = false;
    for (std::size_t at = 0; at < questions.size(); ++at) {
      const auto& told = std::get<runtime::SilentCut>(questions[at].request);
      const Link link{told.from, told.to};
      if (!replies[at].status || told.cut != cut_.contains(link)) {
        untold_.emplace(questions[at].node, link);
      }
    }
  });
}

}  // namespace gridcast::launch

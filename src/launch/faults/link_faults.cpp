#include "launch/faults/link_faults.hpp"

#include <algorithm>
#include <cmath>

namespace gridcast::launch {

using config::Impairment;

LinkFaults::LinkFaults(AdminClient& errands, std::function<bool(NodeId)> awake)
    : errands_(errands), awake_(std::move(awake)) {}

void LinkFaults::apply(const Fault& fault) {
  const bool cut = fault.kind == FaultKind::cut;
  for (const NodeId node : fault.nodes) impair(Impairment::port_of(node), fault);
  for (const auto& [from, to] : fault.links) {
    if (cut || fault.kind == FaultKind::heal) {
      set_cut({from, to}, cut);
      if (!cut || !fault.one_way) set_cut({to, from}, cut);
    }
    if (fault.kind == FaultKind::reset) {
      untold_.insert({from, Topic::reset, {from, to}});
    } else if (!cut) {
      impair({std::min(from, to), std::max(from, to)}, fault);
    }
  }
  struck_while_telling_ = telling_;
  tell();
}

void LinkFaults::set_cut(const Link& link, bool cut) {
  if (cut) {
    cut_.insert(link);
  } else {
    cut_.erase(link);
  }
  untold_.insert({{link.first, Topic::cut, link}, {link.second, Topic::cut, link}});
}

void LinkFaults::impair(Link link, const Fault& fault) {
  if (fault.kind == FaultKind::heal && !impaired_.contains(link)) return;
  auto& [lasting, stalled_until] = impaired_[link];
  const auto share =
      static_cast<std::uint32_t>(std::lround(fault.share * config::Impairment::kWhole));
  if (fault.kind == FaultKind::heal) lasting = {};
  if (fault.kind == FaultKind::corrupt) lasting.damaged = share;
  if (fault.kind == FaultKind::slow) lasting.bandwidth = share;
  if (fault.kind == FaultKind::flap) lasting.flap = fault.duration;
  if (fault.kind == FaultKind::stall) {
    stalled_until = std::max(stalled_until, Time::clock::now() + fault.duration);
  }
  untold_.insert({{link.first, Topic::impairment, link}, {link.second, Topic::impairment, link}});
}

config::Impairment LinkFaults::impairment_now(const Link& link) const {
  auto [impairment, stalled_until] = impaired_.at(link);
  impairment.link = link;
  impairment.stall = std::max(Duration(), stalled_until - Time::clock::now());
  return impairment;
}

config::SettingTexts LinkFaults::at_start(NodeId node) {
  std::erase_if(untold_, [&](const Untold& untold) { return untold.node == node; });
  const auto own = [&](const Link& link) { return link.first == node || link.second == node; };
  std::vector<Link> cuts;
  std::ranges::copy_if(cut_, std::back_inserter(cuts), own);
  std::vector<config::Impairment> impairments;
  for (const auto& [link, impaired] : impaired_) {
    if (own(link)) impairments.push_back(impairment_now(link));
  }
  config::SettingTexts texts;
  if (!cuts.empty()) texts["silent-cut"] = config::links_text(cuts, '>');
  if (!impairments.empty()) texts["impair"] = config::impairments_text(impairments);
  return texts;
}

bootstrap::AdminRequest LinkFaults::request_for(const Untold& untold) const {
  const Link& link = untold.link;
  if (untold.topic == Topic::reset) return bootstrap::ResetLink{link};
  if (untold.topic == Topic::impairment) return impairment_now(link);
  return bootstrap::SilentCut{link.first, link.second, cut_.contains(link)};
}

// A fault that strikes during an errand marks its nodes as untold again, so the last word wins.
void LinkFaults::tell() {
  if (telling_) return;
  std::vector<Untold> told;
  std::vector<bootstrap::AdminQuestion> questions;
  std::erase_if(untold_, [&](const Untold& untold) {
    if (!awake_(untold.node)) return false;
    told.push_back(untold);
    questions.push_back({untold.node, request_for(untold)});
    return true;
  });
  if (questions.empty()) return;

  telling_ = true;
  errands_.ask(questions, [this, told](const std::vector<bootstrap::AdminReply>& replies) {
    telling_ = false;
    for (std::size_t at = 0; at < told.size(); ++at) {
      // A reset whose answer was lost may have happened, and must not happen twice.
      if (!replies[at].status && told[at].topic != Topic::reset) untold_.insert(told[at]);
    }
    if (std::exchange(struck_while_telling_, false)) tell();
  });
}

}  // namespace gridcast::launch

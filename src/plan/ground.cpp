#include "plan/ground.hpp"

#include <algorithm>

namespace gridcast::plan {
namespace {

constexpr std::size_t kMemos = 48;

Map members_only(const Map& map, const std::vector<NodeId>& members) {
  if (members.size() == map.live_count()) return map;
  Map own = map;
  for (const NodeId node : map.live_nodes()) own.set_live(node, false);
  for (const NodeId member : members) own.set_live(member, true);
  return own.connected() ? own : map;
}

// Borrowers take turns, so communicators that may well run side by side must not borrow.
bool are_most_of_grid(const Site& site) {
  return 2 * site.members.size() > site.map.shape().size();
}

}  // namespace

Site as_planned(Site site) {
  if (site.forwarding == Forwarding::router && are_most_of_grid(site))
    site.map = members_only(site.map, site.members);
  return site;
}

Ground::Ground(Site site)
    : site_(std::move(site)),
      own_map_(members_only(map(), members())),
      extent_(shape(), members()),
      may_borrow_(site_.may_borrow()),
      places_(shape().size(), -1) {
  for (std::size_t i = 0; i < members().size(); ++i) {
    places_[index(members()[i])] = static_cast<int>(i);
  }
}

Ground Ground::for_reductions(const Site& site) {
  Site ideal = site;
  // A map is connected, so members that are all of it need no search to show that they are.
  const bool is_whole = site.members.size() == site.map.live_count();
  ideal.map = is_whole ? site.map.without_cuts().at_full_rates()
                       : members_only(Map(site.map.shape()), site.members);
  Ground ground(std::move(ideal));
  ground.may_borrow_ = ground.may_borrow_ && are_most_of_grid(site);
  return ground;
}

std::optional<Ground> Ground::with_cut(Link link) const {
  if (link.first == link.second) return std::nullopt;
  Site site = site_;
  if (!are_most_of_grid(site)) site.map = Map(shape());
  site.map.cut(link);
  if (!site.map.connected()) return std::nullopt;
  Ground ground(std::move(site));
  ground.may_borrow_ = may_borrow_;
  return ground;
}

const void* Ground::recall(std::type_index type, NodeId root) const {
  const auto found = std::ranges::find_if(
      memos_, [&](const Memo& memo) { return memo.root == root && memo.type == type; });
  if (found == memos_.end()) return nullptr;
  memos_.splice(memos_.begin(), memos_, found);
  return found->layout.get();
}

const void* Ground::keep(Memo memo) const {
  if (memos_.size() == kMemos) memos_.pop_back();
  memos_.push_front(std::move(memo));
  return memos_.front().layout.get();
}

}  // namespace gridcast::plan

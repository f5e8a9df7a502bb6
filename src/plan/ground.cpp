#include "plan/ground.hpp"

#include <algorithm>
#include <cmath>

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

}  // namespace

Ground::Ground(Site site)
    : site_(std::move(site)),
      own_map_(members_only(map(), members())),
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
  ideal.map =
      is_whole ? site.map.without_cuts() : members_only(Map(site.map.shape()), site.members);
  Ground ground(std::move(ideal));
  ground.may_borrow_ = ground.may_borrow_ && 2 * site.members.size() > site.map.shape().size();
  return ground;
}

// At most 2r(r + 1) other nodes lie within r hops. A whole map also spans its rows and columns.
double Ground::least_radius() const {
  const int across = shape().rows / 2 + shape().columns / 2;
  if (members().size() == shape().size()) return across;
  return std::floor((std::sqrt(2.0 * static_cast<double>(members().size()) - 1) - 1) / 2);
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

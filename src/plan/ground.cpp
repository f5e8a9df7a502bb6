#include "plan/ground.hpp"

#include <algorithm>

namespace gridcast::plan {
namespace {

constexpr std::size_t kMemos = 48;

}  // namespace

Ground::Ground(Site site)
    : site_(std::move(site)), may_borrow_(site_.may_borrow()), places_(shape().size(), -1) {
  for (std::size_t i = 0; i < members().size(); ++i) {
    places_[index(members()[i])] = static_cast<int>(i);
  }
}

Ground Ground::for_reductions(const Site& site) {
  const Shape& shape = site.map.shape();
  Site ideal = site;
  ideal.map = Map(shape);
  for (std::size_t i = 0; i < shape.size(); ++i) ideal.map.set_live(node_id(i), false);
  for (const NodeId member : site.members) ideal.map.set_live(member, true);
  if (!ideal.map.connected()) ideal.map = Map(shape);
  return Ground(std::move(ideal));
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

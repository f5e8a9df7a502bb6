#include "engine/register.hpp"

#include <algorithm>

namespace gridcast::engine {
namespace {

bool is_vacant(const Family& family) {
  return std::ranges::all_of(
      family.children, [](const auto& child) { return child.second == Family::State::vacant; });
}

}  // namespace

Family Family::of(const SplitRecord& split_record) {
  Family family{split_record};
  for (std::size_t i = 0; i < split_record.rosters.size(); ++i) {
    family.children[split_record.child(i)] = State::vacant;
  }
  return family;
}

void intersect(Families& families, const Families& others) {
  std::erase_if(families, [&](const auto& entry) { return !others.contains(entry.first); });
  for (auto& [id, family] : families) {
    const auto& theirs = others.at(id).children;
    std::erase_if(family.children, [&](const auto& own) { return !theirs.contains(own.first); });
    for (auto& [child, state] : family.children) state = std::max(state, theirs.at(child));
  }
}

void Register::move_to(const Map& map, const plan::Branch& tree, const Families& families) {
  map_ = map;
  // Every live node is in that tree, so each route is one hop.
  tree_links_.clear();
  if (tree.parent) tree_links_.push_back(tree.parent->front());
  for (const Route& child : tree.children) tree_links_.push_back(child.front());
  echoes_.clear();
  families_.clear();
  family_of_.clear();
  for (const auto& [id, family] : families) enter(family);
}

void Register::enter(Family family) {
  const RankTable ranks(map_, ranks_per_node_);
  const auto is_live = [&](Rank rank) { return map_.live(ranks.holder(rank)); };
  const SplitRecord& split_record = family.split_record;
  generation_ = std::max(generation_, split_record.generation + 1);
  for (std::size_t i = 0; i < split_record.rosters.size(); ++i) {
    const auto child = family.children.find(split_record.child(i));
    if (child != family.children.end() && child->second == Family::State::vacant &&
        std::ranges::any_of(split_record.rosters[i].expand(), is_live)) {
      child->second = Family::State::open;
    }
  }
  if (is_vacant(family)) return;
  const CommunicatorId id = split_record.child(0);
  for (const auto& [child, state] : family.children) family_of_[child] = id;
  families_[id] = std::move(family);
}

void Register::forget(CommunicatorId id) {
  const auto entry = family_of_.extract(id);
  const auto family = entry ? families_.find(entry.mapped()) : families_.end();
  if (family == families_.end()) return;
  family->second.children.erase(id);
  if (!is_vacant(family->second)) return;
  for (const auto& [child, state] : family->second.children) family_of_.erase(child);
  families_.erase(family);
}

std::optional<Family::State> Register::state_of(CommunicatorId id) const {
  const auto entry = family_of_.find(id);
  const auto family = entry == family_of_.end() ? families_.end() : families_.find(entry->second);
  if (family == families_.end() || !family->second.children.contains(id)) return std::nullopt;
  return family->second.children.at(id);
}

CommunicatorId Register::open(const SplitRecord& split_record) {
  hear(std::nullopt, Opening{split_record});
  return split_record.child(0);
}

void Register::on_news(Direction from, const base::Bytes& bytes) {
  const std::optional<News> news = base::decode<News>(bytes);
  if (!news || std::ranges::count(tree_links_, from) == 0) return;
  const auto* const opening = std::get_if<Opening>(&*news);
  const int world_size = RankTable(map_, ranks_per_node_).size();
  if (opening == nullptr || opening->split_record.is_within(world_size)) hear(from, *news);
}

void Register::hear(std::optional<Direction> from, const News& news) {
  if (const auto* const noted = std::get_if<Noted>(&news)) return count_answer(noted->family);
  const base::Bytes bytes = base::encode(news);
  for (const Direction link : tree_links_) {
    if (link != from) send_(link, bytes);
  }
  if (const auto* const opening = std::get_if<Opening>(&news)) {
    const CommunicatorId family = opening->split_record.child(0);
    enter(Family::of(opening->split_record));
    echoes_[family] = {from, tree_links_.size() + (from ? 0 : 1)};
    count_answer(family);  // This node's own.
  } else if (const auto* const ending = std::get_if<Ending>(&news)) {
    forget(ending->id);
  } else if (const auto* const holding = std::get_if<Holding>(&news)) {
    set_state(holding->id, Family::State::open);
  } else {
    set_state(std::get<LettingGo>(news).id, Family::State::let_go);
  }
}

void Register::set_state(CommunicatorId id, Family::State state) {
  if (state_of(id)) families_.at(family_of_.at(id)).children.at(id) = state;
}

void Register::count_answer(CommunicatorId family) {
  const auto echo = echoes_.find(family);
  if (echo == echoes_.end() || --echo->second.awaited > 0) return;
  if (const std::optional<Direction> back = echo->second.back) {
    send_(*back, base::encode(News(Noted{family})));
  }
  echoes_.erase(echo);
}

}  // namespace gridcast::engine

#include "engine/register.hpp"

#include <algorithm>
#include <set>

namespace gridcast::engine {
namespace {

bool is_vacant(const Family& family) {
  return std::ranges::all_of(
      family.children, [](const auto& child) { return child.second == Family::State::vacant; });
}

// Splits that ran at once, on different threads, may have one generation.
bool is_later(const Family* one, const Family* other) {
  return std::pair(one->split_record.generation, one->split_record.child(0)) >
         std::pair(other->split_record.generation, other->split_record.child(0));
}

std::set<Rank> set_of(const RankList& list) {
  const std::vector<Rank> ranks = list.expand();
  return {ranks.begin(), ranks.end()};
}

void supersede(Family& family, const std::set<Rank>& ranks) {
  if (ranks.empty()) return;
  std::set<Rank> all = set_of(family.superseded);
  for (const Rank rank : family.split_record.divided.expand()) {
    if (ranks.contains(rank)) all.insert(rank);
  }
  family.superseded = RankList({all.begin(), all.end()});
}

}  // namespace

Family Family::of(const SplitRecord& split_record) {
  Family family{split_record};
  // A split that gives no rank a communicator takes its name too, so it needs an entry to end.
  for (std::size_t i = 0; i < std::max<std::size_t>(split_record.rosters.size(), 1); ++i) {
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
    if (family.superseded != others.at(id).superseded)
      supersede(family, set_of(others.at(id).superseded));
  }
}

void settle_names(Families& families) {
  std::map<std::string_view, std::vector<Family*>> by_path;
  for (auto& [id, family] : families) by_path[family.split_record.path].push_back(&family);
  for (auto& [path, namesakes] : by_path) {
    std::ranges::sort(namesakes, is_later);
    std::set<Rank> taken;
    for (std::size_t i = 1; i < namesakes.size(); ++i) {
      taken.merge(set_of(namesakes[i - 1]->split_record.divided));
      supersede(*namesakes[i], taken);
    }
  }
  for (auto& [id, family] : families) {
    const std::set<Rank> superseded = set_of(family.superseded);
    const SplitRecord& split_record = family.split_record;
    for (std::size_t i = 0; i < split_record.rosters.size() && !superseded.empty(); ++i) {
      if (std::ranges::all_of(split_record.rosters[i].expand(),
                              [&](Rank rank) { return superseded.contains(rank); })) {
        family.children.erase(split_record.child(i));
      }
    }
  }
}

bool has_name(const Families& families, const SplitRecord& split_record, CommunicatorId child,
              Rank rank) {
  const auto family = families.find(split_record.child(0));
  return family != families.end() && family->second.children.contains(child) &&
         !std::ranges::binary_search(family->second.superseded.expand(), rank);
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
  for (const auto& [id, family] : families) {
    if (is_vacant(enter(family))) erase(family.split_record.child(0));
  }
}

const Family& Register::enter(Family family) {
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
  const CommunicatorId id = split_record.child(0);
  if (families_.contains(id)) erase(id);
  for (const auto& [child, state] : family.children) family_of_[child] = id;
  return families_[id] = std::move(family);
}

void Register::unlist(CommunicatorId id) {
  const CommunicatorId family_id = family_of_.extract(id).mapped();
  Family& family = families_.at(family_id);
  family.children.erase(id);
  if (!is_vacant(family)) return;
  std::set<Rank> divided;
  for (auto& [other_id, other] : families_) {
    if (other.split_record.path != family.split_record.path || !is_later(&family, &other)) continue;
    if (divided.empty()) divided = set_of(family.split_record.divided);
    supersede(other, divided);
  }
  erase(family_id);
}

void Register::erase(CommunicatorId family) {
  for (const auto& [child, state] : families_.at(family).children) family_of_.erase(child);
  families_.erase(family);
}

CommunicatorId Register::open(const SplitRecord& split_record) {
  hear(std::nullopt, Opening{split_record});
  return split_record.child(0);
}

// No rank will ever close a family that has no members.
void Register::on_committed(CommunicatorId family) {
  if (lists(family) && is_vacant(families_.at(family))) close(family);
}

std::optional<CommunicatorId> Register::on_news(Direction from, const base::Bytes& bytes) {
  const std::optional<News> news = base::decode<News>(bytes);
  if (!news || std::ranges::count(tree_links_, from) == 0) return std::nullopt;
  const auto* const opening = std::get_if<Opening>(&*news);
  const int world_size = RankTable(map_, ranks_per_node_).size();
  if (opening == nullptr || opening->split_record.is_within(world_size)) hear(from, *news);
  const auto* const ending = std::get_if<Ending>(&*news);
  return ending != nullptr ? std::optional(ending->id) : std::nullopt;
}

void Register::hear(std::optional<Direction> from, const News& news) {
  if (const auto* const noted = std::get_if<Noted>(&news)) return count_answer(noted->family);
  const auto* const ending = std::get_if<Ending>(&news);
  if (ending != nullptr && !lists(ending->id)) return;
  const base::Bytes bytes = base::encode(news);
  for (const Direction link : tree_links_) {
    if (link != from) send_(link, bytes);
  }
  if (ending != nullptr) return unlist(ending->id);
  const SplitRecord& split_record = std::get<Opening>(news).split_record;
  const CommunicatorId family = split_record.child(0);
  enter(Family::of(split_record));
  echoes_[family] = {from, tree_links_.size() + (from ? 0 : 1)};
  count_answer(family);  // This node's own.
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

#include "engine/register.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "engine/stored_names.hpp"

namespace gridcast::engine {

using State = Family::State;

void Register::move_to(const Map& map, const plan::Branch& tree, const Families& families,
                       const NameHistory& history, std::optional<Sequence> replayed_from) {
  map_ = map;
  // Every live node is in that tree, so each route is one hop.
  tree_links_.clear();
  if (tree.parent) tree_links_.push_back(tree.parent->front());
  for (const Route& child : tree.children) tree_links_.push_back(child.front());
  echoes_.clear();
  families_.clear();
  family_of_.clear();
  unlisted_.clear();
  history_ = history;
  for (const auto& [id, family] : families) {
    if (enter(family).are_all(State::vacant)) erase(family.split_record.child(0));
  }
  std::erase_if(own_drops_, [this](const auto& own) { return !lists(own.first); });
  if (replayed_from) {
    const auto is_since = [&](const auto& it) { return it.second.moment.save >= *replayed_from; };
    for (Family& family : families_ | std::views::values) std::erase_if(family.drops, is_since);
    for (const auto& [id, drop] : own_drops_) tell(Dropping{id, drop});
  }
  is_frozen_ = false;
  for (const News& news : std::exchange(unsent_, {})) tell(news);
}

void Register::note_drop(CommunicatorId id, const Family::Drop& drop) {
  if (lists(id)) {
    Family::Drop& own = own_drops_.try_emplace(id, drop).first->second;
    if (drop.outranks(own)) own = drop;
  }
  tell(Dropping{id, drop});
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
  unlisted_.push_back(id);
  own_drops_.erase(id);
  if (!family.are_all(State::vacant)) return;
  const SplitRecord& split_record = family.split_record;
  for (auto& [other_id, other] : families_) {
    if (other.split_record.path == split_record.path && is_later(&family, &other))
      supersede(other, split_record.divided);
  }
  if (keeps_checkpoints_) history_.note_closed(split_record.path);
  erase(family_id);
}

void Register::erase(CommunicatorId family) {
  for (const auto& [child, state] : families_.at(family).children) family_of_.erase(child);
  families_.erase(family);
}

CommunicatorId Register::open(const SplitRecord& split_record) {
  tell(Opening{split_record,
               keeps_checkpoints_ ? change_by(split_record, families_, history_) : NameChange()});
  return split_record.child(0);
}

// No rank will ever close a family that has no members.
void Register::on_committed(CommunicatorId family) {
  if (lists(family) && families_.at(family).are_all(State::vacant)) close(family);
}

void Register::close_with_siblings(CommunicatorId id) {
  const auto siblings = families_.at(family_of_.at(id)).children;
  for (const CommunicatorId sibling : siblings | std::views::keys) close(sibling);
}

const Family::Drop* Register::drop_of(CommunicatorId id) const {
  const auto family = family_of_.find(id);
  if (family == family_of_.end()) return nullptr;
  const auto& drops = families_.at(family->second).drops;
  const auto drop = drops.find(id);
  const bool holds = drop != drops.end() && drop->second.moment.restore == history_.applied.restore;
  return holds ? &drop->second : nullptr;
}

std::vector<CommunicatorId> Register::dropped_before(Sequence save) const {
  std::vector<CommunicatorId> dropped;
  for (const Family& family : families_ | std::views::values) {
    for (const auto& [child, drop] : family.drops) {
      const auto listed = family.children.find(child);
      if (listed != family.children.end() && listed->second != State::dropped &&
          drop.moment.restore == history_.applied.restore && drop.moment.save < save) {
        dropped.push_back(child);
      }
    }
  }
  return dropped;
}

// Most saves change nothing here, and so cost no message. One that a recovery commits is applied at
// once for the ranks' sake, and again to the verdict's families, unless some survivor had done so.
void Register::on_checkpoint(const Checkpoint& checkpoint) {
  if (checkpoint.goes_back_to == 0 && dropped_before(checkpoint.step).empty()) return;
  if (is_frozen_) apply(checkpoint);
  tell(checkpoint);
}

bool Register::has_been_heard() const {
  return std::ranges::all_of(echoes_,
                             [](const auto& echo) { return echo.second.back.has_value(); });
}

void Register::tell(const News& news) {
  if (is_frozen_) return unsent_.push_back(news);
  hear(std::nullopt, news);
}

void Register::on_news(Direction from, const base::Bytes& bytes) {
  const std::optional<News> news = base::decode<News>(bytes);
  if (!news || std::ranges::count(tree_links_, from) == 0) return;
  const auto* const opening = std::get_if<Opening>(&*news);
  const int world_size = RankTable(map_, ranks_per_node_).size();
  if (opening == nullptr || opening->split_record.is_within(world_size)) hear(from, *news);
}

bool Register::apply(const Opening& opening) {
  enter(Family::of(opening.split_record));
  stamp_name(families_, history_, opening.split_record, opening.change);
  return true;
}

bool Register::apply(const Ending& ending) {
  if (!lists(ending.id)) return false;
  unlist(ending.id);
  return true;
}

bool Register::apply(const Dropping& dropping) {
  return lists(dropping.id) && dropping.drop.moment.restore == history_.applied.restore &&
         families_.at(family_of_.at(dropping.id)).add_drop(dropping.id, dropping.drop);
}

bool Register::apply(const Checkpoint& checkpoint) {
  if (checkpoint.step <= history_.applied.save) return false;
  const bool goes_back = checkpoint.goes_back_to != 0;
  const Sequence save = goes_back ? checkpoint.goes_back_to : checkpoint.step;
  for (const CommunicatorId id : dropped_before(save))
    families_.at(family_of_.at(id)).children.at(id) = State::dropped;
  history_.applied.save = checkpoint.step;
  if (goes_back) {
    outdated_.clear();
    if (history_.applied.restore == 0) inherit(checkpoint.stored_names);
    history_.applied.restore = checkpoint.step;
    names_taken_back_.clear();
    for (const Family& family : families_ | std::views::values) {
      if (family.changed_at >= save) names_taken_back_.insert(family.split_record.path);
    }
  }
  std::vector<CommunicatorId> closing;
  if (goes_back) closing.assign(outdated_.begin(), outdated_.end());
  for (const Family& family : families_ | std::views::values) {
    if (family.are_all(State::dropped) ||
        (goes_back && names_taken_back_.contains(family.split_record.path))) {
      std::ranges::copy(family.children | std::views::keys, std::back_inserter(closing));
    }
  }
  for (const CommunicatorId id : closing) apply(Ending{id});
  return true;
}

// Only in an attempt's first restore. Stamps see to all that is split after it.
void Register::inherit(const base::Bytes& stored_names) {
  const std::optional<StoredNames> names = base::decode<StoredNames>(stored_names);
  if (!names) return;
  history_.spent.add(names->spent);
  for (const CommunicatorId id : names->outdated_among(families_)) outdated_.insert(id);
}

bool Register::apply(const Noted& noted) {
  count_answer(noted.subject);
  return false;
}

// Several nodes may begin to spread one drop. Each then waits only for those that it reached first.
void Register::hear(std::optional<Direction> from, const News& news) {
  std::optional<Subject> subject;
  if (const auto* const opening = std::get_if<Opening>(&news))
    subject = {opening->split_record.child(0), 0};
  if (const auto* const dropping = std::get_if<Dropping>(&news))
    subject = {dropping->id, dropping->drop.moment.save + 1};
  if (!std::visit([this](const auto& it) { return apply(it); }, news)) {
    if (subject && from) send_(*from, base::encode(News(Noted{*subject})));
    return;
  }
  const base::Bytes bytes = base::encode(news);
  for (const Direction link : tree_links_) {
    if (link != from) send_(link, bytes);
  }
  if (!subject) return;
  echoes_[*subject] = {from, tree_links_.size() + (from ? 0 : 1)};
  count_answer(*subject);  // This node's own.
}

void Register::count_answer(const Subject& subject) {
  const auto echo = echoes_.find(subject);
  if (echo == echoes_.end() || --echo->second.awaited > 0) return;
  if (const std::optional<Direction> back = echo->second.back) {
    send_(*back, base::encode(News(Noted{subject})));
  }
  echoes_.erase(echo);
}

}  // namespace gridcast::engine

#include "client/names.hpp"

#include <algorithm>
#include <exception>
#include <map>
#include <utility>

namespace gridcast::client {
namespace {

bool holds_whole_nodes(const std::vector<Rank>& roster, const RankTable& table) {
  if (table.per_node() == 1) return true;
  std::map<NodeId, Slot> ranks_on;
  for (const Rank rank : roster) ++ranks_on[table.home(rank)];
  return std::ranges::all_of(ranks_on, [&](auto node) { return node.second == table.per_node(); });
}

// A rank's communicators that it has not reopened: the world, and then the rest, oldest first.
using Dormant = std::vector<engine::Opened>;

// No program can hold a parent that has been closed. Its children are marked as their own parents,
// and the world stands in for it.
void mark_orphans(Dormant& all) {
  for (engine::Opened& child : all) {
    if (std::ranges::count(all, child.parent, &engine::Opened::id) == 0) child.parent = child.id;
  }
}

bool is_orphan(const engine::Opened& opened) {
  return opened.parent == opened.id && opened.id != engine::CommunicatorId::world;
}

// Whether one reopen() would ask for either.
bool are_namesakes(const engine::Opened& one, const engine::Opened& other) {
  return one.name == other.name && is_orphan(one) == is_orphan(other) &&
         (is_orphan(one) || one.parent == other.parent);
}

// Whether no node held it at this admission, which then began its numbers afresh.
bool lost_all_members(const engine::Opened& opened) {
  return opened.successes == 0 && opened.next != 0 && static_cast<std::uint32_t>(opened.next) == 0;
}

// A failing rank lets go of a child along with its parent, which is then no more closed than if the
// rank had been killed. The whole rule is in journal/bugs/reopen-passes-over-what-was-unwound.md.
bool world_stands_in(const engine::Opened& parent, const engine::Opened& child) {
  return parent.will_close || (parent.is_let_go && !child.is_let_go);
}

// Whether no member holds it, and all of them would be given a later one in its place, or in that
// of a parent for which the world does not stand in.
bool is_superseded(const Dormant& all, Dormant::const_iterator one) {
  if (!lost_all_members(*one)) return false;
  const auto hides = [&](const engine::Opened& later) {
    return !later.will_close && are_namesakes(*one, later) &&
           one->roster.expand() == later.roster.expand();
  };
  if (std::any_of(one + 1, all.end(), hides)) return true;
  const auto parent = std::ranges::find(all.begin(), one, one->parent, &engine::Opened::id);
  return parent != one && !world_stands_in(*parent, *one) && is_superseded(all, parent);
}

}  // namespace

void Names::admit(std::vector<engine::Opened> communicators) {
  dormant_ = std::move(communicators);
  mark_orphans(dormant_);
  may_have_hidden_ = true;
}

void Names::forget() {
  dormant_.clear();
  unwanted_.clear();
}

void Names::on_closing(engine::CommunicatorId id) {
  unwanted_.insert(id);
  for (engine::Opened& opened : dormant_) {
    if (opened.id == id) opened.is_let_go = opened.will_close = true;
  }
  may_have_hidden_ = true;
  close_unwanted();
}

// Closes what the program has not reopened and others have closed, but not while it is the way to a
// child that may still be wanted.
void Names::close_unwanted() {
  if (standing_.leaving) return unwanted_.clear();
  for (auto next = unwanted_.begin(); next != unwanted_.end();) {
    const engine::CommunicatorId id = *next++;
    const auto is_child = [&](const auto& other) { return other.parent == id && other.id != id; };
    if (std::ranges::any_of(dormant_, is_child)) continue;
    if (std::erase_if(dormant_, [&](const auto& opened) { return opened.id == id; }) > 0) {
      endpoint_->post(engine::Close{id});
    }
    unwanted_.erase(id);
    next = unwanted_.begin();
  }
}

// A program that makes new communicators instead of reopening the old would leave those to pile up
// on every node. This closes the ones that a later namesake hides, if no rank can be using them.
void Names::close_hidden() {
  if (standing_.ended || standing_.halted || !std::exchange(may_have_hidden_, false)) return;
  const auto close = [&](Dormant::iterator one) {
    const engine::CommunicatorId id = one->id;
    endpoint_->post(engine::Close{id});
    unwanted_.erase(id);
    for (engine::Opened& child : dormant_) {
      if (child.parent == id) child.parent = child.id;
    }
    return dormant_.erase(one);
  };
  for (auto one = dormant_.begin(); one != dormant_.end();) {
    const auto hides = [&](const engine::Opened& later) { return are_namesakes(*one, later); };
    const auto needs_it = [&](const engine::Opened& later) {
      return later.parent == one->id && !world_stands_in(*one, later);
    };
    // The world already stands in for it, so its children lose nothing.
    const bool goes = unwanted_.contains(one->id)
                          ? std::any_of(one + 1, dormant_.end(), hides)
                          : one->is_let_go && is_superseded(dormant_, one) &&
                                std::none_of(one + 1, dormant_.end(), needs_it);
    one = goes ? close(one) : one + 1;
  }
  // Children first.
  for (auto one = dormant_.end(); one != dormant_.begin();) {
    --one;
    const auto is_child = [&](const engine::Opened& later) { return later.parent == one->id; };
    if (is_superseded(dormant_, one) && std::none_of(one + 1, dormant_.end(), is_child)) {
      one = close(one);
    }
  }
  close_unwanted();
}

std::shared_ptr<CommStatus> Names::open(const engine::Opened& opened, const CommIdentity& parent) {
  CommIdentity identity{.id = opened.id,
                        .incarnation = parent.incarnation,
                        .name = parent.name.empty() ? opened.name : parent.name + "/" + opened.name,
                        .grid = parent.grid,
                        .homes = parent.homes,
                        .roster = opened.roster.expand(),
                        .rank = opened.rank};
  identity.size = static_cast<int>(identity.roster.size());
  if (opened.id == engine::CommunicatorId::world) identity.roster = std::vector<Rank>();
  identity.holds_whole_nodes = holds_whole_nodes(identity.roster, identity.homes);
  return std::make_shared<CommStatus>(CommStatus{
      std::make_shared<CommIdentity>(std::move(identity)),
      std::make_shared<std::vector<Rank>>(opened.members.expand()), opened.next, opened.successes});
}

std::shared_ptr<CommStatus> Names::reopen(const CommIdentity& parent, std::string_view name) {
  if (!standing_.is_current(parent)) return nullptr;
  const auto is_own = [&](const engine::Opened& opened) {
    return opened.id != parent.id && opened.parent == parent.id;
  };
  // One that will close is of use as the way to a child, and so is given if there is no other. So
  // is the child of a parent that a lost rank may have let go of only because it was failing.
  auto latest = dormant_.rend();
  for (const bool is_last_resort : {false, true}) {
    // The world stands in for a parent that others have let go of, though not all have closed it
    // yet. Its own children win a clash of names.
    const auto is_adopted = [&](const engine::Opened& opened) {
      if (is_orphan(opened)) return true;
      const auto own = std::ranges::find(dormant_, opened.parent, &engine::Opened::id);
      return own != dormant_.end() && own->id != parent.id &&
             (is_last_resort ? own->is_let_go : world_stands_in(*own, opened));
    };
    const auto look_for = [&](const auto& is_match) {
      if (latest != dormant_.rend()) return;
      latest = std::find_if(dormant_.rbegin(), dormant_.rend(), [&](const engine::Opened& opened) {
        return opened.name == name && (is_last_resort || !opened.will_close) && is_match(opened);
      });
    };
    look_for(is_own);
    if (parent.id == engine::CommunicatorId::world) look_for(is_adopted);
  }
  if (latest == dormant_.rend()) return nullptr;
  auto status = open(*latest, parent);
  if (latest->is_let_go && !standing_.halted && !standing_.leaving)
    endpoint_->post(engine::Reopen{latest->id});
  dormant_.erase(std::next(latest).base());
  close_unwanted();
  return status;
}

void Names::close(const CommIdentity& communicator) {
  if (communicator.id == engine::CommunicatorId::world) return;
  closes_.emplace_back(communicator.incarnation, communicator.id);
  // Until the rank calls or waits again, an exception is to the others what a kill would be. That
  // goes for what its handler destroys too.
  has_unwound_ = has_unwound_ || std::uncaught_exceptions() > 0;
  if (has_unwound_) return;
  // The call that another thread waits for may not end until the others have heard.
  if (!puts_off_closes_ || standing_.awaited_calls > 0) return post_closes();
  if (standing_.is_current(communicator) && !standing_.halted)
    endpoint_->post(engine::Close{communicator.id, true});
}

void Names::post_closes() {
  has_unwound_ = false;
  for (const auto& [incarnation, id] : std::exchange(closes_, {})) {
    if (incarnation == standing_.incarnation && !standing_.ended)
      endpoint_->post(engine::Close{id});
  }
}

}  // namespace gridcast::client

#include "client/names.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "engine/split_record.hpp"

namespace gridcast::client {
namespace {

bool holds_whole_nodes(const std::vector<Rank>& roster, const RankTable& table) {
  if (table.per_node() == 1) return true;
  std::map<NodeId, Slot> ranks_on;
  for (const Rank rank : roster) ++ranks_on[table.home(rank)];
  return std::ranges::all_of(ranks_on, [&](auto node) { return node.second == table.per_node(); });
}

}  // namespace

std::shared_ptr<CommStatus> Names::open(const engine::Opened& opened,
                                        const CommIdentity& relative) {
  CommIdentity identity{.id = opened.id,
                        .incarnation = relative.incarnation,
                        .name = opened.path,
                        .ancestors = opened.ancestors,
                        .grid = relative.grid,
                        .homes = relative.homes,
                        .roster = opened.roster.expand(),
                        .rank = opened.rank};
  identity.first_life = opened.next;
  identity.size = static_cast<int>(identity.roster.size());
  if (opened.id == engine::CommunicatorId::world) identity.roster = std::vector<Rank>();
  identity.holds_whole_nodes = holds_whole_nodes(identity.roster, identity.homes);
  return std::make_shared<CommStatus>(
      CommStatus{std::make_shared<CommIdentity>(std::move(identity)),
                 std::make_shared<std::vector<Rank>>(opened.members.expand()), opened.next,
                 opened.successes, opened.era});
}

// Another thread's handle may have expired, with its drop() yet to come. So handles are counted.
std::shared_ptr<CommHandle> Names::hold(Named& named, const std::shared_ptr<Session>& session) {
  if (std::shared_ptr<CommHandle> handle = named.handle.lock()) return handle;
  auto handle = std::make_shared<CommHandle>(session, named.status);
  handle->is_counted = true;
  ++named.status->handles;
  named.handle = handle;
  named.is_unopened = false;
  return handle;
}

std::shared_ptr<CommHandle> Names::on_split(const CommHandle& parent, const std::string& path,
                                            const std::shared_ptr<CommStatus>& made) {
  Named outdated{made};
  if (!standing_.is_current(parent.identity()))
    return made ? hold(outdated, parent.session) : nullptr;
  if (const auto entry = by_path_.extract(path)) {
    const Named& older = entry.mapped();
    older.status->has_lost_name = true;
    // An unopened one may keep the name for other members. If not, the next recovery closes it.
    if (older.is_unopened || older.is_set_aside()) give_up(*older.status, older.is_set_aside());
  }
  for (const auto& status : std::exchange(given_up_, {})) leave(*status);
  left_out_.erase(path);
  // Last, since an exception that destroyed the handle would take the session's lock again.
  return made ? hold(by_path_[path] = {made}, parent.session) : nullptr;
}

std::shared_ptr<CommHandle> Names::reopen(const CommHandle& from, std::string_view name) {
  const CommIdentity& ancestor = from.identity();
  if (!standing_.is_current(ancestor)) return nullptr;
  const std::string path = engine::path_below(ancestor.name, name);
  const auto found = by_path_.find(path);
  if (found == by_path_.end()) {
    // Only the first search counts, since the members may give theirs up at any time after theirs.
    const auto split = left_out_.find(path);
    if (split != left_out_.end() && std::ranges::count(split->second, ancestor.id) > 0) {
      missed_.insert(path);
      left_out_.erase(split);
    }
    explain_miss(ancestor, name);
    return nullptr;
  }
  if (found->second.is_set_aside() || found->second.is_doubted) return nullptr;
  // It may be the child of another communicator that has, or had, this one's name.
  Named& named = found->second;
  if (std::ranges::count(named.status->identity->ancestors, ancestor.id) == 0) return nullptr;
  std::shared_ptr<CommHandle> handle = hold(named, from.session);
  std::erase(dropped_, named.status);
  named.status->is_unused_since_restore = false;
  return handle;
}

void Names::explain_miss(const CommIdentity& from, std::string_view name) const {
  for (const auto& status : given_up_) {
    if (status->has_lost_name || status->identity->name != engine::path_below(from.name, name))
      continue;
    return endpoint_->warn(
        fmt::format("this rank cannot reopen {}, since it destroyed that and went on, but a rank "
                    "that comes back "
                    "can: keep the communicator, or close it for all with leave()",
                    status->identity->name));
  }
  if (from.id != engine::CommunicatorId::world) return;
  for (const auto& [path, named] : by_path_) {
    if (!named.is_unopened || !path.ends_with(engine::path_below("", name))) continue;
    endpoint_->warn(fmt::format(R"(reopen("{}") finds nothing, since a name is a path: try "{}")",
                                name, path.substr(engine::kWorldPath.size() + 1)));
  }
}

void Names::drop(const std::shared_ptr<CommStatus>& status) {
  if (--status->handles > 0 || status->has_left || !standing_.is_current(*status->identity)) return;
  if (Named* const named = status->is_unused_since_restore ? entry_of(*status) : nullptr) {
    named->is_unopened = true;
    return;
  }
  dropped_.push_back(status);
  // The call that another thread waits for may not end until the others have heard.
  if (standing_.awaited_calls > 0) give_up_dropped();
}

Names::Named* Names::entry_of(const CommStatus& status) {
  const auto named = by_path_.find(status.identity->name);
  return named != by_path_.end() && named->second.status.get() == &status ? &named->second
                                                                          : nullptr;
}

void Names::date(engine::CollectiveArgs& call) {
  const bool starts_over = call.confirms_checkpoint && call.part_of == Collective::restore;
  if (starts_over) call.goes_back_to = engine::Moment::kBeginning;
  if (call.settles_names()) moment_.save = call.sequence + 1;
  call.moment.save = moment_.save;
}

void Names::on_restored(engine::NamesRestored&& restored) {
  moment_.restore = restored.restore;
  left_out_ = std::move(restored.left_out);
  missed_.clear();
  std::erase_if(dropped_, [this](const auto& status) { return entry_of(*status) != nullptr; });
  for (auto& [path, named] : by_path_) {
    named.status->has_left = false;
    named.status->is_unused_since_restore = true;
    named.is_unopened = named.status->handles == 0;
    named.is_doubted = false;
  }
}

void Names::doubt_all() {
  left_out_.clear();
  for (auto& [path, named] : by_path_) named.is_doubted = true;
}

bool Names::is_left_out_again(const CommIdentity& parent, std::string_view name) {
  if (missed_.empty() || !standing_.is_current(parent)) return false;
  // The parent may have been made again since, while the members have reopened their parts.
  return missed_.erase(engine::path_below(parent.name, name)) > 0;
}

void Names::on_call(CommStatus& status, bool makes_communicator) {
  status.require_open();
  status.is_unused_since_restore = false;
  if (!makes_communicator) missed_.clear();
  if (!status.has_lost_name || status.identity->rank != 0 ||
      std::exchange(has_warned_of_lost_name_, true))
    return;
  endpoint_->warn(fmt::format(
      "{} is still in use, but a later split has taken its name, and is what reopen() would give: "
      "give each a name of its own",
      status.identity->name));
}

void Names::give_up_dropped() {
  for (auto& status : std::exchange(dropped_, {})) {
    give_up(*status, /*closes=*/expects_restores_);
    if (!expects_restores_) given_up_.push_back(std::move(status));
  }
}

void Names::give_up(CommStatus& status, bool closes) {
  status.has_left = true;
  if (!standing_.is_current(*status.identity)) return;
  on_give_up_(status.identity->id);
  engine::GiveUp word{status.identity->id, closes};
  if (entry_of(status) != nullptr && expects_restores_) {
    word.until_restore = moment_;
  } else if (entry_of(status) != nullptr) {
    by_path_.erase(status.identity->name);
  }
  if (!standing_.halted && !standing_.leaving) endpoint_->post(word);
}

std::shared_ptr<CommStatus> Names::admit(const engine::Admitted& welcome) {
  const CommIdentity world{
      .incarnation = standing_.incarnation,
      .grid = {welcome.rows, welcome.columns, welcome.wrap, welcome.ranks_per_node},
      .homes = welcome.ranks()};
  for (const engine::Opened& opened : std::span(welcome.communicators).subspan(1)) {
    by_path_[opened.path] = {.status = open(opened, world), .is_unopened = true};
  }
  return open(welcome.communicators.front(), world);
}

void Names::forget() {
  by_path_.clear();
  dropped_.clear();
  given_up_.clear();
  moment_ = {};
  left_out_.clear();
  missed_.clear();
}

// Without checkpoints, a handle that is still held keeps its name on this rank.
std::shared_ptr<CommStatus> Names::on_closing(engine::CommunicatorId id) {
  const auto entry = std::ranges::find_if(
      by_path_, [&](const auto& it) { return it.second.status->identity->id == id; });
  if (entry == by_path_.end()) return nullptr;
  const Named named = entry->second;
  named.status->is_closed = expects_restores_;
  if (expects_restores_) by_path_.erase(entry);
  if (named.is_unopened || named.is_set_aside()) leave(*named.status);
  return named.status->is_closed && !named.status->has_left ? named.status : nullptr;
}

}  // namespace gridcast::client

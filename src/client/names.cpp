#include "client/names.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/checksum.hpp"
#include "engine/split_record.hpp"

namespace gridcast::client {
namespace {

bool holds_whole_nodes(const std::vector<Rank>& roster, const RankTable& table) {
  if (table.per_node() == 1) return true;
  std::map<NodeId, Slot> ranks_on;
  for (const Rank rank : roster) ++ranks_on[table.home(rank)];
  return std::ranges::all_of(ranks_on, [&](auto node) { return node.second == table.per_node(); });
}

enum Claim : std::uint8_t { kCanReopen, kHasDropped, kHasLetGo, kHolds };

// All rows may have a split of one path, so the upper half of a key is the path's and the lower the
// parent's.
constexpr std::uint64_t kPathBits = ~std::uint64_t{0} << 32U;

std::uint64_t key_of_path(std::string_view path) {
  return XXH3_64bits(path.data(), path.size()) & kPathBits;
}

std::uint64_t key_of(engine::CommunicatorId parent, std::uint64_t path_key) {
  const std::uint64_t both = base::checksum_of_numbers(parent, path_key);
  return path_key | (both & ~kPathBits & ~std::uint64_t{kHolds});
}

std::uint64_t key_of(engine::CommunicatorId parent, std::string_view path) {
  return key_of(parent, key_of_path(path));
}

// Nothing for a subgroup, which cannot be made again.
std::optional<std::uint64_t> key_of(const CommIdentity& part) {
  const engine::CommunicatorId parent = part.ancestors.back();
  const auto as_subgroup =
      engine::SplitRecord::subgroup({part.ancestors.begin(), part.ancestors.end() - 1}, parent,
                                    part.name, engine::RankList(part.roster));
  if (as_subgroup.child(0) == part.id) return std::nullopt;
  return key_of(parent, part.name);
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
                                            const std::shared_ptr<CommStatus>& made,
                                            std::uint64_t digest) {
  Named outdated{made};
  if (!standing_.is_current(parent.identity()))
    return made ? hold(outdated, parent.session) : nullptr;
  const std::uint64_t key = key_of(parent.identity().id, path);
  if (const auto older = by_path_.extract(path)) {
    older.mapped().status->has_lost_name = true;
    // It may keep the name for other members. If not, the next recovery closes it.
    if (older.mapped().is_unopened) give_up(*older.mapped().status);
  }
  close_given_up();
  let_go_.erase(key);
  left_out_.erase(key);
  if (expects_restores_) note_latest(key, digest);
  // Last, since an exception that destroyed the handle would take the session's lock again.
  return made ? hold(by_path_[path] = {made}, parent.session) : nullptr;
}

void Names::note_latest(std::uint64_t key, std::uint64_t digest) {
  Latest& latest = latest_.try_emplace(key & kPathBits, Latest{key, digest}).first->second;
  if (latest.digest != digest) {
    regrouped_[key] = saves_;
  } else if (const auto older = regrouped_.find(latest.key); older != regrouped_.end()) {
    regrouped_[key] = older->second;
  }
  latest = {key, digest};
}

// A newcomer has not seen the splits that stand. If no rank with a part has, the digest is zero,
// and so differs from that of any later split.
void Names::learn_latest(const std::map<std::uint64_t, std::uint64_t>& digests) {
  std::set parents{engine::CommunicatorId::world};
  for (const auto& [path, named] : by_path_) {
    const CommIdentity& part = *named.status->identity;
    parents.insert(part.id);
    parents.insert(part.ancestors.begin(), part.ancestors.end());
    if (const auto own = digests.find(key_of(part.ancestors.back(), path)); own != digests.end())
      latest_.try_emplace(key_of_path(path), Latest{own->first, own->second});
  }
  for (const auto& [key, digest] : digests) {
    const std::uint64_t path_key = key & kPathBits;
    if (latest_.contains(path_key)) continue;
    for (const engine::CommunicatorId parent : parents) {
      if (key_of(parent, path_key) == key) latest_[path_key] = {key, digest};
    }
  }
}

void Names::on_saved() {
  let_go_.clear();
  std::erase_if(regrouped_, [&](const auto& entry) { return entry.second < saves_; });
}

std::shared_ptr<CommHandle> Names::reopen(const CommHandle& from, std::string_view name) {
  const CommIdentity& ancestor = from.identity();
  if (!standing_.is_current(ancestor)) return nullptr;
  const std::string path = engine::path_below(ancestor.name, name);
  const auto found = by_path_.find(path);
  if (found == by_path_.end()) {
    // Only the first search counts, since the members may give theirs up at any time after theirs.
    const auto last = left_out_.upper_bound(key_of_path(path) | ~kPathBits);
    for (auto key = left_out_.lower_bound(key_of_path(path)); key != last;)
      missed_.insert(left_out_.extract(key++));
    explain_miss(ancestor, name);
    return nullptr;
  }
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
  if (status->is_unused_since_restore && !status->has_lost_name) {
    by_path_.find(status->identity->name)->second.is_unopened = true;
    return;
  }
  dropped_.push_back(status);
  // The call that another thread waits for may not end until the others have heard.
  if (standing_.awaited_calls > 0) give_up_dropped();
}

std::vector<std::uint64_t> Names::claims() const {
  std::vector<std::uint64_t> claims;
  for (const std::uint64_t key : let_go_) claims.insert(claims.end(), {key | kHasLetGo, 0});
  for (const auto& [key, saves] : regrouped_) claims.insert(claims.end(), {key | kHasLetGo, 0});
  for (const auto& [path, named] : by_path_) {
    // A rank that has ended will split no more, so its newcomers must not either.
    const bool holds = named.status->handles > 0 || standing_.leaving;
    const Claim claim = named.is_unopened ? kCanReopen : holds ? kHolds : kHasDropped;
    const std::optional<std::uint64_t> key = key_of(*named.status->identity);
    if (!key) continue;
    const auto latest = latest_.find(*key & kPathBits);
    claims.push_back(*key | claim);
    claims.push_back(latest == latest_.end() ? 0 : latest->second.digest);
  }
  return claims;
}

void Names::settle(std::span<const std::uint64_t> all_claims) {
  std::set<std::uint64_t> claimed;
  std::map<std::uint64_t, std::uint64_t> digests;
  for (std::size_t at = 0; at + 1 < all_claims.size(); at += 2) {
    if (all_claims[at] == 0) continue;
    claimed.insert(all_claims[at]);
    std::uint64_t& digest = digests[all_claims[at] & ~std::uint64_t{kHolds}];
    digest = std::max(digest, all_claims[at + 1]);
  }
  const auto lapses = [&](std::uint64_t key) {
    const auto any = [&](Claim it) { return claimed.contains(key | it); };
    return any(kHasLetGo) || (any(kHasDropped) && !any(kHolds));
  };
  std::erase_if(digests, [&](const auto& entry) { return lapses(entry.first); });
  std::erase_if(latest_, [&](const auto& entry) { return lapses(entry.second.key); });
  learn_latest(digests);
  left_out_.clear();
  for (const auto& [key, digest] : digests) left_out_.insert(key);
  for (auto next = by_path_.begin(); next != by_path_.end();) {
    Named& named = next++->second;
    const std::shared_ptr<CommStatus> status = named.status;
    const std::optional<std::uint64_t> key = key_of(*status->identity);
    if (key) left_out_.erase(*key);
    if (std::erase(dropped_, status) > 0) named.is_unopened = true;
    const bool stands = !key || !lapses(*key);
    status->is_unused_since_restore = stands;
    if (!stands && named.is_unopened) close(*status);
    if (!stands) by_path_.erase(status->identity->name);
  }
  // It must lapse in a further restore too, but only until it is split again.
  for (const auto& [key, saves] : std::exchange(regrouped_, {})) let_go_.insert(key);
}

void Names::close_given_up() {
  for (const auto& status : std::exchange(given_up_, {})) close(*status);
}

bool Names::is_left_out_again(const CommIdentity& parent, std::string_view name) {
  return !missed_.empty() && standing_.is_current(parent) &&
         missed_.erase(key_of(parent.id, engine::path_below(parent.name, name))) > 0;
}

bool Names::lapses_by_split(const CommIdentity& parent, std::string_view name) {
  if (missed_.empty() || !standing_.is_current(parent)) return false;
  auto key = missed_.extract(key_of(parent.id, engine::path_below(parent.name, name)));
  if (!key) return false;
  let_go_.insert(std::move(key));
  return true;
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
    give_up(*status);
    given_up_.push_back(std::move(status));
  }
}

void Names::give_up(CommStatus& status, bool closes) {
  status.has_left = true;
  if (!standing_.is_current(*status.identity)) return;
  if (!standing_.halted && !standing_.leaving)
    endpoint_->post(engine::GiveUp{status.identity->id, closes});
  const auto named = by_path_.find(status.identity->name);
  if (named == by_path_.end() || named->second.status.get() != &status) return;
  if (const auto key = expects_restores_ ? key_of(*status.identity) : std::nullopt)
    let_go_.insert(*key);
  by_path_.erase(named);
}

std::shared_ptr<CommStatus> Names::admit(const engine::Admitted& welcome) {
  const CommIdentity world{
      .incarnation = standing_.incarnation,
      .grid = {welcome.rows, welcome.columns, welcome.wrap, welcome.ranks_per_node},
      .homes = welcome.ranks()};
  const auto admit_to = [&](const engine::Opened& opened) {
    std::shared_ptr<CommStatus> status = open(opened, world);
    if (welcome.job_was_running) status->last_upset = opened.next - 1;
    return status;
  };
  for (const engine::Opened& opened : std::span(welcome.communicators).subspan(1)) {
    by_path_[opened.path] = {.status = admit_to(opened), .is_unopened = true};
  }
  return admit_to(welcome.communicators.front());
}

void Names::forget() {
  by_path_.clear();
  dropped_.clear();
  given_up_.clear();
  let_go_.clear();
  latest_.clear();
  regrouped_.clear();
  left_out_.clear();
  missed_.clear();
}

void Names::on_closing(engine::CommunicatorId id) {
  for (const auto& [path, named] : by_path_) {
    if (named.is_unopened && named.status->identity->id == id) return close(*named.status);
  }
}

}  // namespace gridcast::client

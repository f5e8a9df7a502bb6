// The calls that make communicators, find them again by name, and let go of them.
#include <algorithm>
#include <set>

#include "client/post.hpp"
#include "engine/split_record.hpp"

namespace gridcast {
namespace {

using client::Access;
using client::address_of;
using client::CommHandle;
using client::Names;
using client::PendingCall;
using engine::SplitBy;

std::optional<Communicator> communicator_of(std::shared_ptr<CommHandle> handle) {
  return handle ? std::optional(Access::communicator(std::move(handle))) : std::nullopt;
}

// Otherwise two communicators of different parents could have one path.
void check_name(std::string_view name) {
  if (name.find('/') == std::string_view::npos) return;
  throw std::invalid_argument(
      "a communicator's name may not hold '/', which separates a path's names");
}

Outcome success_without_a_call(const client::CommStatus& parent) noexcept {
  return Access::outcome(std::make_shared<client::OutcomeData>(client::OutcomeData{
      .identity = parent.identity, .collective = Collective::split, .members = parent.members}));
}

Split split_by(CommHandle& handle, SplitBy by, std::string_view name,
               engine::SplitChoice choice = {}, bool outlives_exit = false) {
  const auto prepare = [&](PendingCall& pending) {
    pending.outlives_exit = outlives_exit;
    if (handle.session->snapshot(*handle.status).batch)
      throw std::invalid_argument("a communicator cannot be split inside its batch");
    check_name(name);
    engine::CollectiveArgs call{
        .collective = Collective::split, .name = std::string(name), .split_by = by};
    if (by == SplitBy::colour) {
      pending.choices.assign(handle.identity().size + 1, choice);
      call.element = sizeof choice;
      call.count = 1;
      call.input = address_of(pending.node_input().data());
      call.output = address_of(pending.node_output().data());
    }
    return call;
  };
  Request request = post(handle, {.collective = Collective::split}, prepare);
  Outcome outcome = request.wait();
  if (client::failed(outcome)) return {std::move(outcome)};
  const std::optional<engine::Opened>& created = Access::pending(request).created;
  // The split has succeeded everywhere. A rank that threw here would be out of step, so it dies.
  const auto adopt = [&](Names& names) noexcept {
    return names.on_split(handle, engine::path_below(handle.identity().name, name),
                          created ? Names::open(*created, handle.identity()) : nullptr);
  };
  return {std::move(outcome), communicator_of(handle.session->with_names(adopt))};
}

}  // namespace

CommHandle::CommHandle(std::shared_ptr<Session> session, std::shared_ptr<CommStatus> status)
    : session(std::move(session)), status(std::move(status)) {}

CommHandle::~CommHandle() {
  if (!is_counted || session->out_of_reach()) return;
  session->with_names([&](Names& names) { names.drop(status); });
}

Split Communicator::split(std::string_view name, int colour, int key) {
  const auto is_answered = [&](Names& names) noexcept {
    return names.is_left_out_again(handle_->identity(), name);
  };
  client::Session& session = *handle_->session;
  if (colour < 0 && !session.out_of_reach() && session.with_names(is_answered))
    return {success_without_a_call(session.snapshot(*handle_->status))};
  return split_by(*handle_, SplitBy::colour, name, {colour, key});
}
Split Communicator::split_rows(std::string_view name) {
  return split_by(*handle_, SplitBy::rows, name);
}
Split Communicator::split_columns(std::string_view name) {
  return split_by(*handle_, SplitBy::columns, name);
}
Split Communicator::duplicate(std::string_view name) {
  return split_by(*handle_, SplitBy::nothing, name);
}
Split Communicator::duplicate_aside(std::string_view name) {
  return split_by(*handle_, SplitBy::nothing, name, {}, /*outlives_exit=*/true);
}

Split Communicator::subgroup(std::string_view name, std::span<const Rank> ranks) {
  if (handle_->deadline)
    return subgroup(name, ranks, [](Request& request) { return request.wait(); });
  // See engine/subgroup_ledger.hpp. The process's other threads may end at any time.
  return subgroup(name, ranks, [](Request& request) {
    const PendingCall& pending = Access::pending(request);
    do {
      if (auto outcome = request.wait_for(std::chrono::seconds(1))) return std::move(*outcome);
    } while (!pending.session->note_if_blocked(pending));
    return request.wait();
  });
}

Split Communicator::subgroup(std::string_view name, std::span<const Rank> ranks,
                             Outcome (*wait)(Request&)) try {
  const client::CommIdentity& parent = handle_->identity();
  if (parent.id == engine::CommunicatorId::world) {
    throw std::invalid_argument("subgroup() is not for the world itself: call it on a duplicate");
  }
  handle_->session->snapshot(*handle_->status).require_open();
  check_name(name);
  const auto own = std::ranges::find(ranks, parent.rank);
  if (own == ranks.end() || std::set(ranks.begin(), ranks.end()).size() != ranks.size()) {
    throw std::invalid_argument("a subgroup's ranks must include the caller, and none twice");
  }
  std::vector<Rank> roster;
  std::vector<Rank> members;
  for (const Rank rank : ranks) {
    members.push_back(static_cast<Rank>(roster.size()));
    roster.push_back(world_rank(rank));
  }
  const engine::Moment moment = handle_->session->with_names(std::mem_fn(&Names::moment));
  const auto family = engine::SplitRecord::subgroup(parent.ancestors, parent.id,
                                                    engine::path_below(parent.name, name),
                                                    engine::RankList(roster), moment.restore);
  const engine::Opened opened{.id = family.child(0),
                              .ancestors = family.ancestors,
                              .path = family.path,
                              .roster = family.rosters.front(),
                              .members = engine::RankList(members),
                              .rank = static_cast<Rank>(own - ranks.begin())};
  const auto child = std::make_shared<CommHandle>(handle_->session, Names::open(opened, parent));
  child->deadline = handle_->deadline;
  // Made here, since a refusal could not tell the node which communicator it is for.
  engine::CollectiveArgs first{
      .name = std::string(name), .subgroup = opened.roster, .parent = parent.id, .moment = moment};
  Request request = post(*child, {}, [&](PendingCall&) { return std::move(first); });
  Outcome outcome = wait(request);
  // A failure opens nothing, and a rank that has come back may yet reopen() one that it had before.
  if (client::failed(outcome)) return {std::move(outcome)};
  const auto adopt = [&](Names& names) {
    return names.on_split(*handle_, opened.path, child->status);
  };
  return {std::move(outcome), communicator_of(handle_->session->with_names(adopt))};
} catch (const std::bad_alloc&) {
  std::terminate();  // The other members would wait for ever for a rank that went on.
}

std::optional<Communicator> Communicator::reopen(std::string_view name) {
  const auto find = [&](Names& names) { return names.reopen(*handle_, name); };
  return communicator_of(handle_->session->with_names(find));
}

void Communicator::leave() {
  client::Session& session = *handle_->session;
  if (session.out_of_reach()) return;
  if (handle_->identity().id == engine::CommunicatorId::world) return session.leave_now();
  session.require_no_message(*handle_->status);
  session.with_names([&](Names& names) {
    if (handle_->status->batch)
      throw std::invalid_argument("a communicator cannot be closed inside its batch");
    names.leave(*handle_->status);
  });
}

}  // namespace gridcast

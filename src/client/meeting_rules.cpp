#include "client/meeting_rules.hpp"

#include "engine/known_patterns.hpp"

namespace gridcast::client {
namespace {

std::uint64_t hash_of_lists(const engine::CollectiveArgs& call) {
  std::uint64_t hash = call.sends.size();
  for (const engine::Messages* list : {&call.sends, &call.receives}) {
    for (const auto& [peer, count] : *list) hash = base::checksum_of_numbers(hash, peer, count);
  }
  return hash;
}

bool is_named_exchange(const engine::CollectiveArgs& call) {
  return call.collective == Collective::exchange && !call.name.empty();
}

// The node keeps the names of inner calls apart, by the communicator of their batch.
std::string key_of(const engine::CollectiveArgs& call, const CommStatus& numbered_by) {
  return std::to_string(static_cast<std::uint64_t>(numbered_by.identity->id)) + ' ' + call.name;
}

}  // namespace

bool is_of_one_node(const CommIdentity& communicator) {
  return communicator.holds_whole_nodes &&
         communicator.size == static_cast<int>(communicator.homes.per_node());
}

bool may_meet_in_pieces(const Call& call, const CommIdentity& communicator) {
  using enum Collective;
  const Collective kind = call.collective;
  return (kind == alltoall || kind == scatter || kind == gather || kind == allgather) &&
         call.counts.empty() && is_of_one_node(communicator) &&
         overlap(call.input, call.output).empty();
}

void prepare_meetings(PendingCall& pending, const engine::CollectiveArgs& call,
                      std::uint64_t upsets) {
  pending.upsets = upsets;
  if (is_named_exchange(call) && is_of_one_node(*pending.status->identity))
    pending.pattern = {key_of(call, pending.numbered_by()), hash_of_lists(call)};
}

void allow_meetings(PendingCall& pending) {
  CommStatus& status = *pending.status;
  status.upsets_passed = pending.numbered_by().upsets_passed = pending.upsets;
  if (!pending.pattern) return;
  auto& [name, lists] = *pending.pattern;
  if (!status.patterns) status.patterns = std::make_shared<std::map<std::string, std::uint64_t>>();
  // With more, the node forgets some, and only it knows which.
  if (status.patterns->size() <= engine::KnownPatterns::kMost) (*status.patterns)[name] = lists;
}

bool node_allows_meeting(const CommStatus& status, const Outermost* batch,
                         const engine::CollectiveArgs& call, std::uint64_t upsets) {
  const CommStatus& numbered_by = batch != nullptr ? *batch->status : status;
  if (status.upsets_passed != upsets || numbered_by.upsets_passed != upsets) return false;
  if (!is_named_exchange(call)) return true;
  if (!status.patterns || status.patterns->size() > engine::KnownPatterns::kMost) return false;
  const auto known = status.patterns->find(key_of(call, numbered_by));
  return known != status.patterns->end() && known->second == hash_of_lists(call);
}

std::optional<std::uint64_t> turn_of(engine::Era era, Sequence sequence, Sequence calls_before) {
  constexpr unsigned kEraBits = 10;
  constexpr unsigned kNumberBits = 36;
  constexpr unsigned kPlaceBits = 16;
  const Sequence number = sequence - engine::first_number_of(era);
  if (era >> kEraBits != 0 || number >> kNumberBits != 0 || calls_before >> kPlaceBits != 0)
    return std::nullopt;
  return (std::uint64_t{era} << kNumberBits | number) << kPlaceBits | calls_before;
}

}  // namespace gridcast::client

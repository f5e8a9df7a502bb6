#include "engine/census.hpp"

namespace gridcast::engine {
namespace {

// In place of a plan's, so that a node which takes no census cannot match.
constexpr std::uint32_t kHashOfCensus = 0xce5505U;

}  // namespace

Census::Census(const Waves& waves, std::span<const LocalCall> calls)
    : waves_(waves),
      calls_(calls.begin(), calls.end()),
      matching_(waves, *this, calls),
      round_trip_(waves, [this](const std::deque<Parcel>& below) { return summarize(below); }) {
  matching_.on_planned({.common = kHashOfCensus});
}

bool Census::wants(const fabric::Packet& packet) const {
  const Opcode opcode = opcode_of(packet);
  return RoundTrip::wants(packet) ||
         (!matching_.matched() &&
          (opcode == Opcode::called || opcode == Opcode::counted || opcode == Opcode::matched));
}

void Census::on_packet(fabric::Packet&& packet) {
  RoundTrip::wants(packet) ? round_trip_.on_packet(std::move(packet)) : matching_.on_packet(packet);
}

bool Census::advance() {
  matching_.advance_call();
  matching_.advance();
  const bool more = round_trip_.advance();
  if (!findings_ && round_trip_.answer() != nullptr && matching_.matched())
    findings_ = unwrap<CensusFindings>(*round_trip_.answer());
  return more;
}

base::Bytes Census::summarize(const std::deque<Parcel>& from_children) const {
  const RankMap& rank_map = *waves_.view.rank_map;
  // A pattern with no name is used once, which does not pay for routing the whole grid's trades.
  Tally tally(MessageLayout(rank_map, calls_, waves_.context.host), rank_map,
              !calls_.front().issue->name.empty());
  for (const Parcel& parcel : from_children) tally.add(unwrap<Tally>(parcel), rank_map);
  return waves_.at_call_root() ? base::encode(std::move(tally).findings()) : base::encode(tally);
}

}  // namespace gridcast::engine

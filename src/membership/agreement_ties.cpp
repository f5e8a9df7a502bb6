// How a process gets its map's casting vote. See grid/casting_votes.hpp.
#include "membership/agreement.hpp"

namespace gridcast::membership {

std::uint64_t Agreement::keeper() const { return casting_votes_ ? casting_votes_->keeper : nonce_; }

CastingVotes::Taker Agreement::as_taker() const {
  return member_state_ == MemberState::member ? CastingVotes::Taker::member
                                              : CastingVotes::Taker::successor;
}

bool Agreement::take_casting_vote() {
  if (!last_ || last_->keeper != keeper() || took_casting_vote_as_) return false;
  if (map_.live_nodes().front() != self_) return false;
  if (!casting_votes_) {
    casting_votes_ = std::make_shared<CastingVotes>();
    casting_votes_->keeper = nonce_;
  }
  // One leader's maps share a nonce.
  const std::uint64_t map = map_nonce() ^ static_cast<std::uint64_t>(epoch()) << 24U;
  if (casting_votes_->take(map, as_taker())) took_casting_vote_as_ = as_taker();
  return took_casting_vote_as_.has_value();
}

}  // namespace gridcast::membership

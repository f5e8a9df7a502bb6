// Who sends how much to whom, in an exchange or an all-to-all. traffic.py mirrors it.
#pragma once

#include <numeric>
#include <string>

#include "script.hpp"

namespace audit {

class AuditTraffic {
 public:
  AuditTraffic(const AuditStep& step, Rank rank, int size) : collective_(step.collective) {
    if (!step.trades()) return;
    if (step.uneven <= kNamedPatterns) pattern_.name = "pattern " + std::to_string(step.uneven);
    for (int round = 0; round < (collective_ == Collective::exchange ? 2 : 1); ++round) {
      for (Rank peer = 0; peer < size; ++peer) {
        sent_.push_back(count(step, size, rank, peer, round));
        received_.push_back(count(step, size, peer, rank, round));
        if (sent_.back() != 0 || peer == 0) pattern_.sends.push_back({peer, sent_.back()});
        if (received_.back() != 0) pattern_.receives.push_back({peer, received_.back()});
      }
    }
  }

  std::size_t elements_sent() const { return std::reduce(sent_.begin(), sent_.end()); }
  std::size_t elements_received() const { return std::reduce(received_.begin(), received_.end()); }

  void add_to(gridcast::Call& call) const {
    if (collective_ == Collective::exchange) {
      call.pattern_name = pattern_.name;
      call.sends = pattern_.sends;
      call.receives = pattern_.receives;
    }
    if (collective_ != Collective::alltoallv) return;
    call.counts = sent_;
    call.receive_counts = received_;
  }

 private:
  static std::size_t count(const AuditStep& step, int size, Rank from, Rank to, int round) {
    if (step.collective == Collective::alltoall) return step.count;
    const std::uint64_t draw = mix(mix(mix(step.uneven) + from) + 2 * to + round);
    const bool sends = step.collective == Collective::exchange ? draw % size < 2 : draw % 4 != 0;
    return sends ? (draw >> 16) % (2 * step.count + 1) : 0;
  }

  Collective collective_;
  gridcast::Pattern pattern_;
  std::vector<std::size_t> sent_;
  std::vector<std::size_t> received_;
};

}  // namespace audit

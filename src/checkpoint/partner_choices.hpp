// Every rank needs the same partners, and on a large damaged grid they take tens of milliseconds to
// choose. So the first of a node's ranks to ask chooses for all of them, and in a simulation the
// first of all ranks. The choice follows from its inputs alone, so sharing it changes no answer.
#pragma once

#include <pthread.h>

#include <deque>
#include <functional>
#include <memory>

#include "base/codec.hpp"
#include "grid/second_partners.hpp"

namespace gridcast::checkpoint {

// A hash of all that a choice depends on.
using ChoiceKey = std::pair<std::uint64_t, std::uint64_t>;

// A node's latest choice, at the start of `bytes_for()` bytes that its processes share.
class SharedChoice {
 public:
  static std::size_t bytes_for(const RankTable& ranks) {
    return sizeof(SharedChoice) + room_for(ranks);
  }
  explicit SharedChoice(const RankTable& ranks);
  SharedChoice(const SharedChoice&) = delete;

  // A rank waits while another chooses, but not for long, since that one may have been stopped.
  Keepers find_or(const ChoiceKey& key, const std::function<Keepers()>& choose);

 private:
  // For two second partners each. A choice with more is not shared.
  static std::size_t room_for(const RankTable& ranks) { return 16 * (ranks.size() + 1UL); }

  pthread_mutex_t mutex_{};
  std::size_t room_;
  ChoiceKey key_;
  std::size_t size_ = 0;  // Of the encoded Keepers that follow, or 0.
};

// Of one process. One thread uses it at a time.
class PartnerChoices {
 public:
  void share_with(std::weak_ptr<SharedChoice> of_node) { of_node_ = std::move(of_node); }

  std::shared_ptr<const Keepers> keepers(const RankTable& ranks, const FailureDomains& domains,
                                         std::size_t ports);
  std::shared_ptr<const Overlap> overlap(const RankTable& ranks, const FailureDomains& domains);

 private:
  template <class T>
  using Latest = std::deque<std::pair<ChoiceKey, std::shared_ptr<const T>>>;

  std::weak_ptr<SharedChoice> of_node_;
  Latest<Keepers> keepers_;
  Latest<Overlap> overlaps_;
};

}  // namespace gridcast::checkpoint

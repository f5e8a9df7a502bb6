#include "checkpoint/partner_choices.hpp"

#include <xxhash.h>

#include <algorithm>

namespace gridcast::checkpoint {
namespace {

// Ranks may be a map apart, and rank 0 also tries the one that may come next.
constexpr std::size_t kMostKept = 3;
constexpr std::chrono::milliseconds kLongestWait(250);

ChoiceKey key_of(const RankTable& ranks, const FailureDomains& domains, std::size_t ports) {
  // No field may be left out, so a new one must fail to compile here.
  const auto& [machines, racks, planned, dead, cuts, has_disks, may_keep_needed] = domains;
  const Shape& shape = ranks.shape();
  base::Encoder inputs;
  const auto put_all = [&](const auto&... values) { (inputs.put(values), ...); };
  put_all(shape.rows, shape.columns, shape.wrap, ranks.per_node(), ports, has_disks,
          may_keep_needed, ranks.holders().spares(), ranks.holders().moves(), dead, cuts);
  for (const Placement* placement : {&machines, &racks, &planned}) {
    inputs.put(placement->machines());
    for (std::size_t node = 0; placement->machines() > 1 && node < shape.size(); ++node)
      inputs.put(placement->machine(node_id(node)));
  }
  const base::Bytes bytes = inputs.take();
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

template <class Latest, class Make>
auto find_or_make(Latest& latest, const ChoiceKey& key, Make make) {
  const auto found = std::ranges::find(latest, key, &Latest::value_type::first);
  if (found != latest.end()) return found->second;
  latest.emplace_front(key, make());
  if (latest.size() > kMostKept) latest.pop_back();
  return latest.front().second;
}

}  // namespace

SharedChoice::SharedChoice(const RankTable& ranks) : room_(room_for(ranks)) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(&mutex_, &attributes);
  pthread_mutexattr_destroy(&attributes);
}

Keepers SharedChoice::find_or(const ChoiceKey& key, const std::function<Keepers()>& choose) {
  const std::chrono::nanoseconds latest =
      std::chrono::system_clock::now().time_since_epoch() + kLongestWait;
  const timespec until{latest / std::chrono::seconds(1),
                       (latest % std::chrono::seconds(1)).count()};
  if (pthread_mutex_timedlock(&mutex_, &until) != 0) return choose();
  const std::unique_ptr<pthread_mutex_t, int (*)(pthread_mutex_t*)> lock(&mutex_,
                                                                         pthread_mutex_unlock);
  auto* const shared = reinterpret_cast<std::byte*>(this + 1);
  if (size_ > 0 && key_ == key) return base::decode<Keepers>(std::span(shared, size_)).value();
  Keepers keepers = choose();
  if (const base::Bytes bytes = base::encode(keepers); bytes.size() <= room_) {
    std::ranges::copy(bytes, shared);
    key_ = key;
    size_ = bytes.size();
  }
  return keepers;
}

std::shared_ptr<const Keepers> PartnerChoices::keepers(const RankTable& ranks,
                                                       const FailureDomains& domains,
                                                       std::size_t ports) {
  const auto choose = [&] {
    const std::shared_ptr<const Overlap> shared = overlap(ranks, domains);
    Keepers chosen{choose_partners(ranks, *shared, ports)};
    chosen.seconds = choose_second_partners(ranks, *shared, chosen.partners);
    return chosen;
  };
  const ChoiceKey key = key_of(ranks, domains, ports);
  return find_or_make(keepers_, key, [&] {
    const std::shared_ptr<SharedChoice> of_node = of_node_.lock();
    return std::make_shared<const Keepers>(of_node ? of_node->find_or(key, choose) : choose());
  });
}

std::shared_ptr<const Overlap> PartnerChoices::overlap(const RankTable& ranks,
                                                       const FailureDomains& domains) {
  return find_or_make(overlaps_, key_of(ranks, domains, 0),
                      [&] { return std::make_shared<const Overlap>(ranks, domains); });
}

}  // namespace gridcast::checkpoint

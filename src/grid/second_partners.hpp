// Who keeps a further copy where no one partner is safe.
//
// If the nodes of a mesh's middle machine die one by one, their order decides which side goes on:
//
//     . . . .    goes on if the lower row dies first
//     . . . .
//     x x x x
//     x x x x
//     . . . .    goes on if the upper row dies first
//     . . . .
//
// So each of that machine's ranks has its partner on one side, and a *second partner* on the other.
#pragma once

#include <span>
#include <tuple>

#include "grid/partners.hpp"

namespace gridcast {

struct SecondPartner {
  Rank of = 0;
  Rank keeper = 0;

  auto fields() { return std::tie(of, keeper); }
  bool operator==(const SecondPartner&) const = default;
};

struct Keepers {
  std::vector<Rank> partners;  // By rank. See partners.hpp.
  std::vector<SecondPartner> seconds;

  auto fields() { return std::tie(partners, seconds); }
  bool operator==(const Keepers&) const = default;
};

// One for each rank that a loss could take with its partner, if the job may outlive that loss and
// any other rank would. Of the safest it is the nearest that has the fewest copies. Most jobs have
// none. A damaged mesh can fall into more pieces, so a rank gets as many as it takes, though not
// for the sake of racks alone. Ascending by `of`.
std::vector<SecondPartner> choose_second_partners(const RankTable& ranks, const Overlap& overlap,
                                                  std::span<const Rank> partners);
inline std::vector<SecondPartner> choose_second_partners(const RankTable& ranks,
                                                         const FailureDomains& domains,
                                                         std::span<const Rank> partners) {
  return choose_second_partners(ranks, Overlap(ranks, domains), partners);
}

}  // namespace gridcast

#include "gridcast/compared_builds.hpp"

#include <set>

#include "base/checksum.hpp"
#include "bootstrap/modules.hpp"
#include "bootstrap/scripts.hpp"
#include "os/program_digest.hpp"

namespace gridcast {
namespace {

struct Card {
  std::uint64_t program = 0;
  std::uint64_t script = 0;
  std::uint64_t modules = 0;  // A checksum of their digest,
  std::uint64_t length = 0;   // and its length.
};

}  // namespace

ComparedBuilds compare_builds(Communicator& world) {
  const std::string modules = bootstrap::own_modules_digest("");
  const Card own{os::own_build_digest(), bootstrap::own_script_digest(), base::checksum(modules),
                 modules.size()};
  std::vector<Card> cards(world.size());
  Outcome outcome =
      world.allgather(std::as_bytes(std::span(&own, 1)), std::as_writable_bytes(std::span(cards)));
  if (!outcome) return {outcome};

  // Of the ranks that have loaded the same modules, only the first tells which.
  std::set<std::uint64_t> told;
  std::vector<std::size_t> lengths;
  std::size_t total = 0;
  for (const Card& card : cards) {
    if (card.program != cards[0].program || card.script != cards[0].script)
      return {outcome, {{0, static_cast<Rank>(lengths.size())}}};
    total += lengths.emplace_back(told.insert(card.modules).second ? card.length : 0);
  }
  std::string all(total, '\0');
  outcome = world.allgather(std::as_bytes(std::span(modules).first(lengths[world.rank()])),
                            std::as_writable_bytes(std::span(all)), lengths);
  if (!outcome) return {outcome};
  std::vector<std::pair<Rank, std::string_view>> digests;
  std::size_t start = 0;
  for (Rank rank = 0; rank < world.size(); start += lengths[rank++]) {
    if (lengths[rank] == 0) continue;
    const std::string_view digest = std::string_view(all).substr(start, lengths[rank]);
    for (const auto& [earlier, theirs] : digests) {
      if (bootstrap::modules_differ(digest, theirs)) return {outcome, {{earlier, rank}}};
    }
    digests.emplace_back(rank, digest);
  }
  return {outcome};
}

}  // namespace gridcast

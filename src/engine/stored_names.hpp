// What a checkpoint on disk says of the job's names, since the register (register.hpp) lasts only
// for one attempt. Users have it stored: see docs/checkpoint-format.md.
//
// The next attempt makes its first splits before it restores, so they have the teams of the run's
// beginning. Its first restore closes those whose name is *spent*, unless the checkpoint had just
// these teams. A later split under a spent name may have the teams of a later step, so it lasts
// only until start_over().
#pragma once

#include "engine/families.hpp"

namespace gridcast::engine {

struct StoredNames {
  // As a save or a restore succeeds.
  static StoredNames of(const Families& families, const NameHistory& history);
  // Encoded. It stands in for those of an earlier release, which kept none, and closes nothing.
  static const base::Bytes& unknown();
  // Of a new attempt's communicators, those that a restore of this checkpoint closes.
  std::vector<CommunicatorId> outdated_among(const Families& families) const;

  NameSet spent;  // The names that have changed or been closed, in any attempt of the run.
  // Checksums of the splits that have such a name, though no stamp. Ascending.
  std::vector<std::uint64_t> steady;

  auto fields() { return std::tie(spent, steady); }
};

}  // namespace gridcast::engine

// What the launcher of a named run tells its ranks, and `gridcast status`.
//
// An attempt may begin while some machines are away. Its first map then does not wait for their
// nodes, spares hold their ranks from the start, and any later map may admit them.
//
// Invariant (tests/model/founders.pml): ranks run under one first map in each attempt, so no two
// things on disk get the same stamp. Only *founders* enter by a first map, or leave out the absent.
// Those are the first join() of each process that was started when the attempt began.
#pragma once

#include <vector>

#include "bootstrap/mailbox.hpp"

namespace gridcast::bootstrap {

struct AttemptNote {
  std::string name;
  std::string waits_because;  // Until its ranks start. The rest is filled in then.
  std::uint64_t run = 0;      // These three are as in storage/record.hpp.
  std::uint64_t number = 0;
  std::uint64_t nonce = 0;
  bool lost_disks = false;
  std::vector<NodeId> absent;

  auto fields() { return std::tie(name, waits_because, run, number, nonce, lost_disks, absent); }

  // These two return whether they could.
  bool leave(const Mailbox& mailbox) const;
  static bool leave_founders_place(const Mailbox& mailbox, int process);

  static std::optional<AttemptNote> read(const Mailbox& mailbox);  // Unless the run has no name.
  static bool take_founders_place(const Mailbox& mailbox, int process);
  // Whether an earlier join() has taken it, with no restart since.
  static bool has_founded(const Mailbox& mailbox, int process);

  // For a process that finds that only the next attempt can go on. It waits to be ended, so the
  // program hears nothing. It returns only if the launcher cannot be told.
  static void leave_to_the_next(const Mailbox& mailbox, const std::string& why);
};

}  // namespace gridcast::bootstrap

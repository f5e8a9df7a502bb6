// The notes by which a rank has its launcher copy its part to the archive.
// launch/named/archivist.hpp says why.
#pragma once

#include "bootstrap/mailbox.hpp"
#include "storage/archive.hpp"

namespace gridcast::bootstrap {

class ArchiveNotes {
 public:
  using Round = std::pair<std::uint64_t, storage::ArchiveRound>;  // With a random name.

  // `mailbox` must outlive this.
  explicit ArchiveNotes(const Mailbox& mailbox) : mailbox_(mailbox) {}

  // For a rank. It blocks until there is a report. If it has no launcher that sees the same files,
  // as in a container of its own, it makes the copy itself.
  storage::ArchiveReport have_archived(Rank process, const storage::ArchiveRound& round) const;

  // For the launcher.
  void offer() const;
  bool take_call() const;  // Whether some rank may have a new round.
  std::optional<Round> round(Rank process) const;
  std::optional<storage::ArchiveReport> report(Rank process, std::uint64_t round) const;
  void leave_report(Rank process, std::uint64_t round, const storage::ArchiveReport& report) const;

  // For `gridcast status`: when the archive's last copy was begun. It is 0 if none is known, and
  // missing if the job has no archive.
  void note_time(storage::UnixSeconds archived_at) const;
  std::optional<storage::UnixSeconds> time() const;

 private:
  const Mailbox& mailbox_;
};

}  // namespace gridcast::bootstrap

// How a `resume` knows the newest record that its disk has ever had, and so can vouch that the disk
// was not rolled back (DiskReport::is_watched).
//
// Each rank notes a record's stamp in the mailbox once that is synced, and before it is confirmed.
// The notes are read when this is destroyed, which must be after the ranks have ended.
#pragma once

#include "launch/host/named_run.hpp"
#include "launch/job_spec.hpp"
#include "launch/layout.hpp"

namespace gridcast::launch {

class NotedRecords {
 public:
  // It makes the notes, which then need no more room. In a job with no name it does nothing.
  NotedRecords(const JobSpec& job, const JobLayout& layout, const std::filesystem::path& mailbox);
  NotedRecords(const NotedRecords&) = delete;
  NotedRecords& operator=(const NotedRecords&) = delete;
  ~NotedRecords();

 private:
  const std::shared_ptr<NamedRun> named_;
  const std::vector<Rank> processes_;
  const bootstrap::Mailbox mailbox_;
  storage::AttemptId attempt_before_;  // It stays the last if this launcher starts no rank.
};

}  // namespace gridcast::launch

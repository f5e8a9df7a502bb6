#include "launch/named/noted_records.hpp"

#include "base/printable.hpp"

namespace gridcast::launch {

using bootstrap::Mailbox;

NotedRecords::NotedRecords(const JobSpec& job, const JobLayout& layout,
                           const std::filesystem::path& mailbox)
    : named_(job.named), processes_(layout.ranks), mailbox_(mailbox) {
  if (!named_) return;
  attempt_before_ = named_->last_attempt;
  for (const Rank process : processes_) {
    mailbox_.rewrite(Mailbox::record(process), base::to_printable(storage::Stamp()),
                     Mailbox::kRoomForRecord);
  }
}

// If a note has gone, as when the temporary folder is emptied, any record may have been missed.
NotedRecords::~NotedRecords() {
  if (!named_) return;
  for (const Rank process : processes_) {
    const std::string note = mailbox_.read(Mailbox::record(process)).value_or("");
    if (const auto stamp = base::from_printable<storage::Stamp>(note)) {
      named_->note_record(*stamp);
    } else if (named_->last_attempt != attempt_before_) {
      named_->has_missed_records_of = named_->last_attempt;
    }
  }
}

}  // namespace gridcast::launch

#include "runtime/spare_notes.hpp"

#include <utility>

#include "base/checksum.hpp"
#include "bootstrap/tenure_note.hpp"

namespace gridcast::runtime {
namespace {

// After the first kind, the rank's calls fail without reaching its node.
bool tells_of_eviction(const engine::Notice& notice) {
  const auto* const life = std::get_if<engine::NewLife>(&notice);
  const auto* const finished = std::get_if<engine::Finished>(&notice);
  return (life != nullptr && life->error == Error::evicted) ||
         (finished != nullptr && finished->error == Error::evicted);
}

}  // namespace

void note_move(const config::Settings& settings, Wish why) {
  using bootstrap::Mailbox;
  Mailbox(settings.mailbox)
      .leave(why == Wish::retire ? Mailbox::retired(settings.node())
                                 : Mailbox::moved(settings.node()));
  if (why == Wish::retire) Mailbox(settings.mailbox).remove(Mailbox::retiring(settings.node()));
}

void note_tenure(const config::Settings& settings, const engine::Admitted& first_rank, Epoch map) {
  if (!settings.spares.has_spares()) return;
  bootstrap::TenureNote{
      base::checksum_of_numbers(base::checksum(settings.job_name), settings.stage),
      first_rank.communicators.front().rank, map, settings.node()}
      .leave(bootstrap::Mailbox(settings.mailbox));
}

void SpareNotes::hear(const engine::Notice& notice) try {
  using bootstrap::Mailbox;
  if (const auto* const refused = std::get_if<engine::Refused>(&notice)) {
    was_not_needed_ = refused->was_not_needed;
  } else if (const auto* const admitted = std::get_if<engine::Admitted>(&notice)) {
    launcher_.leave_number(Mailbox::given_rank(process_), admitted->communicators.front().rank);
  } else if (tells_of_eviction(notice) && !is_leaving_ && !std::exchange(has_lost_rank_, true)) {
    launcher_.leave(Mailbox::lost_rank(process_));
  }
} catch (const std::bad_alloc&) {
  // The notice matters more than the note.
}

}  // namespace gridcast::runtime

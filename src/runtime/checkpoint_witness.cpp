#include "runtime/checkpoint_witness.hpp"

#include <fmt/format.h>

#include "config/addresses.hpp"

namespace gridcast::runtime {

CheckpointWitness::CheckpointWitness(const config::Settings& settings)
    : launcher_(settings.keeps_checkpoints ? settings.mailbox : std::filesystem::path()),
      confirmed_(fmt::format("checkpoint-of-{}-{}", config::job_name_from(settings.job_name),
                             settings.stage)),
      was_admitted_(bootstrap::Mailbox::stages(settings.process) + confirmed_),
      is_on_disk_(settings.checkpoints_on_disk),
      was_confirmed_before_(launcher_.read(confirmed_).has_value()),
      // A job of one rank counts no stages, so only a restart tells its second beginning from the
      // next program.
      is_next_program_(was_confirmed_before_ && launcher_.read(was_admitted_)) {}

std::optional<std::string> CheckpointWitness::on_admitted(bool by_first_map) const {
  if (!by_first_map || !was_confirmed_before_ || is_next_program_ || is_on_disk_) {
    launcher_.leave(was_admitted_);
    return std::nullopt;
  }
  std::string why =
      "all its nodes had to be restarted, and the checkpoint that it had confirmed was only in "
      "their memory. One on disk outlives that (see --checkpoints)";
  launcher_.order_stop({1, why});
  return why;
}

void CheckpointWitness::on_confirmed() noexcept try {
  if (!has_left_note_) has_left_note_ = launcher_.read(confirmed_) || launcher_.leave(confirmed_);
} catch (const std::bad_alloc&) {
  // The next save tries again.
}

bool CheckpointWitness::knows_of_one() const {
  return !is_next_program_ && launcher_.read(confirmed_);
}

}  // namespace gridcast::runtime

#include "runtime/checkpoint_witness.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "config/addresses.hpp"

namespace gridcast::runtime {
namespace {

std::string all_were_restarted(std::string_view and_so) {
  return fmt::format(
      "all its nodes had to be restarted, and the checkpoint that it had confirmed {}", and_so);
}

}  // namespace

CheckpointWitness::CheckpointWitness(const config::Settings& settings)
    : launcher_(settings.keeps_checkpoints ? settings.mailbox : std::filesystem::path()),
      confirmed_(fmt::format("checkpoint-of-{}-{}", config::job_name_from(settings.job_name),
                             settings.stage)),
      owes_restore_("owes-" + confirmed_),
      was_admitted_(bootstrap::Mailbox::stages(settings.process) + confirmed_),
      is_on_disk_(settings.checkpoints_on_disk),
      // A job of one rank counts no stages, so only a restart tells its second beginning from the
      // next program.
      was_confirmed_before_(launcher_.read(confirmed_) && !launcher_.read(was_admitted_)) {}

std::optional<std::string> CheckpointWitness::on_admitted(bool by_first_map) const {
  const bool must_restore = by_first_map && was_confirmed_before_;
  if (!must_restore || (is_on_disk_ && launcher_.leave(owes_restore_))) {
    launcher_.leave(was_admitted_);
    return std::nullopt;
  }
  std::string why = all_were_restarted(
      is_on_disk_ ? "must be read from disk. Run the same command again"
                  : "was only in their memory. One on disk outlives that (see --checkpoints)");
  launcher_.order_stop({1, why});
  return why;
}

void CheckpointWitness::on_confirmed() noexcept try {
  if (!has_left_note_) has_left_note_ = launcher_.read(confirmed_) || launcher_.leave(confirmed_);
} catch (const std::bad_alloc&) {
  // The next save tries again.
}

void CheckpointWitness::on_restore(Error outcome) {
  if (outcome == Error::none) {
    on_confirmed();
    was_confirmed_before_ = false;
  } else if (outcome == Error::no_checkpoint && was_confirmed_before_ &&
             launcher_.read(owes_restore_)) {
    launcher_.order_stop({1, all_were_restarted("is on none of its disks")});
    ::_exit(1);
  }
}

}  // namespace gridcast::runtime

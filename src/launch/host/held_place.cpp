#include "launch/host/held_place.hpp"

#include <fmt/format.h>

namespace gridcast::launch {

std::string LauncherView::differences(const std::function<bool(std::size_t)>& counts) const {
  for (std::size_t machine = 0; machine < statuses().size(); ++machine) {
    const Identity& other = statuses()[machine].identity;
    const IdentityDifference kind = difference(own.identity, other);
    if (kind == IdentityDifference::none || !counts(machine)) continue;
    const auto alike = machines_that([&](const LauncherStatus& it, std::size_t at) {
      return counts(at) && difference(own.identity, it.identity) == kind;
    });
    return gossip.variables().explain(own.identity, other, first_few(alike));
  }
  return "";
}

void HeldPlace::use_disk(DiskTask task) const {
  task.is_before_run = !gossip.offer();
  task.keeps_alive = own.began ? job.named->last_run : 0;
  disk.start(task);
}

void HeldPlace::record(std::uint64_t run, const storage::AttemptId& attempt,
                       storage::RunState state) const {
  use_disk({.kind = DiskTask::Kind::record_run,
            .run_record = {run, stamp_of(attempt, state), job.named->command, facts.machines},
            .is_provisional = state == storage::RunState::finished && job.named->state != state});
}

std::string first_few(const std::vector<std::string>& names) {
  constexpr std::size_t kMost = 32;
  if (names.size() <= kMost) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(std::span(names).first(kMost), ", "),
                     names.size() - kMost);
}

}  // namespace gridcast::launch

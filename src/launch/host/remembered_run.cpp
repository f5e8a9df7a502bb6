#include "launch/host/remembered_run.hpp"

#include "launch/host/meant_run.hpp"

namespace gridcast::launch {
namespace {

// 0 if nothing shows it yet.
std::uint64_t own_run(const LauncherView& launcher) {
  if (const std::uint64_t run = launcher.job.named->remembered_run; run != 0) return run;
  if (launcher.gossip.offer()) return launcher.gossip.offer()->run;
  const DiskReport& own = launcher.own.named.disk;
  if (!own.is_read || own.listing.run != 0) return own.listing.run;
  std::vector<DiskReport> disks;
  for (const LauncherStatus& status : launcher.statuses()) disks.push_back(status.named.disk);
  return meant_run(disks);
}

}  // namespace

bool remembers_another_run(const LauncherView& launcher, const LauncherStatus& status) {
  const std::uint64_t theirs = status.named.remembered_run;
  return theirs != 0 && launcher.job.named && theirs != own_run(launcher);
}

void note_remembered_run(const LauncherView& launcher) {
  const std::uint64_t run = own_run(launcher);
  const auto remembers_it = [=](const LauncherStatus& it) {
    return it.named.remembered_run == run;
  };
  std::uint64_t& remembered = launcher.job.named->remembered_run;
  if (launcher.gossip.offer() || std::ranges::any_of(launcher.statuses(), remembers_it))
    remembered = run;
  launcher.own.named.remembered_run = remembered;
}

std::string objection_to_run(const NamedRun& named, std::uint64_t run) {
  if (run == 0 || named.remembered_run == 0 || run == named.remembered_run) return "";
  return "the run " + named.command.name +
         " has been created anew since this command began. To join the new one, run it again";
}

}  // namespace gridcast::launch

#include "launch/named/between_launchers.hpp"

#include <fmt/format.h>

#include "launch/files/spool.hpp"

namespace gridcast::launch {

void say(const std::string& news) { std::fprintf(stderr, "gridcast: %s\n", news.c_str()); }

int end_without_a_save(const NamedRun& named) {
  const bootstrap::StopOrder end = named.end_without_a_save();
  say(fmt::format("run {} has ended for now, because {}", named.command.name, end.why));
  return end.code;
}

void keep_until_next_folder(const JobSpec& job, const std::shared_ptr<StandbyFolder>& folder) {
  if (job.spools_output)
    listen_for_stop_while_finishing([folder] { return folder && folder->stop_order(); });
}

}  // namespace gridcast::launch

#include "launch/files/event_log.hpp"

#include <fmt/format.h>

#include "config/settings.hpp"

namespace gridcast::launch {
namespace {

std::string fields_of(const ProcessInfo& process) {
  return fmt::format(R"("rank":{},"node":{},"start":{},"pid":{})",
                     process.rank == ProcessInfo::kNoRank ? "null" : std::to_string(process.rank),
                     index(process.node), process.start, process.pid);
}

}  // namespace

EventLog::EventLog(const std::filesystem::path& file) {
  if (!file.empty()) file_.emplace(file);
}

void EventLog::beginning(bool job_is_new) {
  if (file_) file_->begin(job_is_new);
}

void EventLog::started(const ProcessInfo& process) { write("start", fields_of(process)); }

void EventLog::ended(const ProcessInfo& process, const Exit& exit) {
  write("end", fmt::format(R"({},"code":{},"signal":{},"expected":{})", fields_of(process),
                           exit.code, exit.signal, exit.expected));
}

void EventLog::striking(const Fault& fault) {
  std::vector<std::string> links;
  links.reserve(fault.links.size());
  for (const auto& [from, to] : fault.links) {
    links.push_back(fmt::format("[{},{}]", index(from), index(to)));
  }
  write(kFaultKindNames[static_cast<std::size_t>(fault.kind)],
        fmt::format(
            R"("nodes":[{}],"links":[{}],"duration_ns":{},"disk":"{}","one_way":{},"share":{})",
            config::nodes_text(fault.nodes), fmt::join(links, ","), fault.duration.count(),
            kDiskNames[static_cast<std::size_t>(fault.disk)], fault.one_way, fault.share));
}

void EventLog::write(std::string_view event, const std::string& fields) {
  if (!file_) return;
  const Duration now = std::chrono::steady_clock::now().time_since_epoch();
  std::ostream out(&*file_);
  out << fmt::format(R"({{"time_ns":{},"event":"{}",{}}})", now.count(), event, fields) << '\n'
      << std::flush;
}

}  // namespace gridcast::launch

// A file of what struck when, and of each process's start and end: one JSON object a line.
// docs/benchmark.md lists the fields.
#pragma once

#include "launch/files/log_file.hpp"
#include "launch/launcher.hpp"

namespace gridcast::launch {

class EventLog {
 public:
  // An empty path logs nothing. Throws std::invalid_argument.
  explicit EventLog(const std::filesystem::path& file);

  void beginning(bool job_is_new);
  void started(const ProcessInfo& process);
  void ended(const ProcessInfo& process, const Exit& exit);
  void striking(const Fault& fault);

 private:
  void write(std::string_view event, const std::string& fields);

  std::optional<LogFile> file_;
};

}  // namespace gridcast::launch

// A file that grows as a job runs. The machines of a job may all be given the same one, on a shared
// disk, and a machine's command may be run again while the job goes on.
#pragma once

#include <filesystem>
#include <sstream>

#include "os/descriptor.hpp"

namespace gridcast::launch {

// Each flush appends what has been put in. A failure goes to note_lost_output().
class LogFile : public std::stringbuf {
 public:
  // Leaves what the file holds. Throws std::invalid_argument.
  explicit LogFile(const std::filesystem::path& file);
  ~LogFile() override;

  // Before the first flush. Empties the file, unless the job is older or another launcher has
  // begun.
  void begin(bool job_is_new);

 private:
  int sync() override;

  std::string name_;
  os::Descriptor file_;
  int spooled_to_ = -1;  // If its reader can hold it up, or it is also a standard stream.
};

}  // namespace gridcast::launch

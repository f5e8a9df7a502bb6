// Tells which files have been read, or opened anew and closed, whatever the descriptors' flags.
#pragma once

#include <set>
#include <string>

#include "os/descriptor.hpp"

namespace gridcast::launch {

class AccessWatch {
 public:
  enum class File : int {};

  File add(const std::string& path);  // Throws std::system_error.
  bool has_seen(File file);

 private:
  os::Descriptor events_;  // Made for the first file, since a user may have only so many.
  std::set<File> seen_;
};

}  // namespace gridcast::launch

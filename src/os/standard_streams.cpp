#include "os/standard_streams.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace gridcast::os {

std::optional<int> standard_stream_at(const std::filesystem::path& file) {
  struct stat named {};
  if (::stat(file.c_str(), &named) != 0) return std::nullopt;
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    struct stat stream {};
    const bool is_plug = (::fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY;
    if (!is_plug && ::fstat(descriptor, &stream) == 0 && stream.st_dev == named.st_dev &&
        stream.st_ino == named.st_ino) {
      return descriptor;
    }
  }
  return std::nullopt;
}

void plug_closed_standard_streams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::open("/dev/null", O_RDONLY);  // The lowest number.
  }
}

}  // namespace gridcast::os

#include "launch/input/spare_input.hpp"

#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "bootstrap/input_note.hpp"
#include "transport/shared_window.hpp"

namespace gridcast::launch {

// The copy grows only by the file's own bytes, so it never has a hole that would read as zeros.
SpareInput::SpareInput(off_t size, off_t offset, off_t room)
    : file_(os::checked(::memfd_create(bootstrap::InputNote::kCopy, MFD_CLOEXEC), "memfd_create")) {
  for (off_t left = size <= room ? size : 0; left > 0; left = size - size_) {
    if (::sendfile(file_.get(), STDIN_FILENO, &size_, left) <= 0) break;
  }
  lacks_the_file_ = size_ != size;
  if (lacks_the_file_) {
    size_ = 0;
    os::checked(::ftruncate(file_.get(), 0), "ftruncate");
  }
  ::lseek(file_.get(), std::clamp<off_t>(offset, 0, size_), SEEK_SET);
  const std::array<timespec, 2> never{};
  os::checked(::futimens(file_.get(), never.data()), "futimens");
}

std::string SpareInput::path() const {
  return file_ ? transport::WindowTable::path_of(file_) : "/dev/null";
}

// Even a read that finds nothing sets a file's time of access, and so does a mapping.
bool SpareInput::was_read() const {
  struct stat status {};
  return ::fstat(file_.get(), &status) == 0 && status.st_atime != 0;
}

}  // namespace gridcast::launch

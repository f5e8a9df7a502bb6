#include "launch/input/spare_input.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "bootstrap/input_note.hpp"
#include "transport/shared_window.hpp"

namespace gridcast::launch {

// The copy grows only by the file's own bytes, so it never has a hole that would read as zeros.
SpareInput::SpareInput(off_t size, off_t offset, off_t room, AccessWatch& watch)
    : file_(os::checked(::memfd_create(bootstrap::InputNote::kCopy, MFD_CLOEXEC), "memfd_create")) {
  for (off_t left = size <= room ? size : 0; left > 0; left = size - size_) {
    if (::sendfile(file_.get(), STDIN_FILENO, &size_, left) <= 0) break;
  }
  lacks_the_file_ = size_ != size;
  if (lacks_the_file_) {
    size_ = 0;
    os::checked(::ftruncate(file_.get(), 0), "ftruncate");
  }
  // A memfd's first descriptor makes no events.
  file_ = os::Descriptor(os::checked(::open(path().c_str(), O_RDWR | O_CLOEXEC), "open"));
  watched_ = watch.add(path());
  ::lseek(file_.get(), std::clamp<off_t>(offset, 0, size_), SEEK_SET);
  const std::array<timespec, 2> never{};
  os::checked(::futimens(file_.get(), never.data()), "futimens");
}

std::string SpareInput::path() const {
  return file_ ? transport::WindowTable::path_of(file_) : "/dev/null";
}

// Even a read that finds nothing sets a file's time of access, and so does a mapping, unless the
// descriptor has O_NOATIME. One that has it, or that was closed and may have had it, counts as
// read. The process itself answers for those that it has opened anew and still holds.
bool SpareInput::was_read(AccessWatch& watch) const {
  struct stat status {};
  return ::fstat(file_.get(), &status) == 0 &&
         (status.st_atime != 0 || (::fcntl(file_.get(), F_GETFL) & O_NOATIME) != 0 ||
          watch.has_seen(watched_));
}

void SpareInput::empty() const { os::checked(::ftruncate(file_.get(), 0), "ftruncate"); }

}  // namespace gridcast::launch

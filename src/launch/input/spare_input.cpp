#include "launch/input/spare_input.hpp"

#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "bootstrap/input_note.hpp"
#include "transport/shared_window.hpp"

namespace gridcast::launch {

SpareInput::SpareInput(off_t size, off_t offset)
    : file_(os::checked(::memfd_create(bootstrap::InputNote::kCopy, MFD_CLOEXEC), "memfd_create")),
      lacks_its_size_(::ftruncate(file_.get(), size) != 0) {
  if (!lacks_its_size_) size_ = size;
  const off_t most = std::min(size_, kMostCopied);
  while (copied_<most&& ::sendfile(file_.get(), STDIN_FILENO, &copied_, most - copied_)> 0)
    continue;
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

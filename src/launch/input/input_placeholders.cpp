#include "launch/input/input_placeholders.hpp"

#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>

#include "bootstrap/input_note.hpp"
#include "transport/shared_window.hpp"

namespace gridcast::launch {

// Even a read that finds nothing sets a file's time of access.
bool InputPlaceholders::Placeholder::was_read() const {
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 && status.st_atime != 0;
}

InputPlaceholders::Placeholder InputPlaceholders::make(off_t size) {
  os::Descriptor file(
      os::checked(::memfd_create(bootstrap::InputNote::kPlaceholder, MFD_CLOEXEC), "memfd_create"));
  const bool is_too_large = ::ftruncate(file.get(), size) != 0;
  ::lseek(file.get(), 0, SEEK_END);
  const std::array<timespec, 2> never{};
  os::checked(::futimens(file.get(), never.data()), "futimens");
  if (size == 0 || is_too_large) return {.file = std::move(file), .lacks_its_size = is_too_large};
  if (!reads_) reads_ = os::Descriptor(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  const int watch = ::inotify_add_watch(reads_.get(), transport::WindowTable::path_of(file).c_str(),
                                        IN_ACCESS | IN_ONESHOT);
  return {std::move(file), watch, size};
}

bool InputPlaceholders::may_have_given_zeros(const Placeholder& placeholder) {
  for (inotify_event event{}; ::read(reads_.get(), &event, sizeof event) > 0;)
    watches_.insert(event.wd);
  return placeholder.size > 0 && placeholder.was_read() &&
         (placeholder.watch < 0 || watches_.contains(placeholder.watch));
}

}  // namespace gridcast::launch

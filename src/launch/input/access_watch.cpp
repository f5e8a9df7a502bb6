#include "launch/input/access_watch.hpp"

#include <sys/inotify.h>

namespace gridcast::launch {

AccessWatch::File AccessWatch::add(const std::string& path) {
  if (!events_)
    events_ = os::Descriptor(os::checked(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC), "inotify"));
  return File{os::checked(
      ::inotify_add_watch(events_.get(), path.c_str(), IN_ACCESS | IN_CLOSE | IN_ONESHOT),
      "inotify")};
}

// An event of a file, unlike one of a folder, has no name after it.
bool AccessWatch::has_seen(File file) {
  for (inotify_event event{}; ::read(events_.get(), &event, sizeof event) > 0;)
    seen_.insert(File{event.wd});
  return seen_.contains(file);
}

}  // namespace gridcast::launch

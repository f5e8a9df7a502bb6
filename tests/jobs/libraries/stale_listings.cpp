// For LD_PRELOAD: a folder's listing lacks the names that attempt 2 has made, as if it came from a
// cache that another machine's writes had not reached.
#include <dirent.h>
#include <dlfcn.h>

#include <string_view>

namespace {

bool is_of_second_attempt(std::string_view name) {
  return name.starts_with("attempt-2-") || name.starts_with("confirmed-2-") ||
         name.starts_with("checkpoint-2-");
}

}  // namespace

extern "C" [[gnu::visibility("default")]] dirent* readdir(DIR* dirp) {
  static const auto next = reinterpret_cast<decltype(&readdir)>(::dlsym(RTLD_NEXT, "readdir"));
  dirent* entry = next(dirp);
  while (entry != nullptr && is_of_second_attempt(entry->d_name)) entry = next(dirp);
  return entry;
}

#include "storage/open_folder.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <memory>

namespace gridcast::storage {
namespace {

namespace fs = std::filesystem;

const char* spelling_of(const OpenFolder::Name& name) { return name.empty() ? "." : name.c_str(); }

[[noreturn]] void fail(int error, std::string_view deed, const fs::path& path) {
  throw std::system_error(error, std::generic_category(),
                          "cannot " + std::string(deed) + " " + path.string());
}

struct CloseListing {
  void operator()(DIR* listing) const { ::closedir(listing); }
};

// Returns an errno.
int read_names(os::Descriptor folder, std::vector<std::string>& names) {
  const std::unique_ptr<DIR, CloseListing> listing(folder ? ::fdopendir(folder.get()) : nullptr);
  if (!listing) return errno;
  folder.release();
  for (;;) {
    errno = 0;
    const dirent* const entry = ::readdir(listing.get());
    if (entry == nullptr) return errno;
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") names.emplace_back(name);
  }
}

}  // namespace

OpenFolder::OpenFolder(fs::path path) : path_(std::move(path)) { take_hold(); }

void OpenFolder::take_hold() const {
  held_ = os::Descriptor(::open(path_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  why_not_held_ = held_ ? 0 : errno;
}

bool OpenFolder::is_held() const {
  errno = why_not_held_;
  return why_not_held_ == 0;
}

fs::path OpenFolder::path_of(const Name& name) const { return name.empty() ? path_ : path_ / name; }

os::Descriptor OpenFolder::open(const Name& name, int flags) const {
  if (!is_held()) return {};
  const auto attempt = [&] {
    return ::openat(held_.get(), spelling_of(name), flags | O_CLOEXEC, 0666);
  };
  const int file = attempt();
  // A FUSE file system looks a name up and then creates it. If another machine creates it in
  // between, that fails even without O_EXCL.
  return os::Descriptor(file < 0 && errno == EEXIST ? attempt() : file);
}

std::optional<struct stat> OpenFolder::status(const Name& name) const {
  struct stat found {};
  if (!is_held() || ::fstatat(held_.get(), spelling_of(name), &found, 0) != 0) return std::nullopt;
  return found;
}

bool OpenFolder::rename(const Name& from, const Name& to) const {
  return is_held() && ::renameat(held_.get(), from.c_str(), held_.get(), to.c_str()) == 0;
}

bool OpenFolder::link(const Name& from, const Name& to) const {
  return is_held() && ::linkat(held_.get(), from.c_str(), held_.get(), to.c_str(), 0) == 0;
}

bool OpenFolder::unlink(const Name& file) const {
  return is_held() && ::unlinkat(held_.get(), file.c_str(), 0) == 0;
}

bool OpenFolder::touch(const Name& name) const {
  return is_held() && ::utimensat(held_.get(), spelling_of(name), nullptr, 0) == 0;
}

// NOLINTNEXTLINE(misc-no-recursion): as deep as the folder is.
void OpenFolder::remove_all(const Name& name) const {
  if (unlink(name) || !held_) return;
  std::vector<std::string> names;
  read_names(open(name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW), names);
  for (const std::string& inner : names) remove_all(name / inner);
  ::unlinkat(held_.get(), name.c_str(), AT_REMOVEDIR);
}

void OpenFolder::make() const {
  if (why_not_held_ != ENOENT) return;
  std::error_code error;
  fs::create_directories(path_, error);
  if (error) fail(error.value(), "make", path_);
  take_hold();
}

void OpenFolder::make_folder(const Name& name) const {
  if (is_held() && ::mkdirat(held_.get(), name.c_str(), 0777) == 0) return;
  if (const int error = errno; error != EEXIST) fail(error, "make", path_of(name));
}

bool OpenFolder::has(const Name& name) const {
  if (status(name)) return true;
  if (const int error = errno; error != ENOENT && error != ENOTDIR)
    fail(error, "read", path_of(name));
  return false;
}

std::vector<std::string> OpenFolder::names_in(const Name& folder) const {
  std::vector<std::string> names;
  const int error = read_names(open(folder, O_RDONLY | O_DIRECTORY), names);
  if (error != 0 && error != ENOENT) fail(error, "read", path_of(folder));
  // NFS may give a name twice while the folder changes.
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return names;
}

// Some network file systems have no sync for a folder, since their servers make each change to it.
void OpenFolder::sync(const Name& folder) const {
  const os::Descriptor synced = open(folder, O_RDONLY | O_DIRECTORY);
  if (synced && (::fsync(synced.get()) == 0 || errno == EINVAL)) return;
  const int error = errno;
  fail(error, "write", path_of(folder));
}

void OpenFolder::sync_those_above() const {
  for (fs::path above = fs::canonical(path()); above.has_relative_path();) {
    above = above.parent_path();
    if (::access(above.c_str(), R_OK | W_OK) != 0) break;  // We made nothing there.
    OpenFolder(above).sync();
  }
}

std::uintmax_t OpenFolder::available_bytes() const {
  struct statvfs space {};
  if (!is_held() || ::fstatvfs(held_.get(), &space) != 0) fail(errno, "read", path_);
  return std::uintmax_t{space.f_bavail} * space.f_frsize;
}

}  // namespace gridcast::storage

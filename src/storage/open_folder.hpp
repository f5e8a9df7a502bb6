// A folder that is held by a descriptor. Every name is taken relative to that, so what was checked
// and what is then changed are one folder, whatever is renamed, mounted or linked into its place.
//
// The descriptor keeps a file system from being unmounted, so hold one only for a single task. All
// of this may block, even the constructor.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "os/descriptor.hpp"

namespace gridcast::storage {

class OpenFolder {
 public:
  using Name = std::filesystem::path;  // Relative. The empty one is the folder itself.

  // If there is no such folder, or it cannot be reached, each call fails for that reason.
  explicit OpenFolder(std::filesystem::path path);

  // Where it was when it was opened, for messages.
  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path path_of(const Name& name) const;

  // These fail as the system's calls do, and set errno.
  os::Descriptor open(const Name& name, int flags) const;
  std::optional<struct stat> status(const Name& name) const;
  bool rename(const Name& from, const Name& to) const;
  bool link(const Name& from, const Name& to) const;
  bool unlink(const Name& file) const;
  bool touch(const Name& name) const;
  void remove_all(const Name& name) const;  // It does what it can, and follows no link.

  // These throw std::system_error.
  //
  // Makes the folder itself, if there was none. It then holds whatever has come to be there, so
  // check it only afterwards.
  void make() const;
  void make_folder(const Name& name) const;
  bool has(const Name& name) const;
  std::vector<std::string> names_in(
      const Name& folder = {}) const;  // Sorted. None if it is missing.
  void sync(const Name& folder = {}) const;
  void sync_those_above() const;  // After make().
  std::uintmax_t available_bytes() const;

 private:
  void take_hold() const;
  bool is_held() const;

  std::filesystem::path path_;
  mutable os::Descriptor held_;
  mutable int why_not_held_ = 0;  // An errno.
};

}  // namespace gridcast::storage

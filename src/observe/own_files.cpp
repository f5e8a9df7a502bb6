#include "observe/own_files.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>

namespace gridcast::observe {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void refuse(const fs::path& folder, std::string_view why) {
  throw std::runtime_error(fmt::format("{} {}; choose another `state`", folder.string(), why));
}

// `folder` may be a link, if this user or root made it.
void make_trusted_folder(const fs::path& folder) {
  constexpr mode_t kClosedToOthers = 0775;
  struct stat name {};
  struct stat target {};
  if ((::mkdir(folder.c_str(), kClosedToOthers) != 0 && errno != EEXIST) ||
      ::lstat(folder.c_str(), &name) != 0 || ::stat(folder.c_str(), &target) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + folder.string());
  }
  if (!S_ISDIR(target.st_mode)) refuse(folder, "is not a folder");
  for (const uid_t owner : {name.st_uid, target.st_uid}) {
    if (owner != ::geteuid() && owner != 0) refuse(folder, "belongs to another user");
  }
  // The sticky bit, as on /tmp, keeps others from renaming what is ours.
  if ((target.st_mode & (S_IWOTH | S_ISVTX)) == S_IWOTH) {
    refuse(folder, "is a folder in which anyone may replace files");
  }
}

}  // namespace

void make_state_folder(const fs::path& state) {
  std::error_code reported_below;
  fs::create_directories(state.parent_path(), reported_below);
  make_trusted_folder(state);
}

void make_node_folder(const fs::path& node_folder) {
  make_state_folder(node_folder.parent_path());
  std::error_code reported_below;
  if (fs::is_symlink(node_folder, reported_below)) refuse(node_folder, "is a symbolic link");
  make_trusted_folder(node_folder);
}

void replace_file(const fs::path& file, const fs::path& draft, std::string_view contents) {
  ::unlink(draft.c_str());
  // "x" creates the file or fails, even if a link has appeared there since.
  std::FILE* const out = std::fopen(draft.c_str(), "wxe");
  const bool written =
      out != nullptr &&
      (contents.empty() || std::fwrite(contents.data(), contents.size(), 1, out) == 1);
  if (out == nullptr || std::fclose(out) != 0 || !written) {
    throw std::runtime_error("cannot write " + draft.string());
  }
  fs::rename(draft, file);
}

}  // namespace gridcast::observe

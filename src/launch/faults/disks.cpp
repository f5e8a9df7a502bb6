#include "launch/faults/disks.hpp"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>
#include <random>

#include "observe/own_files.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

namespace fs = std::filesystem;

void copy_over(const fs::path& from, const fs::path& to) {
  std::error_code ignored;  // The node may be renaming its files meanwhile.
  fs::copy(from, to,
           fs::copy_options::recursive | fs::copy_options::skip_symlinks |
               fs::copy_options::overwrite_existing,
           ignored);
}

void scramble(const fs::path& folder, std::uint32_t seed) {
  std::mt19937 random(seed);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    if (entry.is_symlink() || !entry.is_regular_file()) continue;
    std::string noise(std::max<std::size_t>(entry.file_size(), 1), '\0');
    for (char& byte : noise) byte = static_cast<char>(random());
    std::ofstream(entry.path(), std::ios::binary) << noise;
  }
}

}  // namespace

Disks::Disks(const fs::path& state, const fs::path& scratch, const std::vector<NodeId>& nodes)
    : root_(state.empty() ? scratch / "state" : fs::absolute(state)),
      copies_(scratch / "first"),
      uncopied_(nodes.begin(), nodes.end()) {
  fs::create_directory(copies_);
  try {
    // All of a machine's nodes may be declared dead.
    if (nodes.empty()) observe::make_state_folder(folder(NodeId{}).parent_path());
    for (const NodeId node : nodes) observe::make_node_folder(folder(node));
  } catch (const std::system_error& error) {
    if (error.code().value() == ENOSPC || error.code().value() == EDQUOT)
      throw os::Unavailable(error.what());
    throw std::invalid_argument(error.what());
  } catch (const std::runtime_error& error) {
    throw std::invalid_argument(error.what());
  }
  for (const NodeId node : nodes) {
    std::error_code ignored;
    fs::permissions(folder(node), fs::perms::owner_all, fs::perm_options::add, ignored);
  }
}

fs::path Disks::folder(NodeId node) const { return root_ / fmt::format("node-{}", index(node)); }

void Disks::note_first_contents() {
  std::erase_if(uncopied_, [this](NodeId node) { return note_first_contents(node); });
}

bool Disks::note_first_contents(NodeId node) {
  std::error_code error;
  if (fs::is_empty(folder(node), error) || error) return false;
  copy_over(folder(node), copies_ / folder(node).filename());
  return true;
}

void Disks::prepare(NodeId node, Disk disk) {
  std::error_code ignored;
  fs::permissions(folder(node), fs::perms::owner_all, fs::perm_options::add, ignored);
  if (uncopied_.erase(node) > 0) note_first_contents(node);
  if (disk == Disk::empty || disk == Disk::stale) fs::remove_all(folder(node), ignored);
  try {
    observe::make_node_folder(folder(node));
  } catch (const std::runtime_error&) {
    return;  // The node will say why, and run without its folder.
  }
  if (disk == Disk::stale) copy_over(copies_ / folder(node).filename(), folder(node));
  if (disk == Disk::corrupt) scramble(folder(node), index(node));
}

void fill_disk(const char* folder) {
  // A file system with no inode to spare gives a true ENOSPC, but only root may mount one.
  const bool mounted = ::unshare(CLONE_NEWNS) == 0 &&
                       ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                       ::mount("full", folder, "tmpfs", 0, "size=4k,nr_inodes=1") == 0;
  if (!mounted) ::chmod(folder, S_IRUSR | S_IXUSR);
}

}  // namespace gridcast::launch

#include "volatile_disks.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

namespace gridcast {
namespace {

namespace fs = std::filesystem;

std::string contents_of(const fs::path& file) {
  std::ifstream in(file, std::ios::binary);
  return {std::istreambuf_iterator(in), std::istreambuf_iterator<char>()};
}

ino_t inode_of(const fs::path& path) {
  struct stat status {};
  ::stat(path.c_str(), &status);
  return status.st_ino;
}

fs::path path_of(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

}  // namespace

VolatileDisks::VolatileDisks(DiskJob& job, Planted is_lost)
    : root_(job.root), root_inode_(inode_of(root_)) {
  sync(root_);
  for (const auto& [path, contents] : job.tree()) sync(root_ / path);
  job.on_sync([this, is_lost = std::move(is_lost)](const fs::path& path, int descriptor) {
    const std::lock_guard lock(mutex_);
    cut();
    if (!is_lost || !is_lost(path)) sync(path_of(descriptor));
    return 0;
  });
}

// Other threads may be changing it.
VolatileDisks::Names VolatileDisks::names_now(const fs::path& folder) {
  Names names;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    os::Descriptor held(::open(entry->path().c_str(), O_PATH | O_CLOEXEC));
    if (!held) continue;
    const ino_t inode = inode_of(path_of(held.get()));
    names[entry->path().filename()] = {inode, fs::is_directory(path_of(held.get()))};
    held_.try_emplace(inode, std::move(held));
  }
  return names;
}

void VolatileDisks::sync(const fs::path& path) {
  const ino_t inode = inode_of(path);
  held_.try_emplace(inode, ::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (fs::is_directory(path)) {
    folders_[inode] = names_now(path);
  } else {
    files_[inode] = contents_of(path);
  }
}

// `by_chance`: each change that was not synced may have reached the disk, and a file in part.
void VolatileDisks::add_survivors(Tree& tree, const fs::path& folder, ino_t inode, bool by_chance) {
  Names names = folders_[inode];
  if (by_chance) {
    const Names now = names_now(path_of(held_.at(inode).get()));
    std::erase_if(names,
                  [&](const auto& one) { return !now.contains(one.first) && random_() % 2; });
    for (const auto& [name, entry] : now) {
      if (random_() % 2 == 0) names[name] = entry;
    }
  }
  for (const auto& [name, entry] : names) {
    const auto& [child, is_folder] = entry;
    std::optional<std::string>& contents = tree[folder / name];
    if (is_folder) {
      add_survivors(tree, folder / name, child, by_chance);
    } else if (files_.contains(child)) {
      contents = files_[child];
    } else {
      contents = contents_of(path_of(held_.at(child).get())).substr(0, by_chance * random_() % 200);
    }
  }
}

void VolatileDisks::cut() {
  for (const bool by_chance : {false, true}) {
    Tree tree;
    add_survivors(tree, {}, root_inode_, by_chance);
    cuts_[tree] = confirmed_;
    ++cuts_made_;
  }
}

void VolatileDisks::note_confirmed(int mark) {
  const std::lock_guard lock(mutex_);
  confirmed_ = std::max(confirmed_, mark);
  cut();
}

std::map<Tree, int> VolatileDisks::cuts() const {
  const std::lock_guard lock(mutex_);
  return cuts_;
}

}  // namespace gridcast

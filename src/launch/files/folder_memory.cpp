#include "launch/files/folder_memory.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "bootstrap/mailbox.hpp"
#include "launch/files/job_locator.hpp"
#include "os/write_all.hpp"

namespace gridcast::launch {
namespace {

namespace fs = std::filesystem;
using bootstrap::Mailbox;

// Ranks need the key to start, and commands the directions. So these come back last, and nobody
// finds half of a folder.
const std::array<std::string, 2> kLast = {std::string(Mailbox::kKey), directions_in("")};

bool is_lasting(const std::string& name) {
  return std::ranges::count(kLast, name) > 0 || name == Mailbox::kAddresses ||
         name == Mailbox::kEnvironment || name == Mailbox::kRun;
}

// An old version of these would mislead, whereas their loss is safe: the newest record that a rank
// has synced, a place among the founders that may have been taken, and requests and their answers.
bool must_be_fresh(const std::string& name) {
  return name.starts_with("record-") || name.ends_with("-founder") || name.starts_with("restart") ||
         name.starts_with("draft-") ||
         (name.starts_with("stage-") && name.find("input") != std::string::npos);
}

}  // namespace

bool FolderMemory::look() {
  for (auto& [name, entry] : entries_) ++entry.looks_missed;
  std::error_code error;
  for (fs::directory_iterator it(folder_, error), end; it != end; it.increment(error))
    read(it->path().filename());
  // The folder may be in the middle of being emptied, so only the second look counts.
  if (std::ranges::any_of(entries_, [this](const auto& it) {
        return it.second.looks_missed > 1 && is_lasting(it.first) &&
               ::access((folder_ / it.first).c_str(), F_OK) != 0;
      })) {
    return false;
  }
  std::erase_if(entries_, [](const auto& it) { return it.second.looks_missed > 2; });
  return true;
}

void FolderMemory::read(const std::string& name) {
  constexpr off_t kLargest = 4 << 20;
  constexpr std::time_t kOldAfterSeconds = 600;
  const fs::path file = folder_ / name;
  struct stat status {};
  if (::lstat(file.c_str(), &status) != 0) return;
  const bool is_note = S_ISREG(status.st_mode) || S_ISLNK(status.st_mode);
  if (status.st_mtime < std::time(nullptr) - kOldAfterSeconds)
    ::utimensat(AT_FDCWD, file.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
  if (!is_note || status.st_size > kLargest || must_be_fresh(name)) return;
  Entry entry{S_ISLNK(status.st_mode) ? fs::file_type::symlink : fs::file_type::regular,
              {status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec}};
  // A note may be rewritten within one tick of the file system's clock.
  const bool has_settled = status.st_ctime < std::time(nullptr) - 1;
  if (const auto known = entries_.find(name);
      known != entries_.end() && known->second.version == entry.version) {
    known->second.looks_missed = 0;
    return;
  }
  if (!has_settled) entry.version = {};
  std::error_code error;
  if (entry.type == fs::file_type::symlink) {
    entry.text = fs::read_symlink(file, error);
  } else {
    entry.text.resize(status.st_size);
    if (!std::ifstream(file).read(entry.text.data(), status.st_size)) return;
  }
  if (!error) entries_[name] = std::move(entry);
}

void FolderMemory::put_back() const {
  for (const auto& [name, entry] : entries_) {
    if (std::ranges::count(kLast, name) == 0) put_back(name, entry);
  }
  for (const std::string& name : kLast) {
    if (entries_.contains(name)) put_back(name, entries_.at(name));
  }
}

void FolderMemory::put_back(const std::string& name, const Entry& entry) const {
  const fs::path file = folder_ / name;
  std::error_code ignored;
  if (entry.type == fs::file_type::symlink) return fs::create_symlink(entry.text, file, ignored);
  const fs::path draft = folder_ / "draft-put-back";
  const os::Descriptor out(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (out && os::write_all(out.get(), entry.text) == 0) fs::create_hard_link(draft, file, ignored);
  fs::remove(draft, ignored);
}

}  // namespace gridcast::launch

#include "launch/process/held_program.hpp"

#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <map>

#include "launch/process/child.hpp"
#include "os/code_digest.hpp"

namespace gridcast::launch {
namespace {

// NFS asks its server when a file is opened. Otherwise it answers from its cache.
os::Descriptor open_afresh(const std::string& path) {
  return os::Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

bool is_executable(const os::Descriptor& file) {
  std::string magic(SELFMAG, '\0');
  return ::pread(file.get(), magic.data(), SELFMAG, 0) == SELFMAG && magic == ELFMAG;
}

// Empty if there is no room for it.
os::Descriptor copy_in_memory(const os::Descriptor& file) {
  constexpr std::size_t kMostAtOnce = 1 << 30;
  os::Descriptor copy(::memfd_create("program", MFD_CLOEXEC));
  off_t copied = 0;
  ssize_t size = 0;
  while ((size = ::sendfile(copy.get(), file.get(), &copied, kMostAtOnce)) > 0) {
  }
  return size == 0 ? std::move(copy) : os::Descriptor();
}

}  // namespace

HeldProgram& HeldProgram::named(const std::string& name) {
  thread_local std::map<std::string, HeldProgram> programs;
  if (!programs.contains(name)) programs.emplace(name, HeldProgram(find_program(name)));
  return programs.at(name);
}

HeldProgram::HeldProgram(std::string path)
    : path_(std::move(path)), newest_(std::make_shared<Build>()) {
  look_again();
  use_newest();
}

HeldProgram::Stamp HeldProgram::stamp_of(const os::Descriptor& file) {
  struct stat it {};
  ::fstat(file.get(), &it);
  return {it.st_dev, it.st_ino, it.st_size, it.st_mtim.tv_sec, it.st_mtim.tv_nsec};
}

HeldProgram::Build::Build(os::Descriptor opened)
    : file(std::move(opened)),
      stamp(stamp_of(file)),
      copy(is_executable(file) ? copy_in_memory(file) : os::Descriptor()) {}

std::uint64_t HeldProgram::Build::digest() {
  if (!known_digest) known_digest = os::code_digest(copy ? copy : file).code;
  return *known_digest;
}

bool HeldProgram::Build::is_intact() {
  const os::Descriptor now = open_afresh("/proc/self/fd/" + std::to_string(file.get()));
  return is_executable(now) && (stamp_of(now) == stamp || os::code_digest(now).code == digest());
}

// A file that is away, or that a linker is still writing, changes nothing.
void HeldProgram::look_again() {
  os::Descriptor file = open_afresh(path_);
  if (file && stamp_of(file) != newest_->stamp && ::access(path_.c_str(), X_OK) == 0)
    newest_ = std::make_shared<Build>(std::move(file));
}

int HeldProgram::replaced_file() const {
  const Stamp at_path = stamp_of(open_afresh(path_));
  if (at_path == in_use_->stamp) return -1;
  if (in_use_->copy && !in_use_->is_intact()) return in_use_->copy.get();
  const bool is_replaced = at_path != stamp_of(in_use_->file) && is_executable(in_use_->file);
  return is_replaced ? in_use_->file.get() : -1;
}

}  // namespace gridcast::launch

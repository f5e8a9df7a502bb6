#include "launch/process/held_program.hpp"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <map>

#include "launch/process/child.hpp"
#include "os/code_digest.hpp"

namespace gridcast::launch {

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

HeldProgram::Stamp HeldProgram::stamp_of(int file, const char* path) {
  struct stat it {};
  ::fstatat(file, path, &it, AT_EMPTY_PATH);
  return {it.st_dev, it.st_ino, it.st_size, it.st_mtim.tv_sec, it.st_mtim.tv_nsec};
}

std::uint64_t HeldProgram::Build::digest() {
  if (!known_digest) known_digest = os::code_digest(file).code;
  return *known_digest;
}

// A file that is away, or that a linker is still writing, changes nothing.
void HeldProgram::look_again() {
  os::Descriptor file(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  const Stamp stamp = stamp_of(file.get());
  if (file && stamp != newest_->stamp && ::access(path_.c_str(), X_OK) == 0)
    newest_ = std::make_shared<Build>(Build{std::move(file), stamp});
}

int HeldProgram::replaced_file() const {
  if (stamp_of(AT_FDCWD, path_.c_str()) == stamp_of(in_use_->file.get())) return -1;
  std::string magic(SELFMAG, '\0');
  const bool is_executable =
      ::pread(in_use_->file.get(), magic.data(), SELFMAG, 0) == SELFMAG && magic == ELFMAG;
  return is_executable ? in_use_->file.get() : -1;
}

}  // namespace gridcast::launch

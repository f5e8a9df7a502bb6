// A job's program, which the launcher's process holds open. So a node that is restarted, or a
// standby that takes a place, runs the job's build even if the file has been replaced or removed.
// An open file does not outlast a removal on NFS 3, or being written over, so it keeps a copy too.
//
// A script cannot be started so, since its interpreter opens it by its name. One that has changed
// is refused by the other nodes (bootstrap/job_config.hpp), as is a changed program in a wrapper.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <tuple>

#include "os/descriptor.hpp"

namespace gridcast::launch {

// For one thread.
class HeldProgram {
 public:
  // The same one for as long as the process lasts. The first call finds the file as a shell would,
  // or throws std::invalid_argument.
  static HeldProgram& named(const std::string& name);

  const std::string& path() const { return path_; }
  // The build in use, if that is an executable which path() no longer leads to, or else -1.
  int replaced_file() const;

  // Of the build that was in the file when it last looked.
  std::uint64_t digest() const { return newest_->digest(); }
  // These two are for a named run, whose next attempt may take another build.
  void look_again();
  void use_newest() { in_use_ = newest_; }

 private:
  using Stamp = std::tuple<dev_t, ino_t, off_t, time_t, long>;
  struct Build {
    explicit Build(os::Descriptor opened = {});
    bool is_intact();

    os::Descriptor file;
    Stamp stamp;
    os::Descriptor copy;  // Of an executable. `file` is preferred, since $ORIGIN is its folder.
    std::optional<std::uint64_t> known_digest = {};
    std::uint64_t digest();
  };

  explicit HeldProgram(std::string path);
  static Stamp stamp_of(const os::Descriptor& file);

  std::string path_;
  std::shared_ptr<Build> newest_;
  std::shared_ptr<Build> in_use_;
};

}  // namespace gridcast::launch

// Remembers, beyond this launcher's life, that a run was stopped on this machine. Machines that
// were out of reach may still be in that run, and would take the next job here for one that comes
// back. A note is an empty file beside the launchers' temporary folders.
#pragma once

#include <filesystem>
#include <optional>

#include "config/key.hpp"
#include "launch/job_locator.hpp"

namespace gridcast::launch {

class StopNotes {
 public:
  StopNotes(const config::Key& key, std::size_t machine) : key_(key), machine_(machine) {}

  // Returns whether it could.
  bool leave(RunId run) const;
  void remove(RunId run) const;
  std::optional<std::filesystem::path> find(RunId run) const;

 private:
  // Its name needs the key, so that no other user can make it first.
  std::filesystem::path file_for(RunId run) const;

  config::Key key_;
  std::size_t machine_;
};

}  // namespace gridcast::launch

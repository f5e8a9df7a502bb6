// Files for people to read. No node ever reads them back, so whatever the disk holds or refuses
// changes nothing, and a thread of their own keeps a slow disk from making the node seem dead.
#pragma once

#include <functional>
#include <memory>

#include "config/settings.hpp"

namespace gridcast::runtime {

class StateFolder {
 public:
  // Is given the node's folder, and throws std::runtime_error if the disk refuses.
  using Writer = std::function<void(const std::filesystem::path&)>;

  explicit StateFolder(const config::Settings& settings);
  StateFolder(const StateFolder&) = delete;
  ~StateFolder();

  bool kept() const { return shared_ != nullptr; }
  // Soon. A later writer of the same `subject` overtakes one that still waits.
  void write(const std::string& subject, Writer writer);
  void write_text(const std::string& name, std::string text);
  void wait(Duration timeout);

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace gridcast::runtime

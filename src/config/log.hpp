// Lines on standard error, with the time, the level and the node. Any thread may write them.
#pragma once

#include <memory>
#include <string_view>

#include "config/settings.hpp"

namespace spdlog {
class logger;
namespace sinks {
class sink;
}
}  // namespace spdlog

namespace gridcast::config {

class Log {
 public:
  // Each line waits until standard error takes it. That is for the program's own threads, and for
  // last words.
  explicit Log(const Settings& settings);
  // For the threads that a node depends on, which never wait for long (see os/error_output.hpp).
  static Log of_node(const Settings& settings);

  bool shows(LogLevel level) const { return level >= level_; }
  void debug(std::string_view text) const;
  void info(std::string_view text) const;
  void warning(std::string_view text) const;

 private:
  Log(const Settings& settings, std::shared_ptr<spdlog::sinks::sink> sink);

  LogLevel level_;
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace gridcast::config

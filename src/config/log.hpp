// Lines on standard error, with the time, the level and the node. Any thread may write them.
#pragma once

#include <memory>
#include <string_view>

#include "config/settings.hpp"

namespace spdlog {
class logger;
}

namespace gridcast::config {

class Log {
 public:
  explicit Log(const Settings& settings);

  bool shows(LogLevel level) const { return level >= level_; }
  void debug(std::string_view text) const;
  void info(std::string_view text) const;
  void warning(std::string_view text) const;

 private:
  LogLevel level_;
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace gridcast::config

#include "config/log.hpp"

#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>

#include <cstdio>
#include <mutex>

#include "os/error_output.hpp"

namespace gridcast::config {
namespace {

// A process may end at any moment after a warning, so even a node gives that a moment to be
// written.
constexpr Duration kPatienceForWarning = std::chrono::milliseconds(20);

class Sink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit Sink(bool may_wait) : may_wait_(may_wait) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    if (!may_wait_) {
      const bool is_warning = message.level >= spdlog::level::warn;
      return os::queue_error_output({line.data(), line.size()},
                                    is_warning ? kPatienceForWarning : Duration());
    }
    os::flush_error_output();
    std::fwrite(line.data(), 1, line.size(), stderr);
    std::fflush(stderr);
  }
  void flush_() override {}

  const bool may_wait_;
};

}  // namespace

Log::Log(const Settings& settings) : Log(settings, std::make_shared<Sink>(true)) {}

Log Log::of_node(const Settings& settings) { return {settings, std::make_shared<Sink>(false)}; }

// It stays out of spdlog's registry, which belongs to the user's program.
Log::Log(const Settings& settings, std::shared_ptr<spdlog::sinks::sink> sink)
    : level_(settings.log),
      logger_(std::make_shared<spdlog::logger>(settings.shape.describe(settings.node()),
                                               std::move(sink))) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::off};
  logger_->set_level(kLevels[static_cast<std::size_t>(level_)]);
  logger_->set_pattern("%T.%e gridcast %l, %n: %v");
}

void Log::debug(std::string_view text) const { logger_->debug(text); }
void Log::info(std::string_view text) const { logger_->info(text); }
void Log::warning(std::string_view text) const { logger_->warn(text); }

}  // namespace gridcast::config

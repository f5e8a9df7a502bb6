#include "config/log.hpp"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

namespace gridcast::config {

// It stays out of spdlog's registry, which belongs to the user's program.
Log::Log(const Settings& settings)
    : level_(settings.log),
      logger_(std::make_shared<spdlog::logger>(settings.shape.describe(settings.node()),
                                               std::make_shared<spdlog::sinks::stderr_sink_mt>())) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::off};
  logger_->set_level(kLevels[static_cast<std::size_t>(level_)]);
  logger_->set_pattern("%T.%e gridcast %l, %n: %v");
}

void Log::debug(std::string_view text) const { logger_->debug(text); }
void Log::info(std::string_view text) const { logger_->info(text); }
void Log::warning(std::string_view text) const { logger_->warn(text); }

}  // namespace gridcast::config

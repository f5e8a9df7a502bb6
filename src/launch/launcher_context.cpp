#include "launch/launcher_context.hpp"

#include <fmt/format.h>

#include <asio/steady_timer.hpp>

namespace gridcast::launch {

void LauncherContext::at(Time time, std::function<void()> action) const {
  auto timer = std::make_shared<asio::steady_timer>(io, time);
  timer->async_wait([timer, action = std::move(action)](asio::error_code) { action(); });
}

std::string first_few(const std::vector<std::string>& names) {
  constexpr std::size_t kMost = 32;
  if (names.size() <= kMost) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(std::span(names).first(kMost), ", "),
                     names.size() - kMost);
}

}  // namespace gridcast::launch

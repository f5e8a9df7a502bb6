#include "launch/launcher_context.hpp"

#include <fmt/format.h>

#include <asio/steady_timer.hpp>

namespace gridcast::launch {

std::string LauncherContext::differences(const std::function<bool(std::size_t)>& counts) const {
  for (std::size_t machine = 0; machine < statuses().size(); ++machine) {
    const Identity& other = statuses()[machine].identity;
    const IdentityDifference kind = difference(own.identity, other);
    if (kind == IdentityDifference::none || !counts(machine)) continue;
    const auto alike = machines_that([&](const LauncherStatus& it, std::size_t at) {
      return counts(at) && difference(own.identity, it.identity) == kind;
    });
    return gossip.variables().explain(own.identity, other, first_few(alike));
  }
  return "";
}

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

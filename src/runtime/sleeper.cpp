#include "runtime/sleeper.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <sstream>
#include <thread>

#include "base/checksum.hpp"
#include "bootstrap/local_socket.hpp"
#include "bootstrap/standby_lifelines.hpp"

namespace gridcast::runtime {
namespace {

// The terms themselves travel only if their checksums differ.
void compare_terms(const bootstrap::JobConfig& job,
                   const decltype(JoinOptions::exchange)& exchange) {
  std::string text;
  for (const auto& [setting, value] : job.terms()) text += fmt::format("{}={}\n", setting, value);
  const std::string digest = fmt::format("{:x}", base::checksum(std::as_bytes(std::span(text))));
  if (std::ranges::all_of(exchange(digest), [&](const auto& other) { return other == digest; })) {
    return;
  }
  const std::vector<std::string> texts = exchange(text);
  for (std::size_t rank = 0; rank < texts.size(); ++rank) {
    bootstrap::AgreedSettings theirs;
    std::istringstream lines(texts[rank]);
    for (std::string setting; std::getline(lines, setting, '=');) {
      std::getline(lines, theirs[setting]);
    }
    if (const auto why = job.disagreement(theirs, fmt::format("rank {}", rank))) {
      throw std::invalid_argument(*why);
    }
  }
}

}  // namespace

Sleeper::Sleeper(bootstrap::JobConfig job, const decltype(JoinOptions::exchange)& exchange)
    : job_(std::move(job)) {
  job_.neighbours_stand_by = true;
  job_.settings.timeouts.deaths_are_final = true;
  if (const std::uint32_t slot = job_.settings.slot(); slot != 0) {
    local_ranks_socket_ = bootstrap::listen_locally(socket_name(slot));
  }
  listener_.emplace(job_.key, job_.listeners, local_ranks_socket_, wake_fd_);
  // This exchange also keeps any rank from going on before all are listening.
  compare_terms(job_, exchange);
  job_.standby_lifelines = bootstrap::make_standby_lifelines(job_, exchange);
  for (const auto& [side, own] : job_.standby_lifelines.own) listener_->listen_to(own);
}

std::optional<bootstrap::JobConfig> Sleeper::sleep() {
  listener_.value().wait();
  listener_.reset();
  if (cancelled_) {
    job_.listeners.clear();
    job_.standby_lifelines = {};
    local_ranks_socket_ = {};
    return std::nullopt;
  }
  if (job_.settings.slot() == 0) wake_local_ranks();
  return std::move(job_);
}

// A local rank keeps its socket once it is awake, so one that does not answer has ended.
void Sleeper::wake_local_ranks() {
  std::vector<std::uint32_t> slots(job_.settings.ranks_per_node - 1);
  std::iota(slots.begin(), slots.end(), 1);
  const auto wake = [&](std::uint32_t slot) {
    std::optional<os::Descriptor> process = bootstrap::wake_local_rank(socket_name(slot), job_.key);
    if (!process) return false;
    job_.woken_ranks.emplace(job_.settings.process + slot, std::move(*process));
    return true;
  };
  // Another user may have filled its queue of calls for a moment.
  constexpr int kTries = 30;
  for (int tries = 0; tries < kTries; ++tries) {
    std::erase_if(slots, wake);
    if (slots.empty()) return;
    std::this_thread::sleep_for(job_.settings.timeouts.give_up() / kTries);
  }
  job_.listeners.clear();  // That is how the other ranks hear of it.
  job_.standby_lifelines = {};
  throw std::runtime_error(
      fmt::format("{} ended before the job had started", job_.settings.who(slots.front())));
}

void Sleeper::cancel() {
  cancelled_ = true;
  wake();
}

std::string Sleeper::socket_name(std::uint32_t slot) const {
  return fmt::format("{}+{}", job_.local_name(job_.settings.node()), slot);
}

}  // namespace gridcast::runtime

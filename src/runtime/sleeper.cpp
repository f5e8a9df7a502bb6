#include "runtime/sleeper.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>
#include <sstream>

#include "base/checksum.hpp"
#include "bootstrap/local_socket.hpp"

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
  if (const std::uint32_t slot = job_.settings.slot(); slot != 0) {
    local_ranks_socket_ = bootstrap::listen_locally(socket_name(slot));
  }
  // This exchange also keeps any rank from going on before all are listening.
  compare_terms(job_, exchange);
}

std::optional<bootstrap::JobConfig> Sleeper::sleep() {
  // poll() skips a descriptor that is not open.
  std::vector<pollfd> files = {{wake_fd_.get(), POLLIN}, {local_ranks_socket_.get(), POLLIN}};
  for (const os::Descriptor& listener : job_.listeners) files.push_back({listener.get(), POLLIN});
  while (::poll(files.data(), files.size(), -1) < 0) {
    if (errno != EINTR) os::checked(-1, "poll");
  }
  if (cancelled_) return std::nullopt;
  local_ranks_socket_ = {};
  if (job_.settings.slot() == 0) {
    // One that does not answer is awake already.
    for (std::uint32_t slot = 1; slot < job_.settings.ranks_per_node; ++slot) {
      bootstrap::connect_locally(socket_name(slot), bootstrap::Search::all_names);
    }
  }
  return std::move(job_);
}

void Sleeper::cancel() {
  cancelled_ = true;
  wake();
}

std::string Sleeper::socket_name(std::uint32_t slot) const {
  return fmt::format("{}+{}", job_.local_name(job_.settings.node()), slot);
}

}  // namespace gridcast::runtime

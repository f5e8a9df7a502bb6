#include "bootstrap/standby_lifelines.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "bootstrap/blocking_call.hpp"
#include "config/quantities.hpp"
#include "os/forks.hpp"
#include "os/poller.hpp"

namespace gridcast::bootstrap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 1s;

// It needs no nonce: the key is new in every run, and each word is taken only once.
config::Digest word_for(const JobConfig& job, NodeId callee, Direction side) {
  const std::string text = fmt::format("lifeline {} {}", index(callee), index(side));
  return job.key.sign(std::as_bytes(std::span(text)));
}

os::Descriptor call(const config::HostPort& address, const config::Digest& word) {
  os::Descriptor socket = dial(address, kPatience).socket;
  const bool is_made =
      socket && ::send(socket.get(), word.data(), word.size(), MSG_NOSIGNAL) == std::ssize(word);
  return is_made ? std::move(socket) : os::Descriptor();
}

// All calls have been made, though they may still be on their way.
void take_calls(const JobConfig& job, const os::Descriptor& listener, std::size_t expected,
                std::map<Direction, os::Descriptor>& taken) {
  ::fcntl(listener.get(), F_SETFL, O_NONBLOCK);
  const Time latest = os::clock_now() + kPatience;
  constexpr int kMostCalls = 1000;  // Strangers may keep calling.
  for (int calls = 0; calls < kMostCalls && taken.size() < expected; ++calls) {
    if (!becomes_ready(listener, POLLIN, latest)) return;
    os::Descriptor socket(os::close_on_fork(
        [&] { return ::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK); }));
    config::Digest word{};
    if (socket && becomes_ready(socket, POLLIN, latest) &&
        ::recv(socket.get(), word.data(), word.size(), 0) == std::ssize(word)) {
      const auto* const side = std::ranges::find(kDirections, word, [&](Direction one) {
        return word_for(job, job.settings.node(), one);
      });
      if (side != kDirections.end()) taken.try_emplace(*side, std::move(socket));
    }
  }
}

}  // namespace

StandbyLifelines make_standby_lifelines(const JobConfig& job,
                                        const decltype(JoinOptions::exchange)& exchange) {
  const config::Settings& settings = job.settings;
  config::HostPort address{job.listening_host, 0};
  const os::Descriptor listener = job.neighbours.empty() ? os::Descriptor() : listen_on(address);
  const std::vector<std::string> ports = exchange(std::to_string(address.port));

  StandbyLifelines lifelines;
  for (const auto& [side, place] : job.neighbours) {
    const NodeId callee = settings.shape.neighbour(settings.node(), side).value_or(settings.node());
    const auto port = static_cast<std::uint16_t>(
        config::parse_count(ports.at(settings.ranks().number({callee}))));
    lifelines.own.emplace(side, call({place.host, port}, word_for(job, callee, opposite(side))));
  }
  exchange("called");
  if (listener) take_calls(job, listener, job.neighbours.size(), lifelines.of_neighbours);
  return lifelines;
}

bool is_still_held(const os::Descriptor& lifeline) {
  const int on = 1;  // And seconds.
  ::setsockopt(lifeline.get(), IPPROTO_TCP, TCP_KEEPIDLE, &on, sizeof on);
  ::setsockopt(lifeline.get(), SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
  return !becomes_ready(lifeline, POLLIN, os::clock_now());
}

}  // namespace gridcast::bootstrap

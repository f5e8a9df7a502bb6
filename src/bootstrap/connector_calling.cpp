#include <fmt/format.h>
#include <asio/ip/tcp.hpp>
#include <asio/use_awaitable.hpp>

#include "bootstrap/connector_desk.hpp"
#include "bootstrap/wake_call.hpp"
#include "config/log.hpp"

namespace gridcast::bootstrap {
namespace {

using namespace std::chrono_literals;

std::uint32_t side_seen_from(Direction neighbour) {
  return static_cast<std::uint32_t>(index(opposite(neighbour)));
}

}  // namespace

Coroutine<> Connector::Desk::keep_line(std::shared_ptr<Side> side) {
  const auto wanted = [&side] {
    return side->line == ConnectionId::none &&
           (calls(side->direction) || side->thought_alive || side->may_be_asleep);
  };
  for (;;) {
    while (!wanted()) co_await sleep_until_cancelled(side->timer, kNever);
    follow_neighbours();
    co_await try_calling(*side);
    if (!wanted()) continue;
    co_await sleep_until_cancelled(side->timer, os::clock_now() + side->retry_after);
    side->retry_after = std::min(side->retry_after * 3 / 2, kLastRetry);
  }
}

std::string Connector::Desk::first_host_of(NodeId node) const {
  return has_standby_machines_ ? settings_.hosts.at(index(node)) : "";
}

Coroutine<> Connector::Desk::keep_following_neighbours() {
  for (;;) {
    co_await pause_for(1s);
    follow_neighbours();
  }
}

void Connector::Desk::follow_neighbours() try {
  const std::filesystem::path file = Mailbox(settings_.mailbox).place_of(Mailbox::kAddresses);
  if (file.empty() || file != settings_.addresses || !job_.listening_host.empty()) return;
  const auto written = last_write_time(file);
  if (written == addresses_written_) return;
  const std::vector<config::NodeAddress> addresses = config::read_addresses(file);
  for (const auto& [direction, side] : sides_) {
    const config::NodeAddress& now = addresses.at(index(neighbour(direction)));
    side->address = addresses.at(index(settings_.node())).way_to(now, direction);
    if (!has_standby_machines_ || std::exchange(side->host, now.host_name) == now.host_name)
      continue;
    side->line = ConnectionId::none;
    side->timer.cancel();
  }
  addresses_written_ = written;
} catch (const std::exception& error) {  // The next call tries again.
  config::Log::of_node(settings_).debug(fmt::format("no new addresses: {}", error.what()));
}

bool Connector::Desk::has_long_refused_calls(Side& side, std::error_code error) {
  const bool refused = side.may_be_asleep && error == asio::error::connection_refused;
  const Time now = os::clock_now();
  if (refused && calls(side.direction)) standby_lifelines_.own.erase(side.direction);
  const bool counts = refused && !waits_behind_a_firewall(side);
  side.refused_since = counts ? std::min(side.refused_since, now) : kNever;
  return counts && now - side.refused_since >= settings_.timeouts.give_up();
}

bool Connector::Desk::waits_behind_a_firewall(Side& side) {
  const auto lifeline = standby_lifelines_.of_neighbours.find(side.direction);
  if (lifeline == standby_lifelines_.of_neighbours.end() || !is_still_held(lifeline->second)) {
    return false;
  }
  const Time now = os::clock_now();
  if (!std::exchange(side.was_woken_by_lifeline, true)) {
    wake_by_lifeline(lifeline->second, job_.key);
    side.warn_at = now + settings_.timeouts.give_up();
  } else if (now >= side.warn_at) {
    side.warn_at = kNever;
    config::Log::of_node(settings_).warning(
        fmt::format("{} refuses calls at {}, and seems to be stopped behind a firewall",
                    settings_.describe(neighbour(side.direction)), side.address.text()));
  }
  return true;
}

Coroutine<> Connector::Desk::let_standby_lifelines_go() {
  co_await pause_for(kConnectTimeout);
  std::erase_if(standby_lifelines_.own, [](const auto& own) { return !calls(own.first); });
}

Coroutine<> Connector::Desk::try_calling(Side& side) {
  const std::uint64_t lines_before = lines_made_;
  try {
    Socket socket = co_await connect_to(side.address, kConnectTimeout);
    if (calls(side.direction)) {
      if (side.line == ConnectionId::none) co_await call(side, std::move(socket));
    } else if (side.may_be_asleep) {
      co_await wake_neighbour(std::move(socket), job_.key);
    }
  } catch (const std::system_error& error) {
    note_shortage(error.code().value());
    // A refusal says nothing about a process that has called in since.
    if (error.code() == asio::error::connection_refused && lines_made_ == lines_before &&
        std::exchange(side.thought_alive, false)) {
      poller_.post([this, direction = side.direction] { listener_.neighbour_gone(direction); });
    }
    if (has_long_refused_calls(side, error.code())) {
      poller_.post(
          [this, direction = side.direction,
           why = fmt::format("{} refuses calls at {}, so it has ended or a firewall is in the way",
                             settings_.describe(neighbour(side.direction)), side.address.text())] {
            listener_.neighbour_refuses(direction, why);
          });
      co_return;
    }
    report(side.direction, fmt::format("{}: {}", side.address.text(), error.what()), false);
  } catch (const std::exception& error) {  // A stranger answered, or memory is short.
    report(side.direction, fmt::format("{}: {}", side.address.text(), error.what()), false);
  }
}

Coroutine<> Connector::Desk::call_again(Side& side, ConnectionId stalled, bool replaces) {
  follow_neighbours();
  try {
    Socket socket = co_await connect_to(side.address, kConnectTimeout);
    poller_.post([this, direction = side.direction] { listener_.neighbour_reachable(direction); });
    const bool is_first_through = calls(side.direction) && side.line == ConnectionId::none &&
                                  os::clock_now() - side.greeted_at >= kSlowHandshake;
    if (is_first_through || (replaces && side.line == stalled &&
                             std::exchange(side.being_replaced, stalled) != stalled)) {
      co_await call(side, std::move(socket));
    } else {
      socket.set_option(Socket::linger(true, 0));  // Leaves no port in TIME_WAIT.
      const SocketTimeout deadline(socket, kConnectTimeout);
      const LastWord word{.side = side_seen_from(side.direction), .runs_on = 1};
      co_await say_last_word(socket, job_.key, word);
      std::array<std::byte, 1> of_its_nonce{};
      co_await socket.async_read_some(asio::buffer(of_its_nonce), asio::use_awaitable);
      poller_.post([this, direction = side.direction] { listener_.neighbour_runs(direction); });
    }
  } catch (const std::runtime_error& error) {
    config::Log::of_node(settings_).debug(
        fmt::format("no second line to the {}: {}", name(side.direction), error.what()));
  }
}

Coroutine<> Connector::Desk::call_to_say(Direction direction, fabric::Label farewell) {
  Socket socket = co_await connect_to(sides_.at(direction)->address, kConnectTimeout);
  co_await say_last_word(socket, job_.key, {side_seen_from(direction), 0, farewell});
}

Coroutine<Socket> Connector::Desk::nearest_way(Direction direction, Socket tcp) {
  if (!settings_.shares_memory() || !transport::ShmRingFiles::are_allowed()) co_return tcp;
  try {
    Socket local =
        co_await connect_to_node_here(job_.local_name(neighbour(direction)), Search::all_names);
    tcp.set_option(Socket::linger(true, 0));
    co_return local;
  } catch (const std::runtime_error&) {
    co_return tcp;
  }
}

NeighbourGreeting Connector::Desk::greeting_for(const Side& side) const {
  return {job_.terms(),
          settings_.node(),
          neighbour(side.direction),
          side.direction,
          machine_,
          gate_.credentials(side.direction),
          claims_.member_of(),
          first_host_of(settings_.node())};
}

Coroutine<> Connector::Desk::call(Side& side, Socket tcp) {
  side.greeted_at = os::clock_now();
  Socket socket = co_await nearest_way(side.direction, std::move(tcp));
  std::optional<SocketTimeout> deadline(std::in_place, socket, kHandshakeTimeout);
  const Greeting greeting = greeting_for(side);
  Handshake handshake(socket, job_.key, Handshake::Role::caller);
  const auto welcome = Handshake::understand<Welcome>(co_await handshake.greet(greeting));
  if (welcome.astray) co_return report_stray(welcome.refusal);
  if (!passes_gate(side.direction, welcome.credentials)) co_return;
  if (welcome.ready) {
    gate_.note_link(side.direction, welcome.credentials);
    // No link comes up without lifelines, but one that has them is not held up for new ones.
    const bool needs_lifelines = !settings_.timeouts.evicts_silent_nodes;
    if (needs_lifelines && side.lifeline.expired()) {
      deadline.reset();
      co_await call_for_lifelines(side);
      deadline.emplace(socket, kHandshakeTimeout);
    } else if (needs_lifelines) {
      spawn(call_for_lifelines(side));
    }
    co_await hand_over(side, socket, handshake, welcome.machine);
  } else if (welcome.left_out_by) {
    report(side.direction, "another process of this node is in the map, and keeps the link", false);
    poller_.post([this, by = *welcome.left_out_by] { listener_.was_replaced(by); });
  } else if (welcome.refusal.empty()) {
    report(side.direction, "it is waiting for its ranks", false);
  } else {
    report(side.direction, welcome.refusal, true);
  }
}

}  // namespace gridcast::bootstrap

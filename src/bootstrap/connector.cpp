#include "bootstrap/connector.hpp"

#include <fmt/format.h>

#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <asio/redirect_error.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/use_future.hpp>
#include <cstring>
#include <future>
#include <set>

#include "bootstrap/acceptor.hpp"
#include "bootstrap/cores.hpp"
#include "bootstrap/mailbox.hpp"
#include "bootstrap/peer_socket_setup.hpp"
#include "bootstrap/standby_lifelines.hpp"
#include "bootstrap/wake_call.hpp"
#include "config/log.hpp"
#include "os/blocked_signals.hpp"
#include "os/library_thread.hpp"
#include "os/machine.hpp"
#include "os/socket_keeper.hpp"
#include "transport/side_streams.hpp"

namespace gridcast::bootstrap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kConnectTimeout = 1s;
constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kTimeToDenyDeath = 1500ms;
constexpr Duration kFirstRetry = 2ms;
constexpr Duration kLastRetry = 200ms;
// Neighbours enter a run or a stage at slightly different moments, which is worth no warning.
constexpr Duration kQuietlyApart = 2s;

// One end of each link calls. The other only probes, to learn whether the caller has died, or to
// wake it from standby.
bool calls(Direction side) { return side == Direction::east || side == Direction::south; }

// Both families of IP have it in the same place.
std::uint16_t port_of(const Socket::endpoint_type& place) {
  sockaddr_in address{};
  std::memcpy(&address, place.data(), std::min(place.size(), sizeof address));
  return ntohs(address.sin_port);
}

Coroutine<> sleep_until_cancelled(asio::steady_timer& timer, Time latest) {
  std::error_code cancelled;
  timer.expires_at(latest);
  co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
}

}  // namespace

class Connector::Desk {
 public:
  Desk(JobConfig& job, os::Poller& poller, transport::LinkThreads& threads, Listener& listener)
      : job_(job),
        settings_(job.settings),
        poller_(poller),
        link_threads_(threads),
        listener_(listener),
        standby_lifelines_(std::exchange(job.standby_lifelines, {})) {
    // Asio opens its own descriptors at their first use. If there are none, this thread must hear.
    const asio::steady_timer first_use(context_);
    start_resolver_if_needed();
    if (!settings_.timeouts.evicts_silent_nodes) keeper_ = os::SocketKeeper::make();
    for (os::Descriptor& socket : std::exchange(job.listeners, {}))
      spawn_for_good(call_taker_.take_calls(std::move(socket)));
    thread_ = os::start_library_thread("gridcast-calls", [this] { context_.run(); });
  }

  ~Desk() {
    context_.stop();
    thread_.join();
  }

  void open_lines() {
    asio::post(context_, [this] {
      for (const auto& [direction, address] : job_.neighbours) {
        auto side = std::make_shared<Side>(Side{direction, address, asio::steady_timer(context_)});
        side->may_be_asleep = job_.neighbours_stand_by;
        side->host = first_host_of(neighbour(direction));
        sides_[direction] = std::move(side);
      }
      // Only now, since the first may at once read new addresses for all.
      for (const auto& [direction, side] : sides_) spawn_for_good(keep_line(side));
      if (job_.neighbours_stand_by) spawn_for_good(let_standby_lifelines_go());
      if (has_standby_machines_) spawn_for_good(keep_following_neighbours());
      open_ = true;
    });
  }

  void name_run(config::RunId run) {
    asio::post(context_, [this, run] { gate_.name_run(run); });
  }

  LinkClaims& claims() { return claims_; }
  void stop_taking_ranks() { takes_ranks_ = false; }

  void confirm_recent_deaths() {
    asio::post(context_, [this] {
      for (const auto& [direction, side] : sides_) {
        if (side->thought_alive || !std::exchange(side->death_needs_confirming, false)) continue;
        side->thought_alive = true;
        side->timer.cancel();
      }
    });
  }

  void line_broke(Direction direction, ConnectionId number) {
    asio::post(context_, [this, direction, number] {
      Side& side = *sides_.at(direction);
      if (side.line != number) return;
      side.line = ConnectionId::none;
      side.timer.cancel();
    });
  }

  void redial(Direction direction, ConnectionId number, bool replaces) {
    asio::post(context_, [=, this] { spawn(call_again(*sides_.at(direction), number, replaces)); });
  }

  void open_streams(Direction direction, ConnectionId line) {
    asio::post(context_, [=, this] {
      for (std::uint32_t stream = 0; stream < streams_; ++stream)
        spawn(call_for_stream(*sides_.at(direction), line, stream));
    });
  }

  void say_last_words(const std::map<Direction, fabric::Label>& farewells) {
    const Time latest = os::clock_now() + kConnectTimeout;
    std::vector<std::future<void>> calls;
    calls.reserve(farewells.size());
    for (const auto& [direction, hello] : farewells) {
      calls.push_back(asio::co_spawn(context_, call_to_say(direction, hello), asio::use_future));
    }
    for (const std::future<void>& call : calls) call.wait_until(latest);
  }

 private:
  struct Side {
    Direction direction;
    config::HostPort address;
    asio::steady_timer timer;
    ConnectionId line = ConnectionId::none;
    std::uint64_t name_of_line = 0;
    std::uint64_t other_machine = 0;
    bool thought_alive = false;
    bool death_needs_confirming = false;  // Once for each line that was made.
    bool may_be_asleep = false;
    Time refused_since = kNever;
    bool was_woken_by_lifeline = false;
    Time warn_at = kNever;
    Duration retry_after = kFirstRetry;
    ConnectionId being_replaced = ConnectionId::none;
    std::weak_ptr<Socket> lifeline;  // The neighbour's.
    std::string host;  // With standby machines: the only one from which the neighbour may call.
  };

  // Asio starts a thread for the first name that it looks up. A node that is only ever called would
  // come to that after a fault, when the program may have used up its threads.
  void start_resolver_if_needed() {
    const auto has_name = [](const auto& neighbour) {
      std::error_code is_name;
      asio::ip::make_address(neighbour.second.host, is_name);
      return static_cast<bool>(is_name);
    };
    if (std::ranges::none_of(job_.neighbours, has_name)) return;
    const os::BlockedSignals blocked;  // The thread inherits this.
    asio::ip::tcp::resolver(context_).async_resolve(
        "127.0.0.1", "0", asio::ip::resolver_base::numeric_host, asio::detached);
    resolver_thread_.emplace();
  }

  void spawn(Coroutine<> task) { asio::co_spawn(context_, std::move(task), asio::detached); }

  // A node that had lost such a task would go on, and never make a line again. It had better die,
  // as it does when its progress thread has no memory.
  void spawn_for_good(Coroutine<> task) {
    asio::co_spawn(context_, std::move(task), [](const std::exception_ptr& escaped) {
      if (escaped) std::rethrow_exception(escaped);
    });
  }

  NodeId neighbour(Direction side) const {
    return settings_.shape.neighbour(settings_.node(), side).value_or(settings_.node());
  }

  void report(Direction side, const std::string& why, bool hopeless) {
    poller_.post([=, this] { listener_.line_trouble(side, why, hopeless); });
  }

  void report_stray(const std::string& why) {
    poller_.post([=, this] { listener_.stray_call(why); });
  }

  // Whether the neighbour is of this run and stage. If not, says why.
  bool passes_gate(Direction side, const Credentials& theirs) {
    const RunGate::Verdict verdict = gate_.judge(side, theirs);
    if (verdict.objection.empty()) {
      warn_of_gate_at_.erase(side);
      return true;
    }
    report(side, verdict.objection, verdict.gives_up);
    const Time now = os::clock_now();
    if (Time& due = warn_of_gate_at_.try_emplace(side, now + kQuietlyApart).first->second;
        due <= now) {
      due = kNever;
      config::Log::of_node(settings_).warning(verdict.objection);
    }
    return false;
  }

  void note_shortage(int error) {
    if (!os::lacks_descriptors(error) || call_taker_.turn_strangers_away()) return;
    poller_.post([this] { listener_.out_of_descriptors(); });
  }

  Coroutine<> hand_over(Side& side, Socket& socket, const Handshake& handshake,
                        std::uint64_t machine) {
    const std::uint64_t other_machine = machine == machine_ ? 0 : machine;
    const auto line = std::make_shared<transport::PeerSocket>(
        co_await set_up_line(socket, handshake, other_machine, settings_));
    const auto number = static_cast<ConnectionId>(++lines_made_);
    // First, since it may throw, and nobody would say that a line which was never opened broke.
    poller_.post([this, line, direction = side.direction, number] {
      listener_.line_opened(direction, number, std::move(*line));
    });
    side.line = number;
    side.name_of_line = handshake.connection_name();
    side.other_machine = other_machine;
    side.thought_alive = side.death_needs_confirming = true;
    side.may_be_asleep = false;
    side.retry_after = kFirstRetry;
  }

  Coroutine<> keep_line(std::shared_ptr<Side> side) {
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

  std::string first_host_of(NodeId node) const {
    return has_standby_machines_ ? settings_.hosts.at(index(node)) : "";
  }

  // A machine that has lost its place may wake, and keep its lines alive.
  Coroutine<> keep_following_neighbours() {
    for (;;) {
      co_await pause_for(1s);
      follow_neighbours();
    }
  }

  // The launcher rewrites its address file if a machine's name comes to mean another computer.
  void follow_neighbours() try {
    const std::filesystem::path file = Mailbox(settings_.mailbox).place_of(Mailbox::kAddresses);
    if (file.empty() || file != settings_.addresses || !job_.listening_host.empty()) return;
    const auto written = last_write_time(file);
    if (written == addresses_written_) return;
    const std::vector<config::NodeAddress> addresses = config::read_addresses(file);
    for (const auto& [direction, side] : sides_) {
      const config::NodeAddress& now = addresses.at(index(neighbour(direction)));
      side->address = now.facing(opposite(direction));
      if (!has_standby_machines_ || std::exchange(side->host, now.host_name) == now.host_name)
        continue;
      side->line = ConnectionId::none;
      side->timer.cancel();
    }
    addresses_written_ = written;
  } catch (const std::exception& error) {  // The next call tries again.
    config::Log::of_node(settings_).debug(fmt::format("no new addresses: {}", error.what()));
  }

  // A neighbour on standby has listened since before any node started.
  bool has_long_refused_calls(Side& side, std::error_code error) {
    const bool refused = side.may_be_asleep && error == asio::error::connection_refused;
    const Time now = os::clock_now();
    if (refused && calls(side.direction)) standby_lifelines_.own.erase(side.direction);
    const bool counts = refused && !waits_behind_a_firewall(side);
    side.refused_since = counts ? std::min(side.refused_since, now) : kNever;
    return counts && now - side.refused_since >= settings_.timeouts.give_up();
  }

  // For a neighbour that has just refused a call. If it is only asleep, this wakes it.
  bool waits_behind_a_firewall(Side& side) {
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

  Coroutine<> let_standby_lifelines_go() {
    co_await pause_for(kConnectTimeout);
    std::erase_if(standby_lifelines_.own, [](const auto& own) { return !calls(own.first); });
  }

  Coroutine<> try_calling(Side& side) {
    const std::uint64_t lines_before = lines_made_;
    try {
      Socket socket = co_await connect_to(side.address, kConnectTimeout);
      if (calls(side.direction)) {
        co_await call(side, std::move(socket));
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
        poller_.post([this, direction = side.direction,
                      why = fmt::format(
                          "{} refuses calls at {}, so it has ended or a firewall is in the way",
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

  Coroutine<> call_again(Side& side, ConnectionId stalled, bool replaces) {
    follow_neighbours();
    try {
      Socket socket = co_await connect_to(side.address, kConnectTimeout);
      poller_.post(
          [this, direction = side.direction] { listener_.neighbour_reachable(direction); });
      if (replaces && side.line == stalled &&
          std::exchange(side.being_replaced, stalled) != stalled) {
        co_await call(side, std::move(socket));
      } else {
        socket.set_option(Socket::linger(true, 0));  // Leaves no port in TIME_WAIT.
      }
    } catch (const std::runtime_error& error) {
      config::Log::of_node(settings_).debug(
          fmt::format("no second line to the {}: {}", name(side.direction), error.what()));
    }
  }

  // A link that gets none is only slower.
  Coroutine<> call_for_stream(Side& side, ConnectionId line, std::uint32_t number) {
    try {
      Socket socket = co_await connect_to(side.address, kConnectTimeout);
      if (side.line != line) co_return;
      const SocketTimeout deadline(socket, kHandshakeTimeout);
      const Greeting greeting = StreamGreeting{side.name_of_line, number};
      Handshake handshake(socket, job_.key, Handshake::Role::caller);
      if (Handshake::understand<Welcome>(co_await handshake.greet(greeting)).ready)
        co_await hand_over_stream<transport::OutgoingStream>(side, line, number, socket, handshake);
    } catch (const std::runtime_error& error) {
      config::Log::of_node(settings_).debug(
          fmt::format("no side stream to the {}: {}", name(side.direction), error.what()));
    }
  }

  // Its thread starts from this one, and so may use all the cores that the rank joined with.
  template <class Stream>
  Coroutine<> hand_over_stream(const Side& side, ConnectionId line, std::uint32_t number,
                               Socket& socket, const Handshake& handshake) {
    transport::PeerSocket peer =
        co_await set_up_line(socket, handshake, side.other_machine, settings_);
    std::optional<int> core;
    if (!stream_cores_.empty()) core = stream_cores_[number % streams_ % stream_cores_.size()];
    transport::LinkThread& thread = link_threads_.start(number % streams_, core);
    poller_.post([this, direction = side.direction, line,
                  stream = transport::SideStream::open<Stream>(std::move(peer), thread)] {
      listener_.stream_opened(direction, line, stream);
    });
  }

  Coroutine<> call_to_say(Direction direction, fabric::Label farewell) {
    Socket socket = co_await connect_to(sides_.at(direction)->address, kConnectTimeout);
    co_await say_last_word(socket, job_.key, {index(opposite(direction)), farewell});
  }

  // The neighbour's unix socket if it is on this machine, and otherwise the TCP one.
  Coroutine<Socket> nearest_way(Direction direction, Socket tcp) {
    if (!job_.shares_memory()) co_return tcp;
    try {
      Socket local =
          co_await connect_to_node_here(job_.local_name(neighbour(direction)), Search::all_names);
      tcp.set_option(Socket::linger(true, 0));
      co_return local;
    } catch (const std::runtime_error&) {
      co_return tcp;
    }
  }

  NeighbourGreeting greeting_for(const Side& side) const {
    return {job_.terms(),
            settings_.node(),
            neighbour(side.direction),
            side.direction,
            machine_,
            gate_.credentials(side.direction),
            claims_.member_of(),
            first_host_of(settings_.node())};
  }

  // The caller makes both, since a firewall may let only its calls through.
  Coroutine<> call_for_lifelines(Side& side) {
    for (const bool is_own : {false, true})
      co_await call_for_lifeline(side, is_own, kHandshakeTimeout);
  }

  // Returns whether the neighbour has answered.
  Coroutine<bool> call_for_lifeline(Side& side, bool is_own, Duration timeout) {
    try {
      Socket socket = co_await connect_to(side.address, kConnectTimeout);
      os::reset_on_close(socket.native_handle());
      const SocketTimeout deadline(socket, timeout);
      const Greeting greeting =
          LifelineGreeting{greeting_for(side), is_own, port_of(socket.local_endpoint())};
      const auto welcome =
          Handshake::understand<Welcome>(co_await greet(socket, job_.key, greeting));
      if (welcome.ready) take_lifeline(side, std::move(socket), is_own);
      co_return true;
    } catch (const std::runtime_error& error) {
      config::Log::of_node(settings_).debug(
          fmt::format("no lifeline to the {}: {}", name(side.direction), error.what()));
      co_return false;
    }
  }

  void take_lifeline(Side& side, Socket socket, bool is_own) {
    if (!is_own) return spawn(watch_lifeline(side, std::make_shared<Socket>(std::move(socket))));
    if (keeper_) keeper_->keep(index(side.direction), os::Descriptor(socket.release()));
  }

  Coroutine<> watch_lifeline(Side& side, std::shared_ptr<Socket> socket) {
    std::error_code error;
    if (const auto earlier = std::exchange(side.lifeline, socket).lock()) earlier->close(error);
    std::array<std::byte, 1> nothing{};
    co_await socket->async_read_some(asio::buffer(nothing),
                                     asio::redirect_error(asio::use_awaitable, error));
    if (error != asio::error::eof) co_return;
    // As a rule the line breaks too, and gives up its last packets first.
    co_await pause_for(2 * kLastRetry);
    if (side.lifeline.lock() != socket || !side.thought_alive) co_return;
    // Something on the way may have closed it, so the neighbour is asked for another.
    const ConnectionId line = side.line;
    const bool has_answered = co_await call_for_lifeline(side, false, kTimeToDenyDeath);
    const bool has_called =
        side.lifeline.lock() != socket || (side.line != line && side.line != ConnectionId::none);
    if (!has_answered && !has_called && std::exchange(side.thought_alive, false)) {
      poller_.post([this, direction = side.direction] { listener_.neighbour_gone(direction); });
    }
  }

  Coroutine<> call(Side& side, Socket tcp) {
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
      report(side.direction, "another process of this node is in the map, and keeps the link",
             false);
      poller_.post([this, by = *welcome.left_out_by] { listener_.was_replaced(by); });
    } else if (welcome.refusal.empty()) {
      report(side.direction, "it is waiting for its ranks", false);
    } else {
      report(side.direction, welcome.refusal, true);
    }
  }

  Coroutine<> take_call(std::shared_ptr<Socket> socket) {
    const SocketTimeout deadline(*socket, kHandshakeTimeout);
    try {
      if (is_local(*socket)) local_peer(*socket);
      Handshake handshake(*socket, job_.key, Handshake::Role::callee);
      const std::optional<LastWord> last = co_await handshake.trade_nonces_or_hear_last_word();
      if (last) {
        poller_.post([this, side = kDirections[last->side % kDirections.size()],
                      hello = last->farewell] { listener_.neighbour_said_farewell(side, hello); });
        co_return;
      }
      const auto greeting = Handshake::understand<Greeting>(co_await handshake.receive());
      call_taker_.trust(*socket);
      co_await std::visit([&](const auto& call) { return answer(call, handshake, *socket); },
                          greeting);
    } catch (const std::runtime_error& error) {
      if (const auto* failed = dynamic_cast<const std::system_error*>(&error)) {
        note_shortage(failed->code().value());
      }
      config::Log::of_node(settings_).debug(fmt::format("dropped a call: {}", error.what()));
    }
  }

  bool is_for_this_node(const NeighbourGreeting& call) const {
    const auto name = call.terms.find("job-name");
    return call.to == settings_.node() && name != call.terms.end() &&
           name->second == job_.terms().at("job-name");
  }

  std::string refusal(const NeighbourGreeting& call) const {
    const std::string who = fmt::format("node {}", index(call.from));
    if (auto why = job_.disagreement(call.terms, who)) return *why;
    const auto side = settings_.shape.direction(settings_.node(), call.from);
    if (call.to == settings_.node() && side && opposite(*side) == call.direction &&
        job_.neighbours.contains(*side)) {
      return "";
    }
    return fmt::format("{} called node {} and reached node {}; check the address file", who,
                       index(call.to), index(settings_.node()));
  }

  Coroutine<> answer(const NeighbourGreeting& call, Handshake& handshake, Socket& socket) {
    const Direction side = opposite(kDirections[index(call.direction) % kDirections.size()]);
    Welcome welcome{.machine = machine_,
                    .astray = !is_for_this_node(call),
                    .credentials = gate_.credentials(side)};
    const bool belongs = !welcome.astray && passes_gate(side, call.credentials);
    if (welcome.astray || belongs) welcome.refusal = refusal(call);
    welcome.ready = open_ && belongs && welcome.refusal.empty();
    if (welcome.ready && has_standby_machines_) {
      follow_neighbours();
      if (call.host != sides_.at(side)->host) co_return;
    }
    if (welcome.ready && sides_.at(side)->line != ConnectionId::none &&
        claims_.keeps_out(side, call.credentials.process, call.member_of, os::clock_now())) {
      welcome.ready = false;
      welcome.left_out_by = claims_.left_out_by(side);
    }
    if (welcome.ready) {
      gate_.note_link(side, call.credentials);
      claims_.note_line(side, call.credentials.process);
    }
    co_await handshake.send(base::encode(welcome));
    if (welcome.astray) {
      report_stray(welcome.refusal);
    } else if (!welcome.refusal.empty()) {
      report(side, welcome.refusal, true);
    }
    if (welcome.ready) co_await hand_over(*sides_.at(side), socket, handshake, call.machine);
  }

  Coroutine<> answer(const LifelineGreeting& call, Handshake& handshake, Socket& socket) {
    os::reset_on_close(socket.native_handle());
    // A proxy closes what is idle, and a neighbour that is paused could not deny its death.
    const bool is_direct = call.port == port_of(socket.remote_endpoint());
    const Welcome welcome{
        .ready = open_ && is_direct && is_for_this_node(call.link) && refusal(call.link).empty() &&
                 passes_gate(opposite(call.link.direction), call.link.credentials)};
    co_await handshake.send(base::encode(welcome));
    if (!welcome.ready) co_return;
    take_lifeline(*sides_.at(opposite(call.link.direction)), std::move(socket), !call.is_callers);
  }

  Coroutine<> answer(const StreamGreeting& call, Handshake& handshake, Socket& socket) {
    const auto found = std::ranges::find_if(sides_, [&](const auto& entry) {
      return entry.second->line != ConnectionId::none && entry.second->name_of_line == call.line;
    });
    const Welcome welcome{.ready = found != sides_.end() && streams_ > 0 && !is_local(socket)};
    const ConnectionId line = welcome.ready ? found->second->line : ConnectionId::none;
    co_await handshake.send(base::encode(welcome));
    if (welcome.ready)
      co_await hand_over_stream<transport::IncomingStream>(*found->second, line, call.number,
                                                           socket, handshake);
  }

  std::string refusal(const RankGreeting& call) const {
    const ProcessId caller = settings_.ranks().process(call.rank);
    const std::string who = settings_.ranks().describe(caller);
    if (auto why = job_.disagreement(call.terms, who)) return *why;
    if (caller.node != settings_.node() || caller.slot == 0) {
      return who + " called another node than its own";
    }
    if (call.run != settings_.run) return who + " and its node's leader differ in `rejoin`";
    if (attached_.contains(call.rank)) return who + " is running twice";
    return call.trouble;
  }

  Coroutine<> answer(const RankGreeting& call, Handshake& handshake, Socket& socket) {
    if (!is_local(socket) || !takes_ranks_) co_return;
    const pid_t process = local_peer(socket);
    Welcome welcome{.refusal = refusal(call)};
    welcome.ready = welcome.refusal.empty();
    if (welcome.ready) attached_.insert(call.rank);
    co_await handshake.send(base::encode(welcome));
    if (!welcome.ready) {
      poller_.post([this, why = welcome.refusal] { listener_.rank_refused(why); });
      co_return;
    }
    poller_.post([this, process, slot = settings_.ranks().process(call.rank).slot,
                  line = std::make_shared<os::Descriptor>(socket.release())] {
      listener_.rank_attached(slot, process, std::move(*line));
    });
  }

  Coroutine<> answer(const AdminGreeting& call, Handshake& handshake, Socket& /*socket*/) {
    AdminReply reply{.problem = fmt::format("that is node {}", index(settings_.node()))};
    const auto& [run, job_name] = call.addressee;
    if ((run != config::RunId::none && run != gate_.run()) ||
        (!job_name.empty() && job_name != settings_.job_name)) {
      reply.problem = "another job runs there";
    } else if (call.to == settings_.node()) {
      asio::steady_timer served(context_);
      poller_.post([this, &reply, &served, request = call.request] {
        asio::post(context_, [&reply, &served, made = listener_.serve(request)] {
          reply = made;
          served.cancel();
        });
      });
      co_await sleep_until_cancelled(served, kNever);
    }
    co_await handshake.send(base::encode(reply));
  }

  const JobConfig& job_;
  const config::Settings& settings_;
  os::Poller& poller_;
  transport::LinkThreads& link_threads_;
  Listener& listener_;
  StandbyLifelines standby_lifelines_;
  const bool has_standby_machines_ =
      !settings_.hosts.empty() && Mailbox(settings_.mailbox).read(Mailbox::kStandby);
  RunGate gate_{settings_};
  LinkClaims claims_{settings_.timeouts.suspicion};
  std::map<Direction, Time> warn_of_gate_at_;
  const std::uint64_t machine_ = os::machine_identity();
  const std::size_t streams_ = side_streams_of_link(settings_);
  const std::vector<int> stream_cores_ = cores_for_streams(settings_);
  Acceptor call_taker_{[this](auto socket) { return take_call(std::move(socket)); },
                       [this](int error) { note_shortage(error); }};
  std::unique_ptr<os::SocketKeeper> keeper_;  // Of this node's own lifelines.
  std::set<Rank> attached_;
  std::atomic<bool> takes_ranks_ = true;
  std::filesystem::file_time_type addresses_written_ = job_.addresses_written;
  std::uint64_t lines_made_ = 0;
  bool open_ = false;
  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> busy_{context_.get_executor()};
  std::map<Direction, std::shared_ptr<Side>> sides_;  // Their timers must go before the context.
  std::optional<os::CountedThread> resolver_thread_;
  std::thread thread_;
};

Connector::Connector(JobConfig& job, os::Poller& poller, transport::LinkThreads& threads,
                     Listener& listener)
    : desk_(std::make_unique<Desk>(job, poller, threads, listener)) {}

Connector::~Connector() = default;

LinkClaims& Connector::claims() { return desk_->claims(); }

void Connector::open_lines() { desk_->open_lines(); }

void Connector::name_run(config::RunId run) { desk_->name_run(run); }

void Connector::stop_taking_ranks() { desk_->stop_taking_ranks(); }

void Connector::confirm_recent_deaths() { desk_->confirm_recent_deaths(); }

void Connector::line_broke(Direction side, ConnectionId number) { desk_->line_broke(side, number); }

void Connector::say_last_words(const std::map<Direction, fabric::Label>& farewells) {
  desk_->say_last_words(farewells);
}

void Connector::open_streams(Direction side, ConnectionId beside) {
  desk_->open_streams(side, beside);
}

void Connector::redial(Direction side, ConnectionId number, bool replaces) {
  desk_->redial(side, number, replaces);
}

}  // namespace gridcast::bootstrap

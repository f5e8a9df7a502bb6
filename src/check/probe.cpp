#include "check/probe.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/read.hpp>
#include <asio/redirect_error.hpp>
#include <asio/signal_set.hpp>
#include <asio/this_coro.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>
#include <random>
#include <set>

#include "base/printable.hpp"
#include "bootstrap/acceptor.hpp"
#include "bootstrap/peer_socket_setup.hpp"
#include "check/beacons.hpp"
#include "check/capacities.hpp"
#include "check/rate_meter.hpp"
#include "os/machine.hpp"
#include "os/resource_usage.hpp"

namespace gridcast::check {
namespace {

using namespace std::chrono_literals;
using asio::use_awaitable;
using bootstrap::Coroutine;
using bootstrap::Handshake;
using bootstrap::Socket;
using bootstrap::SocketTimeout;
using os::clock_now;

// TCP repeats a lost SYN after a second.
constexpr Duration kPatience = 2500ms;
constexpr Duration kRestTime = 500ms;
constexpr Duration kPingGap = 25ms;
constexpr Duration kSleep = 5ms;
constexpr int kMostTries = 2;
constexpr std::size_t kChunkBytes = 64 << 10;

// Both ends of a call say who they are.
struct Introduction {
  End end;  // The callee gives the side on which it has the caller, if it has.
  std::size_t machine = 0;
  std::size_t nodes = 0;  // On that machine.
  std::uint64_t identity = 0;
  bootstrap::AgreedSettings terms;
  auto fields() { return std::tie(end, machine, nodes, identity, terms); }
};

// Runs the tasks at once, and returns when all have ended. A task's socket may break: it has then
// measured less, which is its result.
Coroutine<> all_of(std::vector<Coroutine<>> tasks) {
  const auto executor = co_await asio::this_coro::executor;
  asio::steady_timer all_ended(executor, kNever);
  std::size_t running = tasks.size();
  for (Coroutine<>& task : tasks) {
    asio::co_spawn(executor, std::move(task), [&](const std::exception_ptr&) {
      if (--running == 0) all_ended.cancel();
    });
  }
  std::error_code cancelled;
  if (running > 0) co_await all_ended.async_wait(asio::redirect_error(use_awaitable, cancelled));
}

// Random, in case a tunnel compresses.
std::vector<char> noise() {
  std::vector<char> bytes(kChunkBytes);
  std::ranges::generate(bytes, std::minstd_rand(std::random_device()()));
  return bytes;
}

class Probe {
 public:
  Probe(asio::io_context& io, Place place, Duration load_time)
      : io_(io),
        go_on_(io, SIGUSR1),
        place_(place),
        load_time_(load_time),
        job_(bootstrap::JobConfig::from_files(config::read_settings())),
        addresses_(config::read_addresses(job_.settings.addresses)),
        beacons_(job_, addresses_),
        result_{.node = job_.settings.node(), .machine = place.machine} {}

  Coroutine<> run() {
    for (os::Descriptor& listener : job_.listeners) {
      asio::co_spawn(io_, call_taker_.take_calls(std::move(listener)), asio::detached);
    }
    co_await next_phase();
    co_await call_neighbours();
    co_await next_phase();
    co_await time_round_trips();
    co_await next_phase();
    co_await time_wake_ups();

    // One hiccup of the host does not make a starved machine, so the median load counts.
    std::vector<double> stolen;
    for (const Direction travel : kDirections) {
      co_await next_phase();
      const std::optional<double> share = co_await load(travel);
      if (share) stolen.push_back(*share);
    }
    for (const Direction travel : kDirections) {
      co_await next_phase();
      co_await retest(travel);
    }
    co_await next_phase();
    const std::optional<double> stolen_inside = co_await load(std::nullopt);
    result_.stolen_per_mille = std::lround(
        1000 * std::max(stolen.empty() ? 0 : median(stolen), stolen_inside.value_or(0)));

    for (auto& [side, ends] : beacons_.heard()) result_.sides[side].heard = std::move(ends);
    say(base::to_printable(result_));
  }

 private:
  static void say(std::string_view line) {
    fmt::print("{}\n", line);
    std::fflush(stdout);
  }

  Coroutine<> next_phase() {
    say("");
    co_await go_on_.async_wait(use_awaitable);
  }

  NodeId neighbour(Direction side) const {
    return job_.settings.shape.neighbour(result_.node, side).value_or(result_.node);
  }

  base::Bytes introduction(Direction side) const {
    return base::encode(
        Introduction{{result_.node, side}, result_.machine, place_.nodes, identity_, job_.terms()});
  }

  // Both ends come to the same answer.
  void note_carrier(Direction side, const Introduction& far) {
    const bool same_machine = far.machine == result_.machine;
    const bool named = addresses_[index(result_.node)].sides.contains(side) ||
                       addresses_[index(far.end.node)].sides.contains(opposite(side));
    Carrier& carrier = result_.sides[side].carrier;
    // One launcher may start nodes in several network namespaces, as on tools/kernel-grid.
    carrier = named || same_machine ? Carrier::own_wire : Carrier::network;
    if (same_machine && far.identity == identity_) carrier = Carrier::inside;
    if (carrier != Carrier::own_wire && (place_.nodes > 1 || far.nodes > 1)) shared_.insert(side);
  }

  Coroutine<> take_call(std::shared_ptr<Socket> call) {
    Socket& socket = *call;
    const SocketTimeout deadline(socket, kPatience);
    Handshake handshake(socket, job_.key, Handshake::Role::callee);
    co_await handshake.trade_nonces();
    const auto caller = Handshake::understand<Introduction>(co_await handshake.receive());
    const Direction side = opposite(kDirections[index(caller.end.side) % kDirections.size()]);
    co_await handshake.send(introduction(side));
    if (job_.neighbours.contains(side) && neighbour(side) == caller.end.node) {
      note_carrier(side, caller);
      keep(incoming_.contains(side) ? spare_incoming_ : incoming_, side, std::move(socket));
    }
  }

  Coroutine<> call_neighbours() {
    std::vector<Coroutine<>> calls;
    calls.reserve(job_.neighbours.size());
    for (const auto& [side, address] : job_.neighbours) calls.push_back(call(side, address));
    co_await all_of(std::move(calls));
  }

  Coroutine<> call(Direction side, config::HostPort address) {
    try {
      keep(outgoing_, side, co_await connect(side, address));
      if (!shared_.contains(side)) keep(spare_outgoing_, side, co_await connect(side, address));
    } catch (const std::runtime_error& error) {
      result_.sides[side].problem = fmt::format("{}: {}", address.text(), error.what());
    }
  }

  // In a flood of strangers, the neighbour may hang up on a call before it has proved itself.
  Coroutine<Socket> connect(Direction side, const config::HostPort& address) {
    for (const Time latest = clock_now() + kPatience;;) {
      try {
        co_return co_await connect_once(side, address);
      } catch (const std::system_error& error) {
        const bool hung_up = error.code() == asio::error::eof ||
                             error.code() == asio::error::connection_reset ||
                             error.code() == asio::error::broken_pipe;
        if (!hung_up || clock_now() > latest) throw;
      }
      co_await bootstrap::pause_for(kSleep);
    }
  }

  Coroutine<Socket> connect_once(Direction side, const config::HostPort& address) {
    Socket socket = co_await bootstrap::connect_to(address, kPatience);
    const SocketTimeout deadline(socket, kPatience);
    Handshake handshake(socket, job_.key, Handshake::Role::caller);
    co_await handshake.trade_nonces();
    co_await handshake.send(introduction(side));
    const auto callee = Handshake::understand<Introduction>(co_await handshake.receive());
    if (callee.end.node != neighbour(side)) {
      result_.sides[side].reached = callee.end.node;
      throw bootstrap::HandshakeError("another node answers");
    }
    const std::string who = fmt::format("node {}", index(callee.end.node));
    if (const auto why = job_.disagreement(callee.terms, who))
      throw bootstrap::HandshakeError(*why);
    note_carrier(side, callee);
    co_return socket;
  }

  void keep(std::map<Direction, Socket>& sockets, Direction side, Socket socket) {
    bootstrap::tune_tcp(socket, job_.settings);
    // Closing then drops what is unsent, which would otherwise load the port in the next phase.
    socket.set_option(Socket::linger(true, 0));
    // Thousands of links with the kernel's own limit would take gigabytes.
    if (result_.sides[side].carrier == Carrier::inside) {
      socket.set_option(Socket::send_buffer_size(2 * kChunkBytes));
    }
    sockets.insert_or_assign(side, std::move(socket));
  }

  // A crowd of probes on few cores must not make each other late, so each then does less.
  Duration spaced(Duration gap) const {
    constexpr std::size_t kProbesPerCore = 16;
    const auto factor = static_cast<int>(1 + place_.nodes / (kProbesPerCore * place_.cores));
    return std::min(gap * factor, kRestTime);
  }

  // Nor must they all wake at once.
  Coroutine<> stagger(Duration gap) const {
    std::random_device random;
    co_await bootstrap::pause_for(Duration(random() % spaced(gap).count()));
  }

  Coroutine<> time_round_trips() {
    std::vector<Coroutine<>> tasks;
    tasks.reserve(outgoing_.size() + incoming_.size());
    for (auto& [side, socket] : outgoing_) tasks.push_back(ping(socket, result_.sides[side]));
    for (auto& [side, socket] : incoming_) tasks.push_back(echo(socket));
    co_await all_of(std::move(tasks));
  }

  Coroutine<> time_wake_ups() {
    constexpr std::uint32_t kWakeUpsPerBeacon = 25;
    co_await stagger(kSleep);
    for (const Time end = clock_now() + kRestTime; clock_now() < end; ++result_.wake_ups) {
      if (result_.wake_ups % kWakeUpsPerBeacon == 0) beacons_.send();
      const Time due = clock_now() + spaced(kSleep);
      co_await bootstrap::pause_for(spaced(kSleep));
      const Duration lateness = clock_now() - due;
      result_.late_wake_ups += lateness > NodeMeasurement::kLate ? 1 : 0;
      result_.latest_wake_up = std::max(result_.latest_wake_up, lateness);
    }
  }

  // Each ping is a byte that says whether more will follow.
  Coroutine<> ping(Socket& socket, SideMeasurement& found) const {
    const SocketTimeout deadline(socket, kRestTime + kPatience);
    const Time end = clock_now() + kRestTime;
    std::vector<Duration> trips;
    co_await stagger(kPingGap);
    for (char more = 1; more != 0;) {
      co_await bootstrap::pause_for(spaced(kPingGap));
      const Time sent = clock_now();
      more = sent < end ? 1 : 0;
      co_await asio::async_write(socket, asio::buffer(&more, 1), use_awaitable);
      co_await asio::async_read(socket, asio::buffer(&more, 1), use_awaitable);
      trips.push_back(clock_now() - sent);
    }
    std::ranges::sort(trips);
    found.round_trip = trips[trips.size() / 2];
  }

  static Coroutine<> echo(Socket& socket) {
    const SocketTimeout deadline(socket, kRestTime + kPatience);
    for (char more = 1; more != 0;) {
      co_await asio::async_read(socket, asio::buffer(&more, 1), use_awaitable);
      co_await asio::async_write(socket, asio::buffer(&more, 1), use_awaitable);
    }
  }

  // With a direction, the links that leave the machine that way. Without, all that stay inside.
  // Nodes that are said to have four ports must show it, so the first direction stands for all.
  // Returns the share of the CPU that was stolen meanwhile, if there were any such links.
  Coroutine<std::optional<double>> load(std::optional<Direction> travel) {
    const auto chosen = [&](Direction side, Direction its_travel) {
      if (ports_of(job_.settings.forwarding) > 1) its_travel = kDirections.front();
      return result_.sides[side].carrier == Carrier::inside ? !travel : travel == its_travel;
    };
    std::vector<Coroutine<>> tasks;
    for (auto& [side, socket] : outgoing_) {
      if (chosen(side, side)) tasks.push_back(send(std::move(socket)));
    }
    for (auto& [side, socket] : incoming_) {
      if (chosen(side, opposite(side))) tasks.push_back(receive(std::move(socket), side));
    }
    if (tasks.empty()) co_return std::nullopt;
    const os::HostLoad host;
    co_await all_of(std::move(tasks));
    co_return host.stolen_share();
  }

  // Until the receiver hangs up.
  Coroutine<> send(Socket socket) {
    const SocketTimeout deadline(socket, kMostTries * load_time_ + kPatience);
    for (;;) co_await asio::async_write(socket, asio::buffer(noise_), use_awaitable);
  }

  // Links that share a network take up each other's slack, so their means add up to its rate.
  Coroutine<> receive(Socket socket, Direction side) {
    const RateMeter meter = co_await measure(socket);
    result_.sides[side].rate_in =
        std::llround(shared_.contains(side) ? meter.mean() : meter.rate());
    if (!shared_.contains(side)) steady_rates_.push_back(meter.steady());
  }

  // With every queue of the grid full, acknowledgements are late, and some connections stall or do
  // not find their window in time. So a link that carried less than this node's links do when they
  // run steadily gets more tries, on a new connection and a quieter network.
  Coroutine<> retest(Direction travel) {
    std::vector<Coroutine<>> tasks;
    if (auto spare = spare_outgoing_.extract(travel)) {
      tasks.push_back(send_if_asked(std::move(spare.mapped())));
    }
    if (auto spare = spare_incoming_.extract(opposite(travel))) {
      tasks.push_back(receive_if_slow(std::move(spare.mapped()), opposite(travel)));
    }
    co_await all_of(std::move(tasks));
  }

  Coroutine<> send_if_asked(Socket socket) {
    {
      const SocketTimeout deadline(socket, kPatience);
      char asked = 0;
      co_await asio::async_read(socket, asio::buffer(&asked, 1), use_awaitable);
    }
    co_await send(std::move(socket));
  }

  Coroutine<> receive_if_slow(Socket socket, Direction side) {
    const double enough = steady_rates_.empty() ? 1 : 0.9 * median(steady_rates_);
    std::uint64_t& rate = result_.sides[side].rate_in;
    for (int tries = 0; tries < kMostTries && static_cast<double>(rate) < enough; ++tries) {
      if (tries == 0) co_await asio::async_write(socket, asio::buffer("?", 1), use_awaitable);
      const RateMeter meter = co_await measure(socket);
      rate = std::max<std::uint64_t>(rate, std::llround(meter.rate()));
    }
  }

  // The first third does not count: the sender may begin later, TCP is still finding its window,
  // and a token bucket lets a burst through.
  Coroutine<RateMeter> measure(Socket& socket) {
    const SocketTimeout deadline(socket, load_time_ + kPatience);
    RateMeter meter(clock_now(), load_time_ / 3);
    for (const Time end = clock_now() + load_time_; meter.latest() < end;) {
      const std::size_t count =
          co_await socket.async_read_some(asio::buffer(space_), use_awaitable);
      meter.note(count, clock_now());
    }
    co_return meter;
  }

  asio::io_context& io_;
  asio::signal_set go_on_;
  Place place_;
  Duration load_time_;
  bootstrap::JobConfig job_;
  std::vector<config::NodeAddress> addresses_;
  Beacons beacons_;
  bootstrap::Acceptor call_taker_{[this](auto call) { return take_call(std::move(call)); }};
  NodeMeasurement result_;
  std::uint64_t identity_ = os::machine_identity();
  std::map<Direction, Socket> outgoing_;
  std::map<Direction, Socket> incoming_;
  std::map<Direction, Socket> spare_outgoing_;  // For a retest, on sides that are not shared.
  std::map<Direction, Socket> spare_incoming_;
  std::set<Direction> shared_;        // Links that compete with others of their phase.
  std::vector<double> steady_rates_;  // Of the other links, at their first try.
  std::vector<char> noise_ = noise();
  std::vector<char> space_ = std::vector<char>(kChunkBytes);
};

}  // namespace

void run_probe(Place place, Duration load_time) {
  asio::io_context io(1);
  Probe probe(io, place, load_time);
  asio::co_spawn(io, probe.run(), [&io](const std::exception_ptr& failure) {
    if (failure) std::rethrow_exception(failure);
    io.stop();
  });
  io.run();
}

}  // namespace gridcast::check

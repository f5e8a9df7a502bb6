#include "launch/cluster/roster.hpp"

#include <algorithm>
#include <asio/post.hpp>

#include "launch/cluster/hosts.hpp"
#include "os/blocked_signals.hpp"

namespace gridcast::launch {
namespace {

using asio::ip::tcp;

constexpr Duration kTick = std::chrono::milliseconds(50);
constexpr std::uint64_t kBeatTicks = 8;
constexpr std::uint64_t kCallTicks = 5;
// Short, so that all hosts are heard again at about the same time once a cut has healed.
constexpr int kSilentChannelTicks = 40;
constexpr std::ptrdiff_t kMostUnprovenCallers = 64;

}  // namespace

Roster::Roster(std::vector<std::string> names, HostNumber self, const config::HostPort& own,
               const config::Key& key, const HostStanding& first, std::string variables)
    : names_(std::move(names)),
      self_(self),
      port_(own.port),
      key_(key),
      hosts_(names_.size()),
      variables_(std::move(variables)) {
  acceptor_ = listen_for_launchers(io_, own);
  stand(first);
  asio::post(io_, [this] { tick(); });
  const os::BlockedSignals blocked;  // The threads inherit this.
  resolver_.emplace(2);
  thread_ = std::thread([this] { io_.run(); });
}

Roster::~Roster() {
  io_.stop();
  thread_.join();
  resolver_.reset();
  for (const Peer& peer : peers_) peer.channel->close();
}

void Roster::stand(const HostStanding& standing) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(hosts_[self_].standing, standing) == standing) return;
  ++hosts_[self_].beat;
  has_news_ = true;
}

std::vector<HeardHost> Roster::heard() const {
  const std::scoped_lock lock(mutex_);
  std::vector<HeardHost> heard;
  heard.reserve(hosts_.size());
  for (const Host& host : hosts_)
    heard.push_back({host.standing, kTick * static_cast<std::int64_t>(host.silent_ticks)});
  return heard;
}

HeardVariables Roster::variables() const {
  const std::scoped_lock lock(mutex_);
  return variables_;
}

std::set<HostNumber> Roster::refused_by() const {
  const std::scoped_lock lock(mutex_);
  return refused_by_;
}

std::optional<DiskReport> Roster::heard_end() const {
  const std::scoped_lock lock(mutex_);
  return heard_end_;
}

void Roster::note_answer(HostNumber host, const LauncherChannel& call) {
  const std::scoped_lock lock(mutex_);
  if (call.proven()) refused_by_.erase(host);
  if (!call.open() && call.greeted() && !call.proven()) refused_by_.insert(host);
}

void Roster::tick() {
  peers_.remove_if([this](const Peer& peer) {
    if (peer.channel->tick() > kSilentChannelTicks) peer.channel->close();
    if (peer.called) note_answer(*peer.called, *peer.channel);
    if (!peer.channel->open() && peer.called) in_touch_.erase(*peer.called);
    return !peer.channel->open();
  });
  if (!is_accepting_) accept();
  for (std::size_t step = 1; step < names_.size() && ticks_ % kCallTicks == 0; step *= 2)
    call((self_ + step) % names_.size());

  std::unique_lock lock(mutex_);
  for (Host& host : hosts_) ++host.silent_ticks;
  hosts_[self_].silent_ticks = 0;
  const bool beats = ++ticks_ % kBeatTicks == 0;
  if (beats) ++hosts_[self_].beat;
  const bool spreads = std::exchange(has_news_, false) || beats;
  lock.unlock();
  for (Peer& peer : peers_) {
    peer.is_due = peer.is_due || spreads;
    peer.channel->wake();
  }
  timer_.expires_after(kTick);
  timer_.async_wait([this](asio::error_code) { tick(); });
}

void Roster::accept() {
  is_accepting_ = true;
  acceptor_.async_accept([this](asio::error_code error, tcp::socket socket) {
    is_accepting_ = false;
    if (error) return;  // The next tick tries again.
    const auto is_unproven = [](const Peer& it) {
      return !it.called && it.channel->open() && !it.channel->proven();
    };
    if (std::ranges::count_if(peers_, is_unproven) >= kMostUnprovenCallers)
      std::ranges::find_if(peers_, is_unproven)->channel->close();
    open(std::move(socket), std::nullopt, "");
    accept();
  });
}

void Roster::call(HostNumber host) {
  if (!resolver_ || !in_touch_.insert(host).second) return;
  asio::post(*resolver_, [this, host] {
    asio::post(io_, [this, host, address = look_up_address(names_[host])] {
      if (address) return open(tcp::socket(io_), host, *address);
      in_touch_.erase(host);
    });
  });
}

// A channel is closed before its peer is dropped, and uses neither function once closed.
void Roster::open(tcp::socket socket, std::optional<HostNumber> called,
                  const std::string& address) {
  const std::vector<HostStanding> none(names_.size());
  Peer& peer = peers_.emplace_back(
      Peer{std::make_shared<LauncherChannel>(std::move(socket), key_), called, none, none});
  const auto receiver = [this, &peer](std::span<const std::byte> bytes) { take(peer, bytes); };
  const auto source = [this, &peer] { return message_for(peer); };
  if (!called) return peer.channel->accept(receiver, source);
  peer.channel->call({asio::ip::make_address(address), port_}, receiver, source);
}

std::optional<base::Bytes> Roster::message_for(Peer& peer) {
  if (!std::exchange(peer.is_due, false)) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  Message message;
  if (!std::exchange(peer.has_had_variables, true)) message.variables = variables_.own();
  std::vector<Row>& rows = message.rows;
  for (HostNumber at = 0; at < hosts_.size(); ++at) {
    const Host& host = hosts_[at];
    rows.push_back({host.beat, host.silent_ticks, std::nullopt});
    if (peer.told[at] != host.standing) rows.back().standing = peer.told[at] = host.standing;
  }
  return base::encode(message);
}

void Roster::take(Peer& peer, std::span<const std::byte> message) {
  const auto news = base::decode<Message>(message);
  const std::scoped_lock lock(mutex_);
  if (news && news->end) heard_end_ = news->end;
  if (!news || news->rows.size() != names_.size()) return;
  if (news->variables) variables_.hear(*news->variables);
  for (HostNumber at = 0; at < hosts_.size(); ++at) {
    const Row& row = news->rows[at];
    Host& host = hosts_[at];
    if (row.standing) peer.heard[at] = *row.standing;
    const bool differs = peer.heard[at] != host.standing;
    if (at == self_) {
      // A host that was started again must outrank what its former self said.
      if (row.beat < host.beat || !differs) continue;
      host.beat = row.beat + 1;
      has_news_ = true;
    } else if (row.beat > host.beat) {
      host = {row.beat, row.silent_ticks, peer.heard[at]};
      has_news_ = has_news_ || differs;
    } else if (host.beat == 0) {
      host.silent_ticks = std::max(host.silent_ticks, row.silent_ticks);
    }
  }
}

}  // namespace gridcast::launch

#include "launch/bulletin.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/post.hpp>
#include <random>

namespace gridcast::launch {
namespace {

using asio::ip::tcp;

constexpr std::size_t kBeatTicks = 10;
constexpr std::size_t kCallTicks = 4;
constexpr int kSilentChannelTicks = 100;
constexpr std::size_t kLostTicks = 300;

tcp::endpoint endpoint(const runtime::HostPort& address) {
  return {asio::ip::make_address(address.host), address.port};
}

std::uint64_t random_life() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

bool same_but_for_beat(Standing one, const Standing& other) {
  one.beat = other.beat;
  return one == other;
}

}  // namespace

Bulletin::Bulletin(asio::io_context& io, const Layout& layout, const runtime::Key& key,
                   Listener listener)
    : io_(io),
      layout_(layout),
      key_(key),
      listener_(std::move(listener)),
      acceptor_(io),
      life_(random_life()),
      standings_(layout.machines.size()),
      heard_at_(layout.machines.size()) {
  if (layout.machines.size() > 1) listen();
}

void Bulletin::listen() {
  const runtime::HostPort& address = layout_.machines[layout_.self].address;
  try {
    acceptor_ =
        tcp::acceptor(io_, layout_.listen_everywhere ? tcp::endpoint(tcp::v4(), address.port)
                                                     : endpoint(address));
  } catch (const std::system_error& error) {
    throw std::invalid_argument(
        fmt::format("cannot listen on {}: {}; check --machine, or choose another --port",
                    address.text(), error.code().message()));
  }
  accept();
}

void Bulletin::accept() {
  accepting_ = true;
  acceptor_.async_accept([this](asio::error_code error, tcp::socket socket) {
    accepting_ = false;
    // After an error, such as a lack of descriptors, the next tick tries again.
    if (error || !acceptor_.is_open()) return;
    make_room_for_caller();
    connect(std::move(socket), std::nullopt);
    accept();
  });
}

// Strangers must not use up the descriptors that a restart needs. The oldest gives way, so a silent
// crowd cannot keep out a launcher, which proves itself within one round trip.
void Bulletin::make_room_for_caller() {
  peers_.remove_if([](const std::shared_ptr<Peer>& peer) { return !peer->channel->open(); });
  const auto unproven = [](const std::shared_ptr<Peer>& peer) {
    return !peer->called && !peer->channel->proven();
  };
  if (std::ranges::count_if(peers_, unproven) < kMostUnprovenCallers) return;
  (*std::ranges::find_if(peers_, unproven))->channel->close();
}

void Bulletin::connect(tcp::socket socket, std::optional<std::size_t> machine) {
  const auto peer =
      std::make_shared<Peer>(Peer{std::make_shared<Channel>(std::move(socket), key_), machine});
  peers_.push_back(peer);
  const auto receiver = [this](std::span<const std::byte> bytes) {
    if (auto message = fabric::decode<Message>(bytes)) {
      std::visit([this](auto& held) { take(std::move(held)); }, *message);
    }
  };
  // A channel is closed before its peer is dropped, and asks no source once closed.
  const auto source = [this, held = peer.get()] { return next_for(*held); };
  if (machine) {
    peer->channel->call(endpoint(layout_.machines[*machine].address), receiver, source);
  } else {
    peer->channel->accept(receiver, source);
  }
}

void Bulletin::call_missing() {
  const std::size_t count = layout_.machines.size();
  for (std::size_t distance = 1; distance < count; distance *= 2) {
    const std::size_t machine = (layout_.self + distance) % count;
    if (std::ranges::none_of(peers_, [&](const auto& peer) { return peer->called == machine; })) {
      connect(tcp::socket(io_), machine);
    }
  }
}

std::optional<fabric::Bytes> Bulletin::next_for(Peer& peer) {
  if (peer.entries_sent < log_.size()) return fabric::encode(Message(log_[peer.entries_sent++]));
  if (!std::exchange(peer.standings_due, false)) return std::nullopt;
  return fabric::encode(Message(standings_));
}

void Bulletin::publish(std::string line) {
  take(Entry{layout_.self, life_, next_number_[life_], std::move(line)});
}

void Bulletin::take(Entry entry) {
  if (entry.machine >= standings_.size() || entry.number != next_number_[entry.life]) return;
  ++next_number_[entry.life];
  log_.push_back(std::move(entry));
  for (const auto& peer : peers_) peer->channel->wake();
  if (delivered_ + 1 == log_.size()) asio::post(io_, [this] { deliver(); });
}

void Bulletin::deliver() {
  for (; delivered_ < log_.size(); ++delivered_) {
    listener_(log_[delivered_].machine, log_[delivered_].line);
  }
  if (standings_.size() > 1) return;
  log_.clear();
  delivered_ = 0;
}

void Bulletin::stand(Standing standing) {
  Standing& mine = standings_[layout_.self];
  if (mine.beat > 0 && same_but_for_beat(standing, mine)) return;
  standing.beat = mine.beat + 1;
  mine = standing;
  news_ = true;
}

void Bulletin::take(const std::vector<Standing>& theirs) {
  if (theirs.size() != standings_.size()) return;
  for (std::size_t machine = 0; machine < theirs.size(); ++machine) {
    Standing& known = standings_[machine];
    if (machine == layout_.self) {
      // A launcher that came back must outrank what its former self said.
      if (theirs[machine].beat >= known.beat && theirs[machine] != known) {
        known.beat = theirs[machine].beat + 1;
        news_ = true;
      }
    } else if (theirs[machine].beat > known.beat) {
      news_ = news_ || !same_but_for_beat(known, theirs[machine]);
      known = theirs[machine];
      heard_at_[machine] = ticks_;
    }
  }
}

bool Bulletin::lost(std::size_t machine) const {
  return machine != layout_.self && ticks_ - heard_at_[machine] > kLostTicks;
}

void Bulletin::spread_standings() {
  news_ = false;
  for (const auto& peer : peers_) {
    peer->standings_due = true;
    peer->channel->wake();
  }
}

void Bulletin::tick() {
  peers_.remove_if([](const std::shared_ptr<Peer>& peer) {
    if (peer->channel->tick() > kSilentChannelTicks) peer->channel->close();
    return !peer->channel->open();
  });
  if (finishing_) return;
  if (acceptor_.is_open() && !accepting_) accept();
  if (ticks_ % kCallTicks == 0) call_missing();
  if (++ticks_ % kBeatTicks == 0) {
    ++standings_[layout_.self].beat;
    news_ = true;
  }
  if (news_) spread_standings();
}

void Bulletin::finish() {
  finishing_ = true;
  acceptor_.close();
  spread_standings();
  for (const auto& peer : peers_) {
    peer->channel->proven() ? peer->channel->finish() : peer->channel->close();
  }
  tick();
}

}  // namespace gridcast::launch

#include "launch/gossip_log.hpp"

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

tcp::endpoint endpoint(const config::HostPort& address) {
  return {asio::ip::make_address(address.host), address.port};
}

std::uint64_t random_life() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>()(random);
}

bool same_but_for_beat(LauncherStatus one, const LauncherStatus& other) {
  one.beat = other.beat;
  return one == other;
}

}  // namespace

GossipLog::GossipLog(asio::io_context& io, const JobLayout& layout, const config::Key& key,
                     Listener listener)
    : io_(io),
      layout_(layout),
      key_(key),
      listener_(std::move(listener)),
      acceptor_(io),
      life_(random_life()),
      launcher_statuses_(layout.machines.size()),
      heard_at_(layout.machines.size()) {
  if (layout.machines.size() > 1) listen();
}

void GossipLog::listen() {
  const config::HostPort& address = layout_.machines[layout_.self].address;
  try {
    acceptor_ =
        tcp::acceptor(io_, layout_.listen_everywhere ? tcp::endpoint(tcp::v4(), address.port)
                                                     : endpoint(address));
  } catch (const std::system_error& error) {
    throw config::PortTaken(
        fmt::format("cannot listen on {}: {}; check --machine, end an earlier job with `gridcast "
                    "stop`, or choose another --port",
                    address.text(), error.code().message()));
  }
  accept();
}

void GossipLog::accept() {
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

void GossipLog::drop_closed_peers() {
  peers_.remove_if([this](const std::shared_ptr<Peer>& peer) {
    const LauncherChannel& channel = *peer->channel;
    if (channel.open()) return false;
    if (!peer->called) return true;
    const auto machine = static_cast<std::uint32_t>(*peer->called);
    refused_by_.erase(machine);
    if (channel.greeted() && !channel.proven()) refused_by_.insert(machine);
    return true;
  });
}

// Strangers must not use up the descriptors that a restart needs. The oldest gives way, so a silent
// crowd cannot keep out a launcher, which proves itself within one round trip.
void GossipLog::make_room_for_caller() {
  drop_closed_peers();
  const auto unproven = [](const std::shared_ptr<Peer>& peer) {
    return !peer->called && !peer->channel->proven();
  };
  if (std::ranges::count_if(peers_, unproven) < kMostUnprovenCallers) return;
  (*std::ranges::find_if(peers_, unproven))->channel->close();
}

void GossipLog::connect(tcp::socket socket, std::optional<std::size_t> machine) {
  const auto peer = std::make_shared<Peer>(
      Peer{std::make_shared<LauncherChannel>(std::move(socket), key_), machine});
  peers_.push_back(peer);
  // A channel is closed before its peer is dropped, and uses neither of these once closed.
  const auto receiver = [this, from = peer.get()](std::span<const std::byte> bytes) {
    if (auto message = base::decode<Message>(bytes)) {
      std::visit([&](auto& held) { take(*from, std::move(held)); }, *message);
    }
  };
  const auto source = [this, held = peer.get()] { return next_for(*held); };
  if (machine) {
    peer->channel->call(endpoint(layout_.machines[*machine].address), receiver, source);
  } else {
    peer->channel->accept(receiver, source);
  }
}

void GossipLog::call_missing() {
  const std::size_t count = layout_.machines.size();
  for (std::size_t distance = 1; distance < count; distance *= 2) {
    const std::size_t machine = (layout_.self + distance) % count;
    if (std::ranges::none_of(peers_, [&](const auto& peer) { return peer->called == machine; })) {
      connect(tcp::socket(io_), machine);
    }
  }
}

std::optional<base::Bytes> GossipLog::next_for(Peer& peer) {
  const bool whole = peer.launcher_statuses_due &&
                     !std::ranges::equal(peer.told, launcher_statuses_, same_but_for_beat);
  if (whole || finishing_) peer.catch_up_to = log_.size();
  if (std::optional<base::Bytes> entry = next_entry_for(peer)) return entry;
  if (std::exchange(peer.holdings_due, false)) return base::encode(Message(next_number_));
  if (!std::exchange(peer.launcher_statuses_due, false)) return std::nullopt;
  if (whole) return base::encode(Message(peer.told = launcher_statuses_));
  Beats beats;
  for (const LauncherStatus& launcher_status : launcher_statuses_)
    beats.push_back(launcher_status.beat);
  return base::encode(Message(std::move(beats)));
}

std::optional<base::Bytes> GossipLog::next_entry_for(Peer& peer) {
  while (peer.caught_up < peer.catch_up_to || !peer.down_tree.empty()) {
    const bool catching_up = peer.caught_up < peer.catch_up_to;
    const Entry& entry = log_[catching_up ? peer.caught_up++ : peer.down_tree.front()];
    if (!catching_up) peer.down_tree.pop_front();
    std::uint64_t& held = peer.holds[entry.life];
    if (entry.number < held) continue;
    // After a gap it may drop the entry, so it is not known to hold it.
    if (entry.number == held) ++held;
    return base::encode(Message(entry));
  }
  return std::nullopt;
}

// Counted from the publisher, launcher d passes an entry to d + s, for each power of two s above d.
bool GossipLog::is_below(const Peer& peer, std::size_t publisher) const {
  if (!peer.called) return false;
  const std::size_t count = layout_.machines.size();
  const std::size_t own = (layout_.self + count - publisher) % count;
  const std::size_t step = (*peer.called + count - layout_.self) % count;
  return step > own && own + step < count;
}

void GossipLog::publish(std::string line) {
  append({layout_.self, life_, next_number_[life_], std::move(line)});
}

void GossipLog::take(Peer& from, Entry entry) {
  if (entry.machine >= launcher_statuses_.size()) return;
  from.holds[entry.life] = std::max(from.holds[entry.life], entry.number + 1);
  if (entry.number < next_number_[entry.life]) ++repeats_;
  if (entry.number == next_number_[entry.life]) append(std::move(entry));
}

void GossipLog::take(Peer& from, const Holdings& theirs) {
  for (const auto& [life, count] : theirs) from.holds[life] = std::max(from.holds[life], count);
  from.catch_up_to = log_.size();
}

void GossipLog::append(Entry entry) {
  ++next_number_[entry.life];
  log_.push_back(std::move(entry));
  for (const auto& peer : peers_) {
    if (is_below(*peer, log_.back().machine)) peer->down_tree.push_back(log_.size() - 1);
    peer->channel->wake();
  }
  if (delivered_ + 1 == log_.size()) asio::post(io_, [this] { deliver(); });
}

void GossipLog::deliver() {
  for (; delivered_ < log_.size(); ++delivered_) {
    listener_(log_[delivered_].machine, log_[delivered_].line);
  }
  if (launcher_statuses_.size() > 1) return;
  log_.clear();
  delivered_ = 0;
}

void GossipLog::stand(LauncherStatus launcher_status) {
  LauncherStatus& mine = launcher_statuses_[layout_.self];
  if (mine.beat > 0 && same_but_for_beat(launcher_status, mine)) return;
  launcher_status.beat = mine.beat + 1;
  mine = launcher_status;
  news_ = true;
}

void GossipLog::take(Peer& from, std::vector<LauncherStatus> theirs) {
  from.heard = std::move(theirs);
  merge(from.heard);
}

void GossipLog::take(Peer& from, const Beats& beats) {
  if (beats.size() != from.heard.size()) return;
  for (std::size_t at = 0; at < beats.size(); ++at) from.heard[at].beat = beats[at];
  merge(from.heard);
}

void GossipLog::merge(const std::vector<LauncherStatus>& theirs) {
  if (theirs.size() != launcher_statuses_.size()) return;
  for (std::size_t machine = 0; machine < theirs.size(); ++machine) {
    LauncherStatus& known = launcher_statuses_[machine];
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

bool GossipLog::lost(std::size_t machine) const {
  return machine != layout_.self &&
         (launcher_statuses_[machine].left || ticks_ - heard_at_[machine] > kLostTicks);
}

void GossipLog::spread_launcher_statuses() {
  news_ = false;
  for (const auto& peer : peers_) {
    peer->launcher_statuses_due = true;
    peer->channel->wake();
  }
}

void GossipLog::tick() {
  for (const auto& peer : peers_) {
    if (peer->channel->tick() > kSilentChannelTicks) peer->channel->close();
  }
  drop_closed_peers();
  if (finishing_) return;
  if (acceptor_.is_open() && !accepting_) accept();
  if (ticks_ % kCallTicks == 0) call_missing();
  if (++ticks_ % kBeatTicks == 0) {
    ++launcher_statuses_[layout_.self].beat;
    news_ = true;
    if (!peers_.empty()) {
      (*std::next(peers_.begin(), ticks_ / kBeatTicks % peers_.size()))->holdings_due = true;
    }
  }
  if (news_) spread_launcher_statuses();
}

void GossipLog::finish() {
  finishing_ = true;
  acceptor_.close();
  spread_launcher_statuses();
  for (const auto& peer : peers_) {
    peer->channel->proven() ? peer->channel->finish() : peer->channel->close();
  }
  tick();
}

}  // namespace gridcast::launch

// How machines hear of each other. Each has a status, and all pass on all. The hosts of a job with
// standbys use it for their HostStanding, and a run's launchers build on it (gossip_log.hpp).
//
// Each calls those 1, 2, 4, ... places after it. So no machine is special, any may be lost or come
// back, and a thousand need only twenty connections each. Messages:
//
//   its variables   their digest; first
//   Rows            at each beat and after any change: every machine's beat, and its status unless
//                   the peer has had that
//   a DiskReport    only from a messenger (named/end_letter.hpp)
//
// Invariants:
//
// - Only a machine itself raises its beat, and the status with the higher beat is the later.
// - Silence is counted in ticks. So no clocks need agree, and one that was paused blames nobody.
#pragma once

#include <algorithm>
#include <list>
#include <set>

#include "launch/host/connection.hpp"
#include "launch/host/named_run.hpp"

namespace gridcast::launch {

constexpr Duration kTick = std::chrono::milliseconds(50);
constexpr std::size_t ticks_in(Duration time) { return time / kTick; }

struct Pace {
  std::int64_t beat_ticks = 0;
  int silent_ticks_to_close = 0;  // After which a connection is closed.
  // Whether a newcomer is told for how long each machine has been silent.
  bool passes_on_silence = false;
};

struct NoMore {
  static auto fields() { return std::tie(); }
};

// A subclass may add messages, and what it keeps for each peer.
template <class Status, class MoreMessages = NoMore, class MoreOfPeer = NoMore>
class Gossip {
 public:
  static constexpr std::ptrdiff_t kMostUnprovenCallers = 64;

  Gossip(PeerNetwork& network, std::size_t machines, std::size_t self, Pace pace,
         std::string variables)
      : network_(network),
        self_(self),
        pace_(pace),
        statuses_(machines),
        versions_(machines),
        heard_at_(machines),
        variables_(std::move(variables)) {
    for (std::size_t step = 1; step < machines; step *= 2)
      to_call_.push_back((self + step) % machines);
  }
  virtual ~Gossip() {
    for (Peer& peer : peers_) peer.connection->close();
  }

  // Strangers must not use up the descriptors that a restart needs. The oldest gives way, so a
  // silent crowd cannot keep out a launcher, which proves itself within one round trip.
  ConnectionEnd answer(const std::shared_ptr<PeerConnection>& connection) {
    drop_closed_peers();
    const auto is_unproven = [](const Peer& it) { return !it.called && !it.connection->proven(); };
    if (std::ranges::count_if(peers_, is_unproven) >= kMostUnprovenCallers)
      std::ranges::find_if(peers_, is_unproven)->connection->close();
    Peer& peer = add_peer(std::nullopt);
    peer.connection = connection;
    return end_of(peer);
  }

  void stand(const Status& status) {
    Status& mine = statuses_[self_];
    const std::uint64_t beat = mine.beat;
    if (beat > 0 && same_but_for_beat(mine, status)) return;
    replace(self_, status);
    mine.beat = beat + 1;
  }

  void tick(Time now) {
    now_ = now;
    for (Peer& peer : peers_) {
      if (peer.connection->tick() > pace_.silent_ticks_to_close) peer.connection->close();
    }
    drop_closed_peers();
    if (!goes_on()) return;
    if (ticks_ % kCallTicks == 0) call_missing();
    if (++ticks_ % pace_.beat_ticks == 0) {
      ++statuses_[self_].beat;
      has_news_ = true;
    }
    if (has_news_) spread();
  }

  const std::vector<Status>& statuses() const { return statuses_; }
  std::size_t silent_ticks(std::size_t machine) const {
    return machine == self_ ? 0 : ticks_ - heard_at_[machine];
  }
  const HeardVariables& variables() const { return variables_; }
  // The machines that hung up on this one's signature, when they last answered.
  const std::set<std::uint32_t>& refused_by() const { return refused_by_; }
  static base::Bytes news_of_end(const DiskReport& disk) { return base::encode(Message(disk)); }
  const std::optional<DiskReport>& heard_end() const { return heard_end_; }

 protected:
  struct Row {
    std::uint64_t beat = 0;
    std::uint64_t silent_ticks = 0;
    std::vector<Status> changed = {};  // One or none.
    auto fields() { return std::tie(beat, silent_ticks, changed); }
  };
  using Rows = std::vector<Row>;
  using Message = std::variant<DiskReport, std::string, Rows, MoreMessages>;

  struct Peer : MoreOfPeer {
    std::shared_ptr<PeerConnection> connection;
    std::optional<std::size_t> called;
    std::vector<std::uint64_t> told;  // The versions that it has had,
    std::vector<Status> heard;        // and the last statuses from it.
    bool rows_are_due = true;
    bool has_had_variables = false;
  };

  virtual std::optional<Message> next_for(Peer& peer) {
    if (!std::exchange(peer.rows_are_due, false)) return std::nullopt;
    Rows rows(statuses_.size());
    for (std::size_t at = 0; at < rows.size(); ++at) {
      rows[at] = {statuses_[at].beat, pace_.passes_on_silence ? silent_ticks(at) : 0};
      if (std::exchange(peer.told[at], versions_[at]) != versions_[at])
        rows[at].changed.push_back(statuses_[at]);
    }
    return rows;
  }
  virtual void take(Peer& /*from*/, MoreMessages& /*message*/) {}
  virtual bool believes(Peer& /*from*/) { return true; }  // Just after rows have come from it.
  virtual void note_hang_up(std::size_t /*called*/, const PeerConnection& /*connection*/) {}
  virtual bool goes_on() { return true; }  // In each tick, before it calls or beats.

  bool has_untold_change(const Peer& peer) const { return peer.told != versions_; }
  void forget_rows(Peer& peer) const {
    peer.told.assign(statuses_.size(), 0);
    peer.heard.assign(statuses_.size(), {});
    peer.rows_are_due = true;
  }
  void replace(std::size_t machine, const Status& status) {
    statuses_[machine] = status;
    ++versions_[machine];
    has_news_ = true;
  }
  void spread() {
    has_news_ = false;
    for (Peer& peer : peers_) {
      peer.rows_are_due = true;
      peer.connection->wake();
    }
  }

  void drop_closed_peers() {
    peers_.remove_if([this](const Peer& peer) {
      const PeerConnection& connection = *peer.connection;
      if (!peer.called) return !connection.open();
      // One that has given up meanwhile is still absent for the same reason.
      if (connection.proven()) refused_by_.erase(*peer.called);
      if (connection.open()) return false;
      if (connection.greeted() && !connection.proven()) refused_by_.insert(*peer.called);
      note_hang_up(*peer.called, connection);
      return true;
    });
  }

  PeerNetwork& network_;
  const std::size_t self_;
  const Pace pace_;
  std::vector<std::size_t> to_call_;
  std::list<Peer> peers_;
  std::vector<Status> statuses_;
  std::vector<std::uint64_t> versions_;  // Each rises when more than a beat changes.
  std::vector<std::int64_t> heard_at_;   // The tick at which each machine's beat last rose.
  std::int64_t ticks_ = 0;
  Time now_;

 private:
  static constexpr std::int64_t kCallTicks = 4;

  static bool same_but_for_beat(Status& one, const Status& other) {
    const std::uint64_t beat = std::exchange(one.beat, other.beat);
    const bool is_same = one == other;
    one.beat = beat;
    return is_same;
  }

  Peer& add_peer(std::optional<std::size_t> called) {
    Peer& peer = peers_.emplace_back();
    peer.called = called;
    forget_rows(peer);
    return peer;
  }

  void call_missing() {
    for (const std::size_t machine : to_call_) {
      if (std::ranges::count(peers_, std::optional(machine), &Peer::called) > 0) continue;
      Peer& peer = add_peer(machine);
      peer.connection = network_.call(machine, end_of(peer));
    }
  }

  ConnectionEnd end_of(Peer& peer) {
    const auto receive = [this, &peer](std::span<const std::byte> bytes, Time now) {
      now_ = now;
      std::optional<Message> message = base::decode<Message>(bytes);
      if (!message) return;
      if (auto* end = std::get_if<DiskReport>(&*message)) heard_end_ = *end;
      if (auto* digest = std::get_if<std::string>(&*message)) variables_.hear(*digest);
      if (auto* rows = std::get_if<Rows>(&*message)) merge(peer, *rows);
      if (auto* more = std::get_if<MoreMessages>(&*message)) take(peer, *more);
    };
    const auto next = [this, &peer](Time now) {
      now_ = now;
      const std::optional<Message> message =
          std::exchange(peer.has_had_variables, true) ? next_for(peer) : Message(variables_.own());
      return message ? std::optional(base::encode(*message)) : std::nullopt;
    };
    return {receive, next};
  }

  void merge(Peer& from, Rows& rows) {
    if (rows.size() != statuses_.size()) return;
    for (std::size_t at = 0; at < rows.size(); ++at) {
      if (!rows[at].changed.empty()) from.heard[at] = std::move(rows[at].changed.front());
      from.heard[at].beat = rows[at].beat;
    }
    if (!believes(from)) return;
    for (std::size_t at = 0; at < rows.size(); ++at) {
      Status& known = statuses_[at];
      const Status& theirs = from.heard[at];
      const std::int64_t heard_at = ticks_ - static_cast<std::int64_t>(rows[at].silent_ticks);
      if (at == self_) {
        // A machine that was started again must outrank what its former self said.
        if (theirs.beat < known.beat || theirs == known) continue;
        known.beat = theirs.beat + 1;
        has_news_ = true;
      } else if (theirs.beat > known.beat) {
        if (!same_but_for_beat(known, theirs)) replace(at, theirs);
        known.beat = theirs.beat;
        heard_at_[at] = heard_at;
      } else if (known.beat == 0) {
        heard_at_[at] = std::min(heard_at_[at], heard_at);
      }
    }
  }

  HeardVariables variables_;
  std::set<std::uint32_t> refused_by_;
  std::optional<DiskReport> heard_end_;
  bool has_news_ = false;
};

}  // namespace gridcast::launch

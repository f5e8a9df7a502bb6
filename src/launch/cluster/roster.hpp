// How the hosts of a job with standby machines hear of each other, whether or not they have a place
// or a run. Each calls those 1, 2, 4, ... after it, and looks the name up for every call.
//
// One message, on a signed connection (channel.hpp), at each beat and after any change: for every
// host its beat, for how long that has not risen, and its HostStanding unless the peer has had
// that. The first has the digest of the sender's variables too.
//
// Invariants:
//
// - Only a host itself raises its beat, and the standing with the higher beat is the later.
// - Silence is counted in ticks, so a host that was paused blames nobody for it.
#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "config/addresses.hpp"
#include "launch/cluster/channel.hpp"
#include "launch/cluster/places.hpp"

namespace gridcast::launch {

// It has a thread of its own, since it outlasts each launcher.
class Roster {
 public:
  // All hosts listen on the port of `own`. Throws config::PortTaken.
  Roster(std::vector<std::string> names, HostNumber self, const config::HostPort& own,
         const config::Key& key, const HostStanding& first, std::string variables);
  ~Roster();

  void stand(const HostStanding& standing);
  std::vector<HeardHost> heard() const;
  HeardVariables variables() const;
  // The hosts that hung up on this one's signature, when they last answered.
  std::set<HostNumber> refused_by() const;
  // These two are for end_letter.hpp.
  static base::Bytes news_of_end(const DiskReport& disk) {
    return base::encode(Message{.end = disk});
  }
  std::optional<DiskReport> heard_end() const;

 private:
  struct Row {
    std::uint64_t beat = 0;
    std::uint64_t silent_ticks = 0;
    std::optional<HostStanding> standing;
    auto fields() { return std::tie(beat, silent_ticks, standing); }
  };
  struct Message {
    std::vector<Row> rows;
    std::optional<std::string> variables;
    std::optional<DiskReport> end;  // Only from a messenger, which sends nothing else.
    auto fields() { return std::tie(rows, variables, end); }
  };
  struct Host {
    std::uint64_t beat = 0;
    std::uint64_t silent_ticks = 0;
    HostStanding standing;
  };
  struct Peer {
    std::shared_ptr<LauncherChannel> channel;
    std::optional<HostNumber> called;
    std::vector<HostStanding> told;
    std::vector<HostStanding> heard;
    bool is_due = true;
    bool has_had_variables = false;
  };

  void tick();
  void note_answer(HostNumber host, const LauncherChannel& call);
  void accept();
  void call(HostNumber host);
  void open(asio::ip::tcp::socket socket, std::optional<HostNumber> called,
            const std::string& address);
  std::optional<base::Bytes> message_for(Peer& peer);
  void take(Peer& peer, std::span<const std::byte> message);

  const std::vector<std::string> names_;
  const HostNumber self_;
  const std::uint16_t port_;
  const config::Key key_;

  mutable std::mutex mutex_;  // For the next five.
  std::optional<DiskReport> heard_end_;
  std::set<HostNumber> refused_by_;
  std::vector<Host> hosts_;
  HeardVariables variables_;
  bool has_news_ = false;

  asio::io_context io_;
  asio::steady_timer timer_{io_};
  asio::ip::tcp::acceptor acceptor_{io_};
  std::list<Peer> peers_;
  std::set<HostNumber> in_touch_;  // Those that are being looked up or called.
  std::uint64_t ticks_ = 0;
  bool is_accepting_ = false;
  std::optional<asio::thread_pool> resolver_;  // A name server may take seconds.
  std::thread thread_;
};

}  // namespace gridcast::launch

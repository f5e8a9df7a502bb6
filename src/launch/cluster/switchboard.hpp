// The real network under a gossip: it listens, and calls, with signed connections (channel.hpp).
#pragma once

#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>

#include "launch/cluster/channel.hpp"

namespace gridcast::launch {

class Switchboard : public PeerNetwork {
 public:
  using Answer = std::function<ConnectionEnd(std::shared_ptr<PeerConnection>)>;

  // If it `looks_up` the hosts, it does so for every call. Otherwise they must be numeric.
  Switchboard(asio::io_context& io, const config::Key& key,
              std::function<config::HostPort(std::size_t machine)> address_of, bool looks_up);

  // Throws config::PortTaken, or os::Unavailable.
  void listen(const config::HostPort& address, Answer answer);
  std::shared_ptr<PeerConnection> call(std::size_t machine, ConnectionEnd end) override;
  void stop_listening() override { acceptor_.close(); }

 private:
  void accept();

  asio::io_context& io_;
  const config::Key key_;
  const std::function<config::HostPort(std::size_t)> address_of_;
  Answer answer_;
  asio::ip::tcp::acceptor acceptor_{io_};
  asio::steady_timer pause_{io_};
  std::optional<asio::thread_pool> resolver_;  // A name server may take seconds.
};

}  // namespace gridcast::launch

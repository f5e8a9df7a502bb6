// The gossip among the hosts of a job with standby machines, whether or not they have a place. It
// has a thread of its own, so that a host is not replaced while it is busy with a launcher's start.
#pragma once

#include <mutex>
#include <thread>

#include "launch/cluster/switchboard.hpp"
#include "launch/host/host_facts.hpp"

namespace gridcast::launch {

class Roster {
 public:
  // All hosts listen on the port of `own`. Throws as Switchboard::listen() does.
  Roster(const Pool& pool, const config::HostPort& own, std::string variables);
  ~Roster();

  void stand(const HostStanding& standing);
  void read(RosterNews& news) const;

 private:
  void tick();

  asio::io_context io_;
  asio::steady_timer timer_{io_};
  Switchboard network_;
  HostGossip gossip_;
  mutable std::mutex mutex_;  // For the news.
  RosterNews news_;
  std::thread thread_;
};

}  // namespace gridcast::launch

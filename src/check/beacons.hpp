// Finds out where each cable really leads.
//
// A call over a crossed cable just gets no answer, since the node at its far end has another
// address. So each node also broadcasts its name and side, in a signed UDP datagram, from every
// interface that the wiring gives to a side. A broadcast reaches whoever is plugged in. This needs
// IPv4, and no reverse-path filter that drops packets from unexpected subnets.
#pragma once

#include "bootstrap/job_config.hpp"
#include "check/measurements.hpp"

namespace gridcast::check {

class Beacons {
 public:
  // Listens from now on. Where it cannot, nothing is heard.
  Beacons(const bootstrap::JobConfig& job, std::span<const config::NodeAddress> addresses);

  void send() const;
  // The ends, on other machines, that have been heard on each side's interface.
  std::map<Direction, std::vector<End>> heard() const;

 private:
  const bootstrap::JobConfig& job_;
  std::uint16_t port_;                   // Node 0's, since all nodes need the same one.
  std::map<Direction, int> interfaces_;  // By the kernel's index.
  os::Descriptor socket_;
};

}  // namespace gridcast::check

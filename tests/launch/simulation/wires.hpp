// TCP between the simulated machines. A cut or a pause holds bytes back. A machine that is down
// says nothing, and resets its old connections once it is up. A close may lose what was still on
// its way.
#pragma once

#include "world.hpp"

namespace gridcast::launch::simulation {

class Wires {
 public:
  using Address = std::pair<std::size_t, std::uint16_t>;  // A machine and a port.
  using Answer = std::function<ConnectionEnd(std::shared_ptr<PeerConnection>)>;

  explicit Wires(World& world) : world_(world) {}

  void listen(Address own, Answer answer) { listeners_[own] = std::move(answer); }
  void stop_listening(Address own) { listeners_.erase(own); }
  std::shared_ptr<PeerConnection> call(std::size_t from, Address to, ConnectionEnd end);
  void release_what_waits();  // After a blow has ended.

 private:
  class Socket;

  World& world_;
  std::map<Address, Answer> listeners_;
  std::vector<std::shared_ptr<Socket>> held_back_;
};

// One gossip's use of them.
class GossipPort final : public PeerNetwork {
 public:
  GossipPort(Wires& wires, Wires::Address own,
             std::function<Wires::Address(std::size_t)> address_of)
      : wires_(wires), own_(std::move(own)), address_of_(std::move(address_of)) {}
  ~GossipPort() override { wires_.stop_listening(own_); }

  void listen(Wires::Answer answer) { wires_.listen(own_, std::move(answer)); }
  void stop_listening() override { wires_.stop_listening(own_); }
  std::shared_ptr<PeerConnection> call(std::size_t machine, ConnectionEnd end) override {
    return wires_.call(own_.first, address_of_(machine), std::move(end));
  }

 private:
  Wires& wires_;
  const Wires::Address own_;
  const std::function<Wires::Address(std::size_t)> address_of_;
};

}  // namespace gridcast::launch::simulation

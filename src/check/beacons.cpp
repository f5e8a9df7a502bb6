#include "check/beacons.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <cstring>

#include "base/codec.hpp"
#include "os/machine.hpp"

namespace gridcast::check {
namespace {

struct Beacon {
  End from;
  std::uint64_t identity = 0;  // A broadcast also comes back to the machine that sent it.
  auto fields() { return std::tie(from, identity); }
};

// A signature and then a Beacon, with the interface that it leaves or came in by.
struct Datagram {
  explicit Datagram(std::uint16_t port)
      : address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {INADDR_BROADCAST}} {}

  in_pktinfo& info() { return *reinterpret_cast<in_pktinfo*>(CMSG_DATA(CMSG_FIRSTHDR(&message))); }

  sockaddr_in address;
  config::Digest signature{};
  std::array<std::byte, 64> body{};
  std::array<iovec, 2> parts = {{{&signature, sizeof(signature)}, {&body, sizeof(body)}}};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in_pktinfo))> control{};
  msghdr message{&address, sizeof(address), parts.data(), parts.size(), &control, sizeof(control)};
};

config::Digest signature_of(const config::Key& key, std::span<const std::byte> body) {
  return key.derive("beacon", body);
}

}  // namespace

Beacons::Beacons(const bootstrap::JobConfig& job, std::span<const config::NodeAddress> addresses)
    : job_(job), port_(addresses.front().main.port) {
  for (const auto& [side, place] : addresses[index(job.settings.node())].sides) {
    if (!job.neighbours.contains(side)) continue;
    for (const os::Interface& interface : os::interfaces()) {
      if (htonl(interface.address) == ::inet_addr(place.host.c_str())) {
        interfaces_[side] = interface.index;
      }
    }
  }
  if (interfaces_.empty()) return;
  socket_ = os::Descriptor(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int on = 1;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof(on));
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_BROADCAST, &on, sizeof(on));
  ::setsockopt(socket_.get(), IPPROTO_IP, IP_PKTINFO, &on, sizeof(on));
  const sockaddr_in anywhere{.sin_family = AF_INET, .sin_port = htons(port_)};
  if (::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&anywhere), sizeof(anywhere)) != 0) {
    interfaces_.clear();
  }
}

void Beacons::send() const {
  for (const auto& [side, interface] : interfaces_) {
    const base::Bytes body =
        base::encode(Beacon{{job_.settings.node(), side}, os::machine_identity()});
    Datagram datagram(port_);
    datagram.signature = signature_of(job_.key, body);
    std::ranges::copy(body, datagram.body.begin());
    datagram.parts[1].iov_len = body.size();
    *CMSG_FIRSTHDR(&datagram.message) = {CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
    datagram.info().ipi_ifindex = interface;
    ::sendmsg(socket_.get(), &datagram.message, 0);
  }
}

std::map<Direction, std::vector<End>> Beacons::heard() const {
  constexpr int kMostDatagrams = 4096;
  std::map<Direction, std::vector<End>> heard;
  if (interfaces_.empty()) return heard;
  const std::uint64_t identity = os::machine_identity();
  for (int count = 0; count < kMostDatagrams; ++count) {
    Datagram datagram(port_);
    const ssize_t size = ::recvmsg(socket_.get(), &datagram.message, 0);
    if (size < 0) break;
    if (size < static_cast<ssize_t>(sizeof(config::Digest))) continue;
    const auto body = std::span(datagram.body).first(size - sizeof(config::Digest));
    if (datagram.signature != signature_of(job_.key, body)) continue;
    const std::optional<Beacon> beacon = base::decode<Beacon>(body);
    if (!beacon || beacon->identity == identity) continue;
    for (const auto& [side, interface] : interfaces_) {
      if (interface != datagram.info().ipi_ifindex) continue;
      if (std::ranges::count(heard[side], beacon->from) == 0) heard[side].push_back(beacon->from);
    }
  }
  return heard;
}

}  // namespace gridcast::check

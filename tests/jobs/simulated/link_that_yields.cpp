// Replays the rates at which a real job blamed a healthy link beside a slow port. The link gives
// all its rate up to the train round it, so the two share their limit.
#include <iostream>
#include <utility>

#include "membership/backlog_test.hpp"

namespace {

using namespace gridcast;
using namespace gridcast::membership;
using namespace std::chrono_literals;

struct Sockets final : fabric::Wire {
  void transmit(Direction /*link*/, fabric::Packet packet, Time /*needed_by*/) override {
    has_padding |= packet.kind == fabric::Kind::padding;
    bytes += wire_size(packet);
  }
  std::size_t unacknowledged_bytes() const override { return bytes; }

  std::size_t bytes = 0;
  bool has_padding = false;
};

// Bytes in an interval: over the link, out of the sender, and into the receiver.
struct Flow {
  std::size_t link, out, in;
};

}  // namespace

int main() {
  constexpr Duration kInterval = 100ms;
  constexpr Flow kUsual{770'000, 1'550'000, 1'680'000};
  constexpr Flow kWithTrain{0, 2'510'000, 2'160'000};
  const Map map({4, 4});
  const Timers timeouts;
  Sockets sockets;
  fabric::Router router(map.shape(), NodeId{}, {34.6e6}, false, Forwarding::port, sockets);
  Prober prober(map, NodeId{}, Direction::east, router);
  PortWatch port(router, timeouts);
  BacklogTest test(prober, port);
  Time now(10s);
  router.open(Epoch{1});
  router.set_time(now);
  const auto payload = fabric::Payload::copy(base::Bytes(100'000));
  for (int packet = 0; packet < 1000; ++packet) {
    router.send_data(
        {.kind = fabric::Kind::data, .route = Route(Direction::east), .payload = payload});
  }

  Pong pong{.session = prober.session().id()};
  bool is_blamed = false;
  for (int interval = 0; interval < 30 && !is_blamed; ++interval) {
    const bool is_train_out = std::exchange(sockets.has_padding, false);
    const Ping train = prober.ping(Ping::Way::behind_train, now);
    const Flow flow = is_train_out ? kWithTrain : kUsual;
    router.set_time(now += kInterval);
    sockets.bytes -= flow.out;
    pong.ping = is_train_out ? train : prober.ping(Ping::Way::around, now - 32ms);
    pong.at = now;
    pong.bytes_over_link += flow.link;
    pong.bytes_in += flow.in;
    const std::optional<Evidence> evidence = test.on_pong(pong, Share::full, now);
    is_blamed = evidence && evidence->is_conclusive;
  }
  std::cout << (is_blamed ? "the link was blamed\n" : "the link was excused\n");
}

// slow_verdicts SCENE: a simulated line of nine makes sums, and node 8 meets a fault after a
// second. Says who lost a place and why, and then after how many seconds the rest had a new map
// without that node, or "never".
//
//   death               It is switched off.
//   death_beside_pauses So it is, and its neighbour keeps pausing harmlessly.
//   no_messages         Its link loses every packet of over 100 bytes, and so passes hellos.
//   no_data             Its link damages every packet of over 1,000, and so passes surveys too.
//   outage              Its link is cut for 3.5 s, and four members keep pausing harmlessly.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main(int /*count*/, char** arguments) {
  constexpr Duration kLasts = 40s;
  constexpr Time kFault = sim::kStart + 1s;
  const std::string scene = arguments[1];
  const Link last_link(node_id(7), node_id(8));
  std::optional<sim::Simulation> simulation;
  std::optional<Duration> left_out_after;

  sim::Setup setup{.first_map = Map({1, 9, false}), .speed = {.bytes_per_second = 2e6}};
  if (scene == "outage") setup.timeouts.isolation = 5s;
  setup.tamper = [&](const fabric::Packet& packet) {
    if (simulation->now() < kFault) return;
    if (scene == "no_data") simulation->corrupt(last_link, packet.payload.size > 1000 ? 1 : 0);
    if (scene != "no_messages") return;
    packet.payload.size > 100 ? simulation->cut(last_link) : simulation->heal(last_link);
  };
  simulation.emplace(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    const std::vector<float> mine(20'000);
    std::vector<float> total(mine.size());
    for (;; process.sleep(200ms)) {
      const Error error = world.allreduce(mine, total, Op::sum).error();
      if (error == Error::isolated) std::cout << "rank " << world.rank() << " was isolated\n";
      if (needs_rejoin(error)) return;
      if (error != Error::none && !left_out_after) left_out_after = process.now() - kFault;
    }
  });

  const auto keep_pausing = [&](int node, Duration first) {
    for (Duration wait = first; wait < kLasts; wait += 2500ms) {
      simulation->after(wait, [&, node] { simulation->pause(node_id(node), 2s); });
    }
  };
  if (scene.starts_with("death")) simulation->after(1s, [&] { simulation->power_off(node_id(8)); });
  if (scene == "death_beside_pauses") keep_pausing(7, 1s);
  if (scene == "outage") {
    simulation->after(1s, [&] { simulation->cut(last_link); });
    simulation->after(4500ms, [&] { simulation->heal(last_link); });
    for (int node = 1; node <= 4; ++node) keep_pausing(node, 1s + node * 600ms);
  }
  simulation->after(kLasts, [&] { simulation->stop(); });
  if (const std::optional<std::string> complaint = simulation->run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
  std::cout << (left_out_after ? std::to_string(*left_out_after / 1s) : "never") << '\n';
}

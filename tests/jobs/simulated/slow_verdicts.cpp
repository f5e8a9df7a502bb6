// slow_verdicts SCENE: a simulated line of nine makes sums, and node 8 meets a fault after a
// second. Says who lost a place and why, and then after how many seconds the rest had a new map
// without that node, or "never".
//
//   death               It is switched off.
//   death_beside_pauses So it is, and its neighbour keeps pausing harmlessly.
//   no_messages         Its link loses every packet of over 100 bytes, and so passes hellos.
//   no_data             Its link damages every packet of over 1,000, and so passes surveys too.
//   no_data_out         So it does only on the way out of node 8.
//   no_data_in          Or only on the way in.
//   no_data_in_a_pair   The line has only nodes 7 and 8, so neither is a majority.
//   no_data_in_a_ring   The line is a ring, and both links of node 8 do so on the way in.
//   no_data_and_rejoin  Node 8 rejoins at once. Says how many sums were made before it was back.
//   no_data_and_rejoin_healed  Likewise, and the link heals after a minute.
//   no_data_for_a_while Its link does so for 8 s.
//   outage              Its link is cut for 3.5 s, and four members keep pausing harmlessly.
//   minority            Nodes 5 to 8 are cut off for good, and new surveys keep beginning there.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main(int /*count*/, char** arguments) {
  constexpr Time kFault = sim::kStart + 1s;
  const std::string scene = arguments[1];
  const bool is_ring = scene == "no_data_in_a_ring";
  const bool rejoins = scene.starts_with("no_data_and_rejoin");
  const Duration lasts = is_ring || rejoins ? 80s : 40s;
  const Link last_link(node_id(7), node_id(8));
  std::optional<sim::Simulation> simulation;
  std::optional<Duration> left_out_after;
  int sums = 0;

  sim::Setup setup{.first_map = Map({1, 9, is_ring}), .speed = {.bytes_per_second = 2e6}};
  if (scene == "outage" || scene == "minority" || scene == "no_data_in_a_pair")
    setup.timeouts.isolation = 5s;
  for (int node = 0; node < 7 && scene == "no_data_in_a_pair"; ++node)
    setup.first_map.set_live(node_id(node), false);
  setup.tamper = [&](const fabric::Packet& packet) {
    if (simulation->now() < kFault) return;
    const bool is_over = (scene == "no_data_for_a_while" && simulation->now() >= kFault + 8s) ||
                         (scene.ends_with("healed") && simulation->now() >= kFault + 60s);
    const bool is_spared =
        packet.source == node_id(8) ? scene == "no_data_in" || is_ring : scene == "no_data_out";
    const double damaged = packet.payload.size > 1000 && !is_over && !is_spared ? 1 : 0;
    if (scene.starts_with("no_data")) simulation->corrupt(last_link, damaged);
    if (is_ring) simulation->corrupt({node_id(8), node_id(0)}, damaged);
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
      if (needs_rejoin(error) && rejoins) {
        sums = 0;
        world = world.rejoin();
        std::cout << sums << " sums\n";
        continue;
      }
      if (needs_rejoin(error)) return;
      if (error == Error::none && world.rank() == 0) ++sums;
      if (error != Error::none && !left_out_after) left_out_after = process.now() - kFault;
    }
  });

  const auto keep_pausing = [&](int node, Duration first) {
    for (Duration wait = first; wait < lasts; wait += 2500ms) {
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
  if (scene == "minority") {
    simulation->after(1s, [&] { simulation->cut({node_id(4), node_id(5)}); });
    keep_pausing(6, 1s);
    for (Duration wait = 2s; wait < lasts; wait += 4s) {
      simulation->after(wait, [&] { simulation->cut(last_link); });
      simulation->after(wait + 3500ms, [&] { simulation->heal(last_link); });
    }
  }
  simulation->after(lasts, [&] { simulation->stop(); });
  if (const std::optional<std::string> complaint = simulation->run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
  std::cout << (left_out_after ? std::to_string(*left_out_after / 1s) : "never") << '\n';
}

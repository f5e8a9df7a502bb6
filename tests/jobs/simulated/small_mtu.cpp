// small_mtu SHAPE: on a simulated line or ring of four, one link damages every packet of over 1,500
// bytes for the first 5 s. Says after how many seconds the job began, and how many links its first
// map left out.
#include <iostream>

#include "sim/simulation.hpp"

int main(int /*count*/, char** arguments) {
  using namespace gridcast;
  using namespace std::chrono_literals;
  std::optional<sim::Simulation> simulation;
  sim::Setup setup{.first_map = Map({1, 4, std::string_view(arguments[1]) == "ring"})};
  setup.tamper = [&](const fabric::Packet& packet) {
    const bool is_lost = packet.payload.size > 1500 && simulation->now() < sim::kStart + 5s;
    simulation->corrupt({node_id(2), node_id(3)}, is_lost ? 1 : 0);
  };
  simulation.emplace(setup, [](sim::Process& process) {
    const Communicator world = process.join();
    if (world.rank() != 0) return;
    std::cout << (process.now() - sim::kStart) / 1s << " s, " << world.statistics().cut_links.size()
              << " left out\n";
  });
  return simulation->run() ? 2 : 0;
}

// lossy_link_flaps [reset]: a simulated link is reset three times, which gets it a lower share.
// Then it is cut for 300 ms in every second, and with `reset` each cut ends its connection too.
// Says how many links the last map leaves out.
#include <iostream>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main(int count, char** /*arguments*/) {
  const Link link(node_id(5), node_id(6));
  sim::Simulation simulation({.first_map = Map({4, 4})}, [&](sim::Process& process) {
    Communicator world = process.join();
    process.sleep(5s);
    if (world.barrier() && world.rank() == 0) {
      std::cout << world.statistics().cut_links.size() << " left out\n";
    }
  });
  for (const Duration reset : {250ms, 450ms, 650ms}) {
    simulation.after(reset, [&] { simulation.abort(link); });
  }
  for (Duration cut = 1050ms; cut < 5s; cut += 1s) {
    simulation.after(cut, [&] { simulation.cut(link); });
    simulation.after(cut + 300ms, [&] { simulation.heal(link); });
    if (count > 1) simulation.after(cut + 300ms, [&] { simulation.abort(link); });
  }
  return simulation.run() ? 2 : 0;
}

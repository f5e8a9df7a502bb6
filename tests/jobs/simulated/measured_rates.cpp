// Prints the rates of every map that has any, in jobs with emulation off.
//
//   measured_rates both       link 4-5 carries 20% of its rate, and port 4 carries 40%
//   measured_rates far SEED   nothing is slow, but a round trip takes longer than a heartbeat
#include <iostream>
#include <vector>

#include "sim/simulation.hpp"

int main(int count, char** arguments) {
  using namespace gridcast;
  using namespace std::chrono_literals;
  const bool is_far = count > 1 && std::string_view(arguments[1]) == "far";
  const auto program = [](sim::Process& process) {
    Communicator world = process.join();
    std::vector<double> forcing(400'000);
    for (int timestep = 0; timestep < 8; ++timestep) {
      if (!world.broadcast(std::span(forcing), 0)) return;
    }
  };
  const std::uint64_t seed = count > 2 ? std::stoull(arguments[2]) : 0;
  sim::Simulation simulation({.first_map = Map({3, 4, false}),
                              .emulated = false,
                              .speed = {.bytes_per_second = 5e6},
                              .seed = seed,
                              .delay = is_far ? 120ms : 0ms},
                             program);
  simulation.observe([&](NodeId node, const Event& event) {
    if (event.kind != EventKind::installed || node != NodeId{0}) return;
    const Rates rates = simulation.status(node).value_or(engine::Status()).rates;
    if (!rates.all_full()) std::cout << rates.describe() << '\n';
  });
  simulation.after(300ms, [&] {
    if (is_far) return;
    simulation.slow({NodeId{4}, NodeId{5}}, 0.2);
    simulation.slow_port(NodeId{4}, 0.4);
  });
  if (const std::optional<std::string> complaint = simulation.run()) {
    std::cout << *complaint << '\n';
    return 1;
  }
}

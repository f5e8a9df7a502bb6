// Node 4's real port is slow, in a way that hides it. Says whether a map names it.
//
//   hidden_port crawling   it carries 50 kB/s, and would be named at 150
//   hidden_port outward    it sends at half its rate, and would be named if no gather filled it
//   hidden_port near       `bandwidth` is far too high; it carries 55%, and would be named at 35%
//
// With a further word, it slows down 0.1 s later.
#include <iostream>
#include <vector>

#include "sim/simulation.hpp"

int main(int count, char** arguments) {
  using namespace gridcast;
  using namespace std::chrono_literals;
  constexpr NodeId kSlowNode{4};
  constexpr LinkSpeed kSpeed{5e6};
  const std::string_view way = count > 1 ? arguments[1] : "";
  const auto program = [&](sim::Process& process) {
    Communicator world = process.join();
    Communicator twin = world.duplicate("twin").communicator.value();
    std::vector<std::byte> mine(1'000'000);
    std::vector<std::byte> all(process.rank() == 4 ? 9 * mine.size() : 0);
    std::vector<double> field(way == "crawling" ? 100'000 : 300'000);
    for (int timestep = 0; timestep < (way == "crawling" ? 3 : 8); ++timestep) {
      if (way != "outward") {
        if (!world.allreduce(std::span(field), std::span(field), Op::sum)) return;
        continue;
      }
      Request gather =
          twin.start({.collective = Collective::gather, .input = mine, .output = all, .root = 4});
      if (!world.broadcast(std::span(field), 4) || !gather.wait()) return;
    }
  };
  sim::Simulation simulation({.first_map = Map({3, 3}),
                              .emulated = false,
                              .speed = {kSpeed.bytes_per_second * (way == "near" ? 10 : 1)},
                              .real_speed = kSpeed,
                              .patience = 2000s},
                             program);
  bool is_named = false;
  simulation.observe([&](NodeId node, const Event& event) {
    if (event.kind != EventKind::installed) return;
    const Rates rates = simulation.status(node).value_or(engine::Status()).rates;
    is_named |= rates.of(kSlowNode) < Share::full;
  });
  simulation.after(count > 2 ? 400ms : 300ms, [&] {
    if (way == "crawling") simulation.slow_port(kSlowNode, 0.01);
    if (way == "outward") simulation.slow_port(kSlowNode, 1, 0.5);
    if (way == "near") simulation.slow_port(kSlowNode, 0.55);
  });
  if (const std::optional<std::string> complaint = simulation.run()) {
    std::cout << *complaint << '\n';
    return 1;
  }
  std::cout << (is_named ? "the port was named\n" : "it went unnoticed\n");
}

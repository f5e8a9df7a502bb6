// usage: slow_links CASE SHARE. Some links fall to that share of their rate, and lose nothing.
// Prints how many seconds and maps three sums then take.
//
//   real       One link of a 4x4 torus, with emulation off.
//   only_way   The middle link of a row. The sums are of one number.
//   many       A tenth of the links of a 12x12 torus, all at once.
#include <iostream>
#include <map>
#include <random>
#include <set>
#include <vector>

#include "sim/simulation.hpp"

namespace {

using namespace gridcast;
using namespace std::chrono_literals;

struct Case {
  Shape shape;
  bool emulated = true;
  double bytes_per_second = 125e6;
  std::size_t elements = 1 << 18;
  std::vector<Link> slow;
};

std::vector<Link> a_tenth_of_the_links(int side) {
  std::mt19937 random(1);
  std::vector<Link> links;
  for (int node = 0; node < side * side; ++node) {
    const int east = node - node % side + (node + 1) % side;
    const int south = (node + side) % (side * side);
    for (const int neighbour : {east, south}) {
      if (random() % 10 == 0) links.push_back({node_id(node), node_id(neighbour)});
    }
  }
  return links;
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string, Case> cases = {
      {"real", {.shape = {4, 4}, .emulated = false, .slow = {{node_id(5), node_id(6)}}}},
      {"only_way", {.shape = {1, 4, false}, .elements = 1, .slow = {{node_id(1), node_id(2)}}}},
      {"many", {.shape = {12, 12}, .bytes_per_second = 1.25e6, .slow = a_tenth_of_the_links(12)}}};
  const Case& job = cases.at(arguments[1]);
  std::size_t succeeded = 0;
  const auto program = [&](sim::Process& process) {
    Communicator world = process.join();
    process.sleep(10ms);
    std::vector<float> field(job.elements);
    for (int sum = 0; sum < 3; ++sum) {
      if (!world.allreduce(std::span(field), std::span(field), Op::sum)) return;
    }
    ++succeeded;
  };
  sim::Simulation simulation({.first_map = Map(job.shape),
                              .emulated = job.emulated,
                              .speed = {.bytes_per_second = job.bytes_per_second}},
                             program);
  std::set<Epoch> maps;
  simulation.observe([&](NodeId /*node*/, const Event& event) {
    if (event.kind == EventKind::installed) maps.insert(event.epoch);
  });
  simulation.after(5ms, [&] {
    for (const Link& link : job.slow) simulation.slow(link, std::stod(arguments[2]));
  });
  const bool ended = !simulation.run() && succeeded == job.shape.size();
  std::cout << "the sums " << (ended ? "succeeded" : "did not succeed") << " in "
            << (simulation.now() - sim::kStart) / 1s << " s and " << maps.size() << " maps\n";
}

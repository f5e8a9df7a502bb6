// usage: far_peers_at_once CALLS. On a line of 16, each rank sends 2 MB to six ranks that are half
// the job away, on so many communicators at once. Says what share of its bytes each sent again.
#include <iostream>

#include "sim/provenance.hpp"
#include "sim/simulation.hpp"

int main(int /*count*/, char** arguments) {
  using namespace gridcast;
  constexpr int kRanks = 16;
  constexpr int kPeers = 6;
  constexpr std::size_t kBytes = 2'000'000;
  const std::size_t calls = std::stoul(arguments[1]);
  sim::Provenance memory;
  sim::Setup setup{.first_map = Map(Shape{1, kRanks, false}), .memory = &memory};
  setup.forwarding = Forwarding::port;
  int failures = 0;
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    Pattern pattern{.name = "far"};
    for (int distance = kRanks / 2; distance < kRanks / 2 + kPeers; ++distance) {
      pattern.sends.push_back({(world.rank() + distance) % kRanks, kBytes});
      pattern.receives.push_back({(world.rank() + kRanks - distance) % kRanks, kBytes});
    }
    std::vector<Communicator> copies;
    while (copies.size() < calls)
      copies.push_back(world.split(std::to_string(copies.size()), 0).communicator.value());
    std::vector<Request> requests;
    for (Communicator& copy : copies) {
      const std::span sent = memory.reserve(kPeers * kBytes);
      const std::span received = memory.reserve(sent.size());
      memory.fill(sent, world.rank());
      copy.set_zero_copy(true);
      requests.push_back(copy.start(Communicator::typed(pattern, sent, received)));
    }
    for (Request& request : requests) failures += request.wait() ? 0 : 1;
    std::cout << "sent " << 100 * world.statistics().resent_bytes / (calls * kPeers * kBytes)
              << "% again\n";
  });
  if (const auto complaint = simulation.run()) return std::cout << *complaint << '\n', 1;
  return failures == 0 ? 0 : 1;
}

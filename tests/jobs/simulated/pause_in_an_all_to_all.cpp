// usage: pause_in_an_all_to_all ROWS COLUMNS BLOCK_BYTES port|router PAUSE_MILLISECONDS RANKS
// One node pauses in an all-to-all of the first RANKS. Says the most bytes that had left one node's
// port, and were still in memory before the next. So what waits for the paused node counts for its
// neighbour.
#include <iostream>

#include "sim/provenance.hpp"
#include "sim/simulation.hpp"

namespace {

using namespace gridcast;
using namespace std::chrono_literals;

// The deleter of a payload's block, which counts it for as long as it lives.
struct Tag {
  void operator()(const fabric::Block* /*same*/) const { *account -= bytes; }

  decltype(fabric::Payload::block) block;
  std::size_t bytes;
  std::size_t* account;
};

void charge(fabric::Payload& payload, std::size_t& account) {
  if (Tag* const tag = std::get_deleter<Tag>(payload.block)) {
    *std::exchange(tag->account, &account) -= tag->bytes;
    account += tag->bytes;
  } else {
    payload.block = {payload.block.get(), Tag{payload.block, payload.size, &account}};
    account += payload.size;
  }
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const Shape shape{std::stoi(arguments[1]), std::stoi(arguments[2])};
  const std::size_t block = std::stoul(arguments[3]);
  const Duration pause = std::chrono::milliseconds(std::stoi(arguments[5]));
  sim::Provenance memory;
  sim::Setup setup{.first_map = Map(shape), .memory = &memory};
  setup.forwarding = arguments[4] == std::string("port") ? Forwarding::port : Forwarding::router;
  std::vector<std::size_t> held(shape.size());
  std::size_t most = 0;
  setup.tamper = [&](fabric::Packet& packet) {
    if (!has_data(packet)) return;
    charge(packet.payload, held[index(packet.port)]);
    most = std::max(most, held[index(packet.port)]);
  };
  std::size_t resent = 0;
  std::size_t conflicts = 0;
  int exact = 0;
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    const bool takes_part = world.rank() < std::stoi(arguments[6]);
    Communicator traders = world.split("traders", takes_part ? 1 : 0).communicator.value();
    if (!takes_part) return static_cast<void>(world.barrier());
    const std::span sent = memory.reserve(block * traders.size());
    const std::span received = memory.reserve(sent.size());
    memory.fill(sent, traders.rank());
    if (!traders.barrier()) return;
    const Time began = process.now();
    if (traders.rank() == 0) simulation.after(50ms, [&] { simulation.pause(node_id(5), pause); });
    bool is_exact = static_cast<bool>(traders.alltoall(sent, received));
    if (traders.rank() == 0) std::cout << (process.now() - began) / 1ms << " ms\n";
    for (Rank from = 0; from < traders.size(); ++from) {
      is_exact = is_exact && memory.holds(received.subspan(from * block, block), sim::mark(from),
                                          traders.rank() * block);
    }
    exact += is_exact ? 1 : 0;
    if (!world.barrier()) return;
    const Statistics counted = traders.statistics();
    resent += counted.resent_bytes;
    for (const Statistics::Link& link : counted.links) conflicts += link.conflicts;
  });
  if (const auto complaint = simulation.run()) return std::cout << *complaint << '\n', 1;
  std::cout << exact << " exact, " << conflicts << " conflicts, " << (resent >> 20)
            << " MiB resent, " << (most >> 20) << " MiB held\n";
}

// usage: many_open LOAD COUNT AT_ONCE. Does COUNT of something, with AT_ONCE of them open together.
// Prints the CPU seconds that all nodes spent on it, and how many bytes they sent again.
#include <ctime>
#include <iostream>
#include <map>

#include "sim/simulation.hpp"

namespace {

using namespace gridcast;

void must(const Outcome& outcome) {
  if (!outcome) throw std::runtime_error("a call failed: " + outcome.message());
}

struct Load {
  std::size_t count = 0;
  std::size_t at_once = 0;
  std::clock_t spent = 0;

  // The whole simulation is one process, so one rank's clock counts the work of all.
  void measure(Communicator& world, const std::function<void()>& work) {
    must(world.barrier());
    const std::clock_t began = std::clock();
    work();
    must(world.barrier());
    if (world.rank() == 0) spent += std::clock() - began;
  }

  void close_communicators(Communicator& world) {
    for (std::size_t first = 0; first < count; first += at_once) {
      std::vector<std::optional<Communicator>> tiles;
      for (std::size_t tile = first; tile < first + at_once; ++tile) {
        tiles.push_back(world.split(std::to_string(tile), world.rank() == 0 ? 0 : -1).communicator);
        if (tiles.back()) must(tiles.back().value().barrier());
      }
      measure(world, [&] {
        tiles.clear();
        must(world.barrier());
        must(world.duplicate("next").outcome);
      });
    }
  }

  void sum_on_each_communicator(Communicator& world) {
    std::vector<Communicator> teams;
    while (teams.size() < count)
      teams.push_back(world.duplicate(std::to_string(teams.size())).communicator.value());
    const std::vector<long> mine(5000, 1);
    std::vector<std::vector<long>> totals(count, mine);
    in_rounds(world, [&](std::size_t at, std::vector<Request>& open) {
      open.push_back(teams[at].start(teams[at].typed(Collective::allreduce, mine, totals[at])));
    });
  }

  // From every rank from `first_sender` on.
  void send_to_rank_0(Communicator& world, std::size_t bytes, Rank first_sender) {
    const std::size_t senders = world.size() - first_sender;
    const bool sends = world.rank() >= first_sender;
    std::vector<char> data(world.rank() == 0 ? senders * count * bytes : sends ? bytes : 0);
    in_rounds(world, [&](std::size_t at, std::vector<Request>& open) {
      if (sends) open.push_back(world.start_send(std::span(data), 0));
      for (std::size_t sender = 0; world.rank() == 0 && sender < senders; ++sender) {
        const std::span place = std::span(data).subspan((sender * count + at) * bytes, bytes);
        open.push_back(world.start_receive(place, first_sender + static_cast<Rank>(sender)));
      }
    });
  }

  void in_rounds(Communicator& world,
                 const std::function<void(std::size_t, std::vector<Request>&)>& start) {
    for (std::size_t first = 0; first < count; first += at_once) {
      measure(world, [&] {
        std::vector<Request> open;
        for (std::size_t at = first; at < first + at_once; ++at) start(at, open);
        for (Request& request : open) must(request.wait());
      });
    }
  }
};

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string name = arguments[1];
  const std::map<std::string, Shape> shapes = {{"closings", {1, 2, false}},
                                               {"sums", {2, 2}},
                                               {"short_messages", {3, 3}},
                                               {"long_messages", {1, 5, false}}};
  Load load{std::stoul(arguments[2]), std::stoul(arguments[3])};
  std::uint64_t resent = 0;
  const sim::Setup setup{.first_map = Map(shapes.at(name)), .emulated = name != "long_messages"};
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    if (name == "closings") load.close_communicators(world);
    if (name == "sums") load.sum_on_each_communicator(world);
    if (name == "short_messages") load.send_to_rank_0(world, 64, 1);
    if (name == "long_messages") load.send_to_rank_0(world, 2'000'000, 4);
    resent += world.statistics().resent_bytes;
  });
  // This stands for a relay that cannot quite keep up with the sender.
  if (name == "long_messages") simulation.slow({node_id(0), node_id(1)}, 0.8);
  if (const auto complaint = simulation.run()) return std::cout << *complaint << '\n', 1;
  std::cout << static_cast<double>(load.spent) / CLOCKS_PER_SEC << ' ' << resent << '\n';
}

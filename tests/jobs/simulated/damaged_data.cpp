// damaged_data SHAPE DIALLING [EXTRA...]: nine simulated nodes make sums, and after 5 s every link
// of node 8 begins to damage each long packet that it carries out of that node. That breaks the
// connection, and a new one takes DIALLING milliseconds. Says who lost a place, and then the
// longest that the rest went without a sum, in seconds.
//
//   SHAPE       line, ring or mesh. Node 8 has one link in the first, and two in the others.
//   brief       The damage lasts for 8 s.
//   pausing     Node 8 keeps pausing harmlessly.
//   suspended   The whole job is stopped for 30 s, in the midst of a damage that lasts 4 s more.
//   cut_first   Its first link is cut for good, 25 s after the damage began.
//   cut_second  Or its second.
//   lossy       One long packet in twenty gets through, and the sums are short.
//   then_first  Only the second link is damaged, for 5 s. 20 s later, the first begins to damage
//               80% of the long packets.
//   then_second Or the other way round.
#include <iostream>
#include <set>

#include "sim/simulation.hpp"

using namespace gridcast;
using namespace std::chrono_literals;

int main(int count, char** arguments) {
  constexpr Duration kFault = 5s;
  constexpr Duration kEnd = 70s;
  constexpr NodeId kLast = node_id(8);
  const std::string shape = arguments[1];
  const std::set<std::string> extras(arguments + 3, arguments + count);
  std::vector<Link> links{{kLast, node_id(7)}};
  if (shape != "line") links.emplace_back(kLast, node_id(shape == "ring" ? 0 : 5));
  Duration heals = kEnd;
  if (extras.contains("brief")) heals = kFault + 8s;
  if (extras.contains("suspended")) heals = kFault + 34s;
  const bool is_lossy = extras.contains("lossy");
  std::optional<Link> later;
  if (extras.contains("then_first")) later = links.front();
  if (extras.contains("then_second")) later = links.back();
  if (later) heals = kFault + 5s;
  const auto share_damaged = [&](Link link, Duration time) {
    if (link == later) return time >= kFault + 25s ? 0.8 : 0;
    if (time < kFault || time >= heals) return 0.0;
    return is_lossy ? 0.95 : 1;
  };
  std::optional<sim::Simulation> simulation;
  Time last_sum = sim::kStart + kFault;
  Duration longest_wait{};
  std::set<Rank> lost;

  sim::Setup setup{.first_map = shape == "mesh" ? Map({3, 3, false}) : Map({1, 9, shape == "ring"}),
                   .speed = {.bytes_per_second = 2e6},
                   .dialling = std::chrono::milliseconds(std::stoi(arguments[2]))};
  setup.tamper = [&](const fabric::Packet& packet) {
    const Duration time = simulation->now() - sim::kStart;
    const bool is_exposed = packet.source == kLast && packet.payload.size > 1000;
    for (const Link& link : links)
      simulation->corrupt(link, is_exposed ? share_damaged(link, time) : 0);
  };
  simulation.emplace(setup, [&](sim::Process& process) {
    Communicator world = process.join();
    const std::vector<float> mine(is_lossy ? 4'000 : 20'000);
    std::vector<float> total(mine.size());
    for (;; process.sleep(200ms)) {
      const Outcome sum = world.allreduce(mine, total, Op::sum);
      if (needs_rejoin(sum.error())) break;
      if (!sum || world.rank() != 1 || process.now() < last_sum) continue;
      longest_wait = std::max(longest_wait, process.now() - std::exchange(last_sum, process.now()));
      if (sum.members().size() < 9) simulation->after(1s, [&] { simulation->stop(); });
      // A node that is paused may not hear of its eviction before the end.
      for (Rank rank = 0; rank < world.size(); ++rank) {
        if (std::ranges::count(sum.members(), rank) == 0) lost.insert(rank);
      }
    }
    lost.insert(world.rank());
  });

  for (Duration wait = kFault; wait < kEnd && extras.contains("pausing"); wait += 2500ms)
    simulation->after(wait, [&] { simulation->pause(kLast, 2s); });
  for (int node = 0; node < 9 && extras.contains("suspended"); ++node)
    simulation->after(kFault + 2s, [&, node] { simulation->pause(node_id(node), 30s); });
  simulation->after(kFault + 25s, [&] {
    if (extras.contains("cut_first")) simulation->cut(links.front());
    if (extras.contains("cut_second")) simulation->cut(links.back());
  });
  simulation->after(kEnd, [&] { simulation->stop(); });
  if (const std::optional<std::string> complaint = simulation->run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
  for (const Rank rank : lost) std::cout << "rank " << rank << " lost its place\n";
  std::cout << std::max(longest_wait, simulation->now() - last_sum) / 1s << '\n';
}

// usage: windows_of_a_plan sum|broadcast PORTS [ALGORITHM]. For 128 MB on 3x4 with real links, says
// the most MiB that a pause can leave with one node: unread as a reader, and kept as a writer.
#include <algorithm>
#include <iostream>

#include "plan/planner.hpp"

int main(int count, char** arguments) {
  using namespace gridcast;
  const bool is_sum = arguments[1] == std::string("sum");
  const Collective collective = is_sum ? Collective::allreduce : Collective::broadcast;
  const Map map({3, 4});
  plan::CommTopology topology{
      .map = map,
      .members = map.live_nodes(),
      .speed = {.is_guess = true},
      .forwarding = std::stoi(arguments[2]) == 4 ? Forwarding::links : Forwarding::port};
  if (count > 3) topology.algorithms[collective] = arguments[3];
  plan::Planner planner(topology);
  std::size_t most = 0;
  for (const NodeId node : topology.members) {
    const plan::Program program =
        planner.program({.collective = collective, .bytes = 128'000'000, .element = 4}, node);
    std::size_t bytes = 0;
    for (const plan::ChannelEnd& channel : program.recv_channels) bytes += channel.window;
    // What a broadcast keeps is in its output.
    for (const plan::ChannelEnd& channel : program.send_channels)
      bytes += is_sum && channel.peer != node ? channel.window : 0;
    most = std::max(most, bytes * 3 / 2);
  }
  std::cout << (most >> 20) << '\n';
}

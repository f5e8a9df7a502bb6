#include "plan/plan_hashes.hpp"

#include <initializer_list>

namespace gridcast::plan {
namespace {

std::uint64_t mixed(std::uint64_t hash, std::initializer_list<std::uint64_t> words) {
  for (const std::uint64_t word : words) {
    hash = (hash + word + 1) * 0x9e3779b97f4a7c15U;
    hash ^= hash >> 32U;
  }
  return hash;
}

std::uint64_t with_route(std::uint64_t hash, const Route& route, bool relayed) {
  for (const char run : route.bytes()) hash = mixed(hash, {static_cast<unsigned char>(run)});
  return mixed(hash, {relayed ? 1U : 0U});
}

}  // namespace

std::uint64_t hash_of_flows(const Demand& demand, const Routing& routing) {
  std::uint64_t hash = 0;
  for (std::size_t flow = 0; flow < demand.flows.size(); ++flow) {
    const Demand::Ends& ends = demand.flows[flow];
    // Each flow's own words are mixed apart, so that the next need not wait for them.
    hash = mixed(hash,
                 {mixed(0, {index(ends.from) << 32U | index(ends.to), ends.bytes, ends.window})});
    if (!routing.ways().has_own(flow)) continue;  // Its ends say which link it takes.
    const FlowRoute& way = routing.way(flow);
    hash = with_route(mixed(hash, {way.goes_on_with.value_or(flow)}), way.route, way.relayed);
    for (const SplitPath& path : way.split)
      hash = with_route(mixed(hash, {path.parts}), path.route, path.relayed);
  }
  return hash;
}

std::uint64_t hash_of_channels(const Program& program, NodeId self) {
  std::vector<std::size_t> read(program.recv_channels.size());
  std::vector<std::size_t> written(program.send_channels.size());
  for (const Lane& lane : program.lanes) {
    for (const Step& step : lane.steps) {
      const std::size_t bytes = step.bytes_over(lane.rounds);
      for (const Source source : step.sources) {
        if (source >= 0) read[source] += bytes;
      }
      for (const std::uint32_t sink : step.sinks) written[sink] += bytes;
    }
  }
  std::uint64_t hash = 0;
  for (std::size_t i = 0; i < read.size(); ++i) {
    const ChannelEnd& end = program.recv_channels[i];
    hash ^= mixed(0, {index(end.peer), index(self), end.tag, end.window, read[i]});
  }
  for (std::size_t i = 0; i < written.size(); ++i) {
    const ChannelEnd& end = program.send_channels[i];
    hash ^= mixed(0, {index(self), index(end.peer), end.tag, end.window, written[i]});
  }
  return hash;
}

}  // namespace gridcast::plan

#include "verifier/network.hpp"

#include <algorithm>

#include "verifier/specification.hpp"

namespace gridcast::verifier {
namespace {

void check_agreement(const plan::CommTopology& topology, const plan::Problem& problem,
                     std::span<const plan::Program> programs) {
  const std::vector<NodeId> nodes = nodes_with_programs(topology, problem);
  if (programs.empty() || programs.size() != nodes.size()) {
    reject(Flaw::malformed, "{} programs for {} members", programs.size(), nodes.size());
  }
  const plan::Program& first = programs.front();
  if (first.packet_bytes == 0 || first.packet_bytes > plan::kMaxPacketBytes ||
      first.packet_bytes % problem.element != 0) {
    reject(Flaw::malformed, "a packet of {} bytes is not whole elements of {}, up to {}",
           first.packet_bytes, problem.element, plan::kMaxPacketBytes);
  }
  for (std::size_t member = 0; member < programs.size(); ++member) {
    const plan::Program& other = programs[member];
    if (other.algorithm != first.algorithm || other.packet_bytes != first.packet_bytes ||
        other.borrows_links != first.borrows_links) {
      reject(Flaw::malformed, "{} and {} disagree on the algorithm, the packet size or borrowing",
             topology.map.shape().describe(nodes.front()),
             topology.map.shape().describe(nodes[member]));
    }
  }
}

template <class List>
bool repeats(List list) {
  std::sort(list.begin(), list.end());
  return std::adjacent_find(list.begin(), list.end()) != list.end();
}

bool combines(Collective collective) {
  return collective == Collective::reduce || collective == Collective::allreduce ||
         collective == Collective::reduce_scatter;
}

// What is wrong with the step on its own, or nothing.
const char* defect(const plan::Step& step, const ProcessNetwork::Member& member,
                   const plan::Problem& problem) {
  const auto whole = [&](std::size_t bytes) { return bytes % problem.element == 0; };
  if (!whole(step.range.offset) || !whole(step.range.size) || !whole(step.stride) ||
      (step.limit != SIZE_MAX && !whole(step.limit))) {
    return "splits an element";
  }
  if (step.sources.empty()) return "has no source";
  if (step.sources.size() > 1 && !combines(problem.collective)) {
    return "combines, but the collective has no operation";
  }
  if (repeats(step.sources) || repeats(step.sinks)) return "names a source or a sink twice";
  for (const plan::Source source : step.sources) {
    if (source < plan::kOutput || source >= std::ssize(member.recv_channels))
      return "reads an unknown inlet";
  }
  for (const std::uint32_t sink : step.sinks) {
    if (sink >= member.send_channels.size()) return "writes an unknown outlet";
  }
  return nullptr;
}

}  // namespace

ProcessNetwork::ProcessNetwork(const plan::CommTopology& topology, const plan::Problem& problem,
                               std::span<const plan::Program> programs)
    : map_(topology.map) {
  check_agreement(topology, problem, programs);
  packet_bytes_ = programs.front().packet_bytes;
  for (const NodeId node : nodes_with_programs(topology, problem))
    members_.push_back({.node = node});

  Directory unclaimed;
  for (std::size_t i = 0; i < programs.size(); ++i)
    add_send_channels(members_[i], programs[i], unclaimed);
  for (std::size_t i = 0; i < programs.size(); ++i)
    claim_recv_channels(members_[i], programs[i], unclaimed);
  if (!unclaimed.empty()) {
    reject(Flaw::unpaired, "{} has no inlet", describe_channel(unclaimed.begin()->second));
  }
  for (std::size_t member = 0; member < programs.size(); ++member) {
    for (std::size_t number = 0; number < programs[member].lanes.size(); ++number) {
      add_lane({&programs[member].lanes[number], member, number}, problem);
    }
  }
  for (ChannelId id = 0; id < channels_.size(); ++id) {
    if ((channels_[id].writer == kNoLane) != (channels_[id].reader == kNoLane)) {
      reject(Flaw::unpaired, "{} has a lane at only one end", describe_channel(id));
    }
  }
}

std::string ProcessNetwork::describe_channel(ChannelId channel) const {
  const Channel& named = channels_[channel];
  return fmt::format("channel {} from {} to {}", named.send_channel->tag,
                     shape().describe(named.from), shape().describe(named.to()));
}

std::string ProcessNetwork::describe_lane(LaneId lane) const {
  return fmt::format("lane {} of {}", lanes_[lane].number,
                     shape().describe(members_[lanes_[lane].member].node));
}

void ProcessNetwork::add_send_channels(Member& member, const plan::Program& program,
                                       Directory& unclaimed) {
  for (const plan::ChannelEnd& send_channel : program.send_channels) {
    const auto id = static_cast<ChannelId>(channels_.size());
    channels_.push_back({member.node, &send_channel, ways_of(member.node, send_channel, program)});
    member.send_channels.push_back(id);
    if (!unclaimed.try_emplace({member.node, send_channel.peer, send_channel.tag}, id).second) {
      reject(Flaw::unpaired, "{} has two outlets", describe_channel(id));
    }
  }
}

void ProcessNetwork::claim_recv_channels(Member& member, const plan::Program& program,
                                         Directory& unclaimed) {
  std::size_t windows = 0;
  for (const plan::ChannelEnd& recv_channel : program.recv_channels) {
    const auto found = unclaimed.extract({recv_channel.peer, member.node, recv_channel.tag});
    if (!found) {
      reject(Flaw::unpaired, "inlet {} of {} has no outlet of its own at {}", recv_channel.tag,
             shape().describe(member.node), shape().describe(recv_channel.peer));
    }
    const ChannelId id = found.mapped();
    member.recv_channels.push_back(id);
    walk(member.node, recv_channel.peer, {recv_channel.route});
    const std::size_t written = channels_[id].send_channel->window;
    if (recv_channel.window != written || recv_channel.window < packet_bytes_) {
      reject(Flaw::bad_window, "{} has windows of {} and {} bytes, for packets of {}",
             describe_channel(id), written, recv_channel.window, packet_bytes_);
    }
    if (recv_channel.window > plan::kMaxWindowBytes - windows) {
      reject(Flaw::bad_window, "the windows of {} add up to more than {} bytes",
             shape().describe(member.node), plan::kMaxWindowBytes);
    }
    windows += recv_channel.window;
  }
}

void ProcessNetwork::add_lane(const Process& process, const plan::Problem& problem) {
  const auto lane = static_cast<LaneId>(lanes_.size());
  lanes_.push_back(process);
  const Member& member = members_[process.member];
  for (std::size_t number = 0; number < process.lane->steps.size(); ++number) {
    const plan::Step& step = process.lane->steps[number];
    if (const char* what = defect(step, member, problem)) {
      reject(Flaw::malformed, "step {} of {} {}", number, describe_lane(lane), what);
    }
    for (const plan::Source source : step.sources) {
      if (source >= 0) attach(lane, member.recv_channels[source], &Channel::reader);
    }
    for (const std::uint32_t sink : step.sinks)
      attach(lane, member.send_channels[sink], &Channel::writer);
  }
}

void ProcessNetwork::attach(LaneId lane, ChannelId channel, LaneId Channel::*end) {
  LaneId& attached = channels_[channel].*end;
  if (attached != kNoLane && attached != lane) {
    reject(Flaw::unpaired, "{} and {} share an end of {}", describe_lane(attached),
           describe_lane(lane), describe_channel(channel));
  }
  attached = lane;
}

std::vector<ProcessNetwork::Way> ProcessNetwork::ways_of(NodeId from,
                                                         const plan::ChannelEnd& send_channel,
                                                         const plan::Program& program) const {
  std::vector<plan::SplitPath> paths = {{send_channel.route, send_channel.relayed}};
  if (send_channel.split)
    paths = *send_channel.split < program.splits.size() ? program.splits[*send_channel.split]
                                                        : std::vector<plan::SplitPath>();
  if (paths.empty() || std::ranges::count(paths, 0, &plan::SplitPath::parts) > 0) {
    reject(Flaw::malformed, "outlet {} of {} is split among no paths, or has one with no share",
           send_channel.tag, shape().describe(from));
  }
  std::vector<Way> ways;
  ways.reserve(paths.size());
  for (const plan::SplitPath& path : paths)
    ways.push_back({path, walk(from, send_channel.peer, path)});
  return ways;
}

std::vector<Hop> ProcessNetwork::walk(NodeId from, NodeId to, const plan::SplitPath& path) const {
  std::vector<Hop> hops;
  NodeId at = from;
  for (const Route& stage : path.route.stages()) {
    const NodeId sender = at;
    for (const Direction direction : stage.directions()) {
      const auto next = map_.across(at, direction);
      if (!next) {
        reject(Flaw::bad_route, "the route from {} to {} finds no live link {} of {}",
               shape().describe(from), shape().describe(to), name(direction), shape().describe(at));
      }
      hops.push_back({at, direction, path.relayed ? at : sender});
      at = *next;
    }
  }
  if (at != to) {
    reject(Flaw::bad_route, "the route from {} to {} ends at {}", shape().describe(from),
           shape().describe(to), shape().describe(at));
  }
  return hops;
}

}  // namespace gridcast::verifier

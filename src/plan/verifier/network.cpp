#include "plan/verifier/network.hpp"

#include <algorithm>

namespace gridcast::plan::verifier {
namespace {

void check_agreement(const Site& site, const Problem& problem, std::span<const Program> programs) {
  if (programs.empty() || programs.size() != site.members.size()) {
    reject(Flaw::malformed, "{} programs for {} members", programs.size(), site.members.size());
  }
  const Program& first = programs.front();
  if (first.packet_bytes == 0 || first.packet_bytes > kMaxPacketBytes ||
      first.packet_bytes % problem.element != 0) {
    reject(Flaw::malformed, "a packet of {} bytes is not whole elements of {}, up to {}",
           first.packet_bytes, problem.element, kMaxPacketBytes);
  }
  for (std::size_t member = 0; member < programs.size(); ++member) {
    const Program& other = programs[member];
    if (other.algorithm != first.algorithm || other.packet_bytes != first.packet_bytes ||
        other.borrows_links != first.borrows_links) {
      reject(Flaw::malformed, "{} and {} disagree on the algorithm, the packet size or borrowing",
             site.map.shape().describe(site.members.front()),
             site.map.shape().describe(site.members[member]));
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
const char* defect(const Step& step, const Network::Member& member, const Problem& problem) {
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
  for (const Source source : step.sources) {
    if (source < kOutput || source >= std::ssize(member.inlets)) return "reads an unknown inlet";
  }
  for (const std::uint32_t sink : step.sinks) {
    if (sink >= member.outlets.size()) return "writes an unknown outlet";
  }
  return nullptr;
}

}  // namespace

Network::Network(const Site& site, const Problem& problem, std::span<const Program> programs)
    : map_(site.map) {
  check_agreement(site, problem, programs);
  packet_bytes_ = programs.front().packet_bytes;
  for (const NodeId node : site.members) members_.push_back({.node = node});

  Directory unclaimed;
  for (std::size_t i = 0; i < programs.size(); ++i)
    add_outlets(members_[i], programs[i], unclaimed);
  for (std::size_t i = 0; i < programs.size(); ++i)
    claim_inlets(members_[i], programs[i], unclaimed);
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

std::string Network::describe_channel(ChannelId channel) const {
  const Channel& named = channels_[channel];
  return fmt::format("channel {} from {} to {}", named.outlet->tag, shape().describe(named.from),
                     shape().describe(named.to()));
}

std::string Network::describe_lane(LaneId lane) const {
  return fmt::format("lane {} of {}", lanes_[lane].number,
                     shape().describe(members_[lanes_[lane].member].node));
}

void Network::add_outlets(Member& member, const Program& program, Directory& unclaimed) {
  for (const ChannelEnd& outlet : program.outlets) {
    const auto id = static_cast<ChannelId>(channels_.size());
    channels_.push_back({member.node, &outlet, ways_of(member.node, outlet, program)});
    member.outlets.push_back(id);
    if (!unclaimed.try_emplace({member.node, outlet.peer, outlet.tag}, id).second) {
      reject(Flaw::unpaired, "{} has two outlets", describe_channel(id));
    }
  }
}

void Network::claim_inlets(Member& member, const Program& program, Directory& unclaimed) {
  std::size_t windows = 0;
  for (const ChannelEnd& inlet : program.inlets) {
    const auto found = unclaimed.extract({inlet.peer, member.node, inlet.tag});
    if (!found) {
      reject(Flaw::unpaired, "inlet {} of {} has no outlet of its own at {}", inlet.tag,
             shape().describe(member.node), shape().describe(inlet.peer));
    }
    const ChannelId id = found.mapped();
    member.inlets.push_back(id);
    walk(member.node, inlet.peer, {inlet.route});
    const std::size_t written = channels_[id].outlet->window;
    if (inlet.window != written || inlet.window < packet_bytes_) {
      reject(Flaw::bad_window, "{} has windows of {} and {} bytes, for packets of {}",
             describe_channel(id), written, inlet.window, packet_bytes_);
    }
    if (inlet.window > kMaxWindowBytes - windows) {
      reject(Flaw::bad_window, "the windows of {} add up to more than {} bytes",
             shape().describe(member.node), kMaxWindowBytes);
    }
    windows += inlet.window;
  }
}

void Network::add_lane(const Process& process, const Problem& problem) {
  const auto lane = static_cast<LaneId>(lanes_.size());
  lanes_.push_back(process);
  const Member& member = members_[process.member];
  for (std::size_t number = 0; number < process.lane->steps.size(); ++number) {
    const Step& step = process.lane->steps[number];
    if (const char* what = defect(step, member, problem)) {
      reject(Flaw::malformed, "step {} of {} {}", number, describe_lane(lane), what);
    }
    for (const Source source : step.sources) {
      if (source >= 0) attach(lane, member.inlets[source], &Channel::reader);
    }
    for (const std::uint32_t sink : step.sinks)
      attach(lane, member.outlets[sink], &Channel::writer);
  }
}

void Network::attach(LaneId lane, ChannelId channel, LaneId Channel::*end) {
  LaneId& attached = channels_[channel].*end;
  if (attached != kNoLane && attached != lane) {
    reject(Flaw::unpaired, "{} and {} share an end of {}", describe_lane(attached),
           describe_lane(lane), describe_channel(channel));
  }
  attached = lane;
}

std::vector<Network::Way> Network::ways_of(NodeId from, const ChannelEnd& outlet,
                                           const Program& program) const {
  std::vector<Path> paths = {{outlet.route, outlet.relayed}};
  if (outlet.split)
    paths =
        *outlet.split < program.splits.size() ? program.splits[*outlet.split] : std::vector<Path>();
  if (paths.empty() || std::ranges::count(paths, 0, &Path::parts) > 0) {
    reject(Flaw::malformed, "outlet {} of {} is split among no paths, or has one with no share",
           outlet.tag, shape().describe(from));
  }
  std::vector<Way> ways;
  ways.reserve(paths.size());
  for (const Path& path : paths) ways.push_back({path, walk(from, outlet.peer, path)});
  return ways;
}

std::vector<Hop> Network::walk(NodeId from, NodeId to, const Path& path) const {
  std::vector<Hop> hops;
  NodeId at = from;
  for (const Direction direction : path.route.directions()) {
    const auto next = map_.across(at, direction);
    if (!next) {
      reject(Flaw::bad_route, "the route from {} to {} finds no live link {} of {}",
             shape().describe(from), shape().describe(to), name(direction), shape().describe(at));
    }
    hops.push_back({at, direction, path.relayed ? at : from});
    at = *next;
  }
  if (at != to) {
    reject(Flaw::bad_route, "the route from {} to {} ends at {}", shape().describe(from),
           shape().describe(to), shape().describe(at));
  }
  return hops;
}

}  // namespace gridcast::plan::verifier

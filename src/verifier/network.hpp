// The programs, joined up: all that can be checked without running them.
#pragma once

#include <algorithm>

#include "verifier/rejection.hpp"

namespace gridcast::verifier {

using LaneId = std::uint32_t;
using ChannelId = std::uint32_t;
inline constexpr LaneId kNoLane = UINT32_MAX;

// One link of a route, and the node whose port puts the channel's packets on it.
struct Hop {
  NodeId tail{};
  Direction direction{};
  NodeId sender{};

  std::size_t link() const { return index(tail) * kDirections.size() + index(direction); }
};

class ProcessNetwork {
 public:
  struct Way {
    plan::SplitPath path;
    std::vector<Hop> hops;

    bool borrows() const {
      return std::ranges::any_of(hops, [](const Hop& hop) { return hop.sender != hop.tail; });
    }
  };

  // Any of its packets may take any of its ways.
  struct Channel {
    NodeId from{};
    const plan::ChannelEnd* send_channel = nullptr;
    std::vector<Way> ways;
    LaneId writer = kNoLane;
    LaneId reader = kNoLane;

    NodeId to() const { return send_channel->peer; }
    bool borrows() const { return std::ranges::any_of(ways, &Way::borrows); }
  };

  struct Member {
    NodeId node{};
    std::vector<ChannelId> recv_channels;
    std::vector<ChannelId> send_channels;
  };

  struct Process {
    const plan::Lane* lane = nullptr;
    std::size_t member = 0;
    std::size_t number = 0;  // Among its member's lanes.
  };

  ProcessNetwork(const plan::CommTopology& topology, const plan::Problem& problem,
                 std::span<const plan::Program> programs);

  const Shape& shape() const { return map_.shape(); }
  std::size_t packet_bytes() const { return packet_bytes_; }
  const std::vector<Member>& members() const { return members_; }
  const std::vector<Channel>& channels() const { return channels_; }
  const std::vector<Process>& lanes() const { return lanes_; }

  std::string describe_channel(ChannelId channel) const;
  std::string describe_lane(LaneId lane) const;

 private:
  using Directory = std::map<std::tuple<NodeId, NodeId, std::uint32_t>, ChannelId>;

  void add_send_channels(Member& member, const plan::Program& program, Directory& unclaimed);
  void claim_recv_channels(Member& member, const plan::Program& program, Directory& unclaimed);
  void add_lane(const Process& process, const plan::Problem& problem);
  void attach(LaneId lane, ChannelId channel, LaneId Channel::*end);
  std::vector<Way> ways_of(NodeId from, const plan::ChannelEnd& send_channel,
                           const plan::Program& program) const;
  std::vector<Hop> walk(NodeId from, NodeId to, const plan::SplitPath& path) const;

  const Map& map_;
  std::size_t packet_bytes_ = 0;
  std::vector<Member> members_;
  std::vector<Channel> channels_;
  std::vector<Process> lanes_;
};

}  // namespace gridcast::verifier

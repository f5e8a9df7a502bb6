#include "gridcast/without_nodes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <deque>

#include "base/checksum.hpp"
#include "client/checked_call.hpp"
#include "config/settings.hpp"
#include "engine/buffers.hpp"
#include "engine/problem.hpp"
#include "engine/roles.hpp"
#include "os/library_thread.hpp"
#include "runtime/node_config.hpp"

namespace gridcast::runtime {
namespace {

using engine::Payload;

// Streams of bytes between ranks. Each message ends in its stream's tag.
class Streams {
 public:
  using Tag = std::uint64_t;
  static constexpr Tag kBuffers = UINT64_MAX;  // The others are the channels'.

  Streams(Rank self, Messenger& messenger) : self_(self), messenger_(messenger) {}

  void write(Rank to, Tag tag, std::span<const std::byte> bytes) {
    for (std::size_t at = 0; at < bytes.size(); at += kLongestMessage) {
      const auto piece = bytes.subspan(at, std::min(kLongestMessage, bytes.size() - at));
      Messenger::Message message{to, std::vector<std::byte>(piece.size() + sizeof tag)};
      std::memcpy(fabric::copy_bytes(piece, message.bytes.data()), &tag, sizeof tag);
      to == self_ ? file(message) : messenger_.send(std::move(message));
    }
  }

  bool has(Rank from, Tag tag, std::size_t bytes) { return unread_[{from, tag}].size() >= bytes; }

  void read(Rank from, Tag tag, std::span<std::byte> into) {
    while (!has(from, tag, into.size())) await_more();
    std::deque<std::byte>& unread = unread_[{from, tag}];
    const auto end = unread.begin() + std::ssize(into);
    std::copy(unread.begin(), end, into.data());
    unread.erase(unread.begin(), end);
  }

  void await_more() { file(messenger_.receive()); }

 private:
  static constexpr std::size_t kLongestMessage = 1 << 20;

  void file(const Messenger::Message& message) {
    Tag tag = 0;
    const std::byte* const end = message.bytes.data() + message.bytes.size() - sizeof tag;
    std::memcpy(&tag, end, sizeof tag);
    std::deque<std::byte>& unread = unread_[{message.rank, tag}];
    unread.insert(unread.end(), message.bytes.data(), end);
  }

  Rank self_;
  Messenger& messenger_;
  std::map<std::pair<Rank, Tag>, std::deque<std::byte>> unread_;
};

// One node's program. plan/program.hpp says what its steps mean.
class Run {
 public:
  Run(const plan::Program& program, engine::Buffers& buffers, Streams& streams,
      const std::map<NodeId, Rank>& first_members)
      : program_(program), buffers_(buffers), streams_(streams), first_members_(first_members) {}

  void finish() {
    std::vector<Cursor> cursors(program_.lanes.size());
    for (;;) {
      const std::size_t fired_before = fired_;
      bool all_ended = true;
      for (std::size_t lane = 0; lane < cursors.size(); ++lane) {
        if (!advance(program_.lanes[lane], cursors[lane])) all_ended = false;
      }
      if (all_ended) return;
      if (fired_ == fired_before) streams_.await_more();
    }
  }

 private:
  struct Cursor {
    std::size_t round = 0;
    std::size_t step = 0;
    std::size_t bytes = 0;
  };

  // Returns whether the lane has ended.
  bool advance(const plan::Lane& lane, Cursor& at) {
    for (; at.round < lane.rounds; ++at.round, at.step = 0) {
      for (; at.step < lane.steps.size(); ++at.step, at.bytes = 0) {
        const plan::Range whole = lane.steps[at.step].in_round(at.round);
        while (at.bytes < whole.size) {
          const std::size_t size = std::min(whole.size - at.bytes, program_.packet_bytes);
          if (!fire(lane.steps[at.step], {whole.offset + at.bytes, size})) return false;
          at.bytes += size;
        }
      }
    }
    return true;
  }

  // Does nothing, and says so, unless every source has the bytes.
  bool fire(const plan::Step& step, plan::Range range) {
    for (const plan::Source source : step.sources) {
      if (source < 0) continue;
      const plan::ChannelEnd& channel = program_.recv_channels[source];
      if (!streams_.has(first_members_.at(channel.peer), channel.tag, range.size)) return false;
    }
    Payload value = read(step.sources.front(), range);
    for (std::size_t i = 1; i < step.sources.size(); ++i) {
      value = buffers_.combine(std::move(value), read(step.sources[i], range));
    }
    if (step.keep) buffers_.write_output(range.offset, value);
    for (const std::uint32_t sink : step.sinks) {
      const plan::ChannelEnd& channel = program_.send_channels[sink];
      streams_.write(first_members_.at(channel.peer), channel.tag, value.bytes());
    }
    ++fired_;
    return true;
  }

  Payload read(plan::Source source, plan::Range range) {
    if (source == plan::kInput) return buffers_.read_input(range);
    if (source == plan::kOutput) return buffers_.read_output(range);
    const plan::ChannelEnd& channel = program_.recv_channels[source];
    std::span<std::byte> room;
    Payload payload = Payload::allocate(range.size, room);
    streams_.read(first_members_.at(channel.peer), channel.tag, room);
    return payload;
  }

  const plan::Program& program_;
  engine::Buffers& buffers_;
  Streams& streams_;
  const std::map<NodeId, Rank>& first_members_;
  std::size_t fired_ = 0;
};

// For the node's first member. Each member's input is on its way.
void stand_in_for_node(const engine::CollectiveArgs& issue, const plan::Program& program,
                       const engine::RankMap& rank_map, Rank self, Streams& streams) {
  struct Member {
    engine::CollectiveArgs issue;
    std::vector<std::byte> input;
    std::vector<std::byte> output;
  };
  const std::size_t whole = engine::problem_of(issue, rank_map).bytes;
  std::map<NodeId, Rank> first_members;
  std::map<Rank, Member> members;
  std::vector<engine::LocalCall> calls;
  for (const Rank rank : rank_map.by_node) {
    first_members.try_emplace(rank_map.node_of(rank), rank);
    if (rank_map.node_of(rank) != rank_map.node_of(self)) continue;
    const engine::Role role = engine::role_of(issue.collective, rank == issue.root);
    const auto room_for = [&](engine::Holds holds) {
      if (holds == engine::Holds::nothing) return std::vector<std::byte>();
      return std::vector<std::byte>(holds == engine::Holds::all ? whole
                                                                : engine::block_bytes(issue, rank));
    };
    Member& member = members[rank] = {issue, room_for(role.input), room_for(role.output)};
    streams.read(rank, Streams::kBuffers, member.input);
    member.issue.input = reinterpret_cast<engine::Address>(member.input.data());
    member.issue.output = reinterpret_cast<engine::Address>(member.output.data());
    calls.push_back({static_cast<engine::Slot>(calls.size()), rank, &member.issue});
  }
  engine::LocalMemory memory;
  engine::Buffers buffers(rank_map, calls, memory);
  Run(program, buffers, streams, first_members).finish();
  for (const auto& [rank, member] : members) streams.write(rank, Streams::kBuffers, member.output);
}

std::uint64_t digest_of(const engine::CollectiveArgs& issue, const plan::Program& program) {
  const std::string text = fmt::format(
      "{} {} {} {} {} {} {} {} {} {} {}", name(issue.collective), int(issue.type), issue.element,
      int(issue.op), issue.signature, issue.root, issue.count, fmt::join(issue.counts, ","),
      program.algorithm, program.packet_bytes, program.flows_hash);
  return base::checksum(std::as_bytes(std::span(text)));
}

void run(const engine::NodeConfig& config, const Call& call, const std::vector<Rank>& world_ranks,
         Rank rank, Messenger& messenger) {
  const os::StandardArithmetic arithmetic;
  if (engine::has_trades(call.collective))
    throw std::invalid_argument("an exchange or an all-to-all cannot run without nodes");
  client::CheckedCall checked =
      client::check(call, {.size = int(world_ranks.size()), .rank = rank});
  checked.issue.combine = reinterpret_cast<engine::Address>(&call.combine.function());
  engine::RankMap rank_map(config, config.first_map, engine::RankList(world_ranks));
  if (rank_map.by_node.size() != world_ranks.size()) {
    throw std::invalid_argument("a rank's node is declared dead");
  }
  const NodeId node = rank_map.node_of(rank);
  const plan::Problem problem = engine::problem_of(checked.issue, rank_map);
  const plan::Program program =
      problem.bytes == 0 ? plan::Program() : rank_map.planner.program(problem, node);
  messenger.compare(digest_of(checked.issue, program));

  const Rank first = *std::ranges::find(rank_map.by_node, node,
                                        [&](Rank member) { return rank_map.node_of(member); });
  Streams streams(rank, messenger);
  streams.write(first, Streams::kBuffers, checked.input);
  if (rank == first) stand_in_for_node(checked.issue, program, rank_map, rank, streams);
  streams.read(first, Streams::kBuffers, checked.output);
}

}  // namespace
}  // namespace gridcast::runtime

gridcast::RunWithoutNodes gridcast::without_nodes(const JoinOptions& options) {
  const os::StandardArithmetic arithmetic;
  const config::Settings settings = config::read_settings(options.settings, options.defaults);
  return std::bind_front(runtime::run, runtime::config_of(settings));
}

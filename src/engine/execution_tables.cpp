#include "engine/execution_tables.hpp"

#include <algorithm>

namespace gridcast::engine {

ExecutionTables::ExecutionTables(std::shared_ptr<const plan::Program> program)
    : program_(std::move(program)),
      recv_channels_(program_->recv_channels.size()),
      send_channels_(program_->send_channels.size()),
      cursors_(program_->lanes.size()) {
  const auto list = [](const std::vector<plan::ChannelEnd>& channels, ByName& by_name) {
    by_name.reserve(channels.size());
    for (Index i = 0; i < channels.size(); ++i)
      by_name[channel_name(channels[i].peer, channels[i].tag)] = i;
  };
  list(program_->recv_channels, recv_channel_by_name_);
  list(program_->send_channels, send_channel_by_name_);
  for (Index lane = 0; lane < cursors_.size(); ++lane) survey_lane(lane);
}

void ExecutionTables::survey_lane(Index lane) {
  const plan::Lane& loop = program_->lanes[lane];
  for (const plan::Step& step : loop.steps) {
    for (const Index sink : step.sinks) {
      send_channels_[sink].lane = lane;
      send_channels_[sink].total += step.bytes_over(loop.rounds);
      auto& known = cursors_[lane].send_channels;
      if (std::ranges::find(known, sink) == known.end()) known.push_back(sink);
    }
    for (const plan::Source source : step.sources) {
      if (source < 0) continue;
      recv_channels_[source].lane = lane;
      recv_channels_[source].reader.lengthen(step.bytes_over(loop.rounds));
    }
  }
}

std::size_t ExecutionTables::bytes_to_others(NodeId self) const {
  std::size_t bytes = 0;
  for (Index i = 0; i < send_channels_.size(); ++i)
    bytes += program_->send_channels[i].peer == self ? 0 : send_channels_[i].total;
  return bytes;
}

// The queues of a long call have grown to hold whole windows.
bool ExecutionTables::are_small() const {
  constexpr std::size_t kMostBytes = 1 << 20;
  constexpr std::size_t kMostParts = 256;
  std::size_t bytes = 0;
  for (const SendChannel& channel : send_channels_) bytes += channel.total;
  for (const RecvChannel& channel : recv_channels_) bytes += channel.reader.total();
  return bytes <= kMostBytes &&
         send_channels_.size() + recv_channels_.size() + cursors_.size() <= kMostParts;
}

void ExecutionTables::rewind() {
  for (RecvChannel& channel : recv_channels_) channel.reader.rewind();
  for (SendChannel& channel : send_channels_) {
    channel.writer.rewind();
    channel = {.lane = channel.lane, .writer = std::move(channel.writer), .total = channel.total};
  }
  for (Cursor& cursor : cursors_) cursor = {.send_channels = std::move(cursor.send_channels)};
  ready_for_port_.clear();
  ready_otherwise_.clear();
  unflushed_.clear();
  outboxes_.clear();
}

ExecutionTables SpareTables::take(std::shared_ptr<const plan::Program> program) {
  const auto found = std::ranges::find(spares_, program, &ExecutionTables::program_);
  if (found == spares_.end()) return ExecutionTables(std::move(program));
  return std::move(*found);
}

void SpareTables::keep(ExecutionTables&& used) noexcept try {
  constexpr std::size_t kMostKept = 16;
  if (!used.are_small()) return;
  used.rewind();
  const auto is_taken = [](const ExecutionTables& spare) { return !spare.program_; };
  if (const auto room = std::ranges::find_if(spares_, is_taken); room != spares_.end()) {
    *room = std::move(used);
  } else if (spares_.size() < kMostKept) {
    spares_.push_back(std::move(used));
  } else {
    spares_[replaced_++ % kMostKept] = std::move(used);
  }
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): they are only not kept.
}

}  // namespace gridcast::engine

#include "engine/read_ahead.hpp"

#include <algorithm>

namespace gridcast::engine {
namespace {

// It stays in the cache, and covers the time that a chain of sleeping ranks takes to wake.
constexpr std::size_t kUsualAllowance = 4 << 20;
// So much may be used to give each lane a packet.
constexpr std::size_t kLargestAllowance = 16 << 20;

// Short fragments that follow each other are fetched together, up to so much.
constexpr std::size_t kLongestJoined = 96 << 10;

// On a crowded host a call begins with less, or the first ranks would take the cores from those who
// are to finish its first bytes. It differs from node to node, so that they fetch more in turn.
std::size_t first_allowance_in_crowd(const NodeConfig& config) {
  constexpr double kSeconds = 0.04;
  constexpr double kMost = 1 << 20;
  constexpr std::size_t kTurns = 13;  // A prime, so that the nodes of a row or a column differ.
  const double share = 1 + static_cast<double>(index(config.node) % kTurns) / kTurns;
  return static_cast<std::size_t>(
      std::min(kSeconds * share * config.speed.bytes_per_second, kMost));
}

bool has_come(const Combined& bytes) { return bytes->has_value(); }

// The last fragment takes the block with it, so that it may be its only holder.
Payload take_front(Payload& bytes, std::size_t size) {
  if (size == bytes.size) return std::exchange(bytes, {});
  Payload front = bytes.slice(0, size);
  bytes.offset += size;
  bytes.size -= size;
  return front;
}

bool reads(const plan::Step& step, plan::Source source) {
  return std::ranges::find(step.sources, source) != step.sources.end();
}

}  // namespace

ReadAhead::ReadAhead(std::shared_ptr<const plan::Program> program, Buffers& buffers, Host& host,
                     const NodeConfig& config)
    : program_(std::move(program)),
      buffers_(buffers),
      host_(host),
      lanes_(program_->lanes.size()),
      is_crowded_(config.emulated) {
  std::size_t readers = 0;
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    const plan::Lane& loop = program_->lanes[lane];
    const auto reads_input = [](const plan::Step& step) { return reads(step, plan::kInput); };
    std::ranges::any_of(loop.steps, reads_input) ? ++readers : lanes_[lane].round = loop.rounds;
  }
  const std::size_t copies = std::max<std::size_t>(readers * buffers_.fetches_of_input(), 1);
  if (copies * program_->packet_bytes > kLargestAllowance) return;
  const std::size_t first = is_crowded_ ? first_allowance_in_crowd(config) : kUsualAllowance;
  allowance_ = std::max(first / copies, program_->packet_bytes);
  full_allowance_ = std::max(kUsualAllowance / copies, program_->packet_bytes);
  readers_ = readers;
}

void ReadAhead::start() {
  if (std::exchange(has_started_, true)) return;
  // A fragment of each lane at a time, since that is about the order in which they are needed.
  for (bool has_fetched = true; has_fetched;) {
    has_fetched = false;
    for (std::size_t lane = 0; lane < lanes_.size(); ++lane)
      has_fetched = (lanes_[lane].bytes < allowance_ && fetch_next(lane)) || has_fetched;
  }
}

// Cuts the steps only where Execution does. Returns false after the last.
bool ReadAhead::fetch_next(std::size_t lane) {
  const plan::Lane& loop = program_->lanes[lane];
  Lane& ahead = lanes_[lane];
  while (ahead.rest.size == 0) {
    if (ahead.next_step == loop.steps.size()) ++ahead.round, ahead.next_step = 0;
    if (ahead.round >= loop.rounds) return false;
    const plan::Step& step = loop.steps[ahead.next_step++];
    if (reads(step, plan::kInput)) ahead.rest = step.in_round(ahead.round);
  }
  const std::size_t packet = program_->packet_bytes;
  const std::size_t packets = is_crowded_ ? std::min(allowance_, kLongestJoined) / packet : 1;
  const plan::Range range{ahead.rest.offset,
                          std::min(ahead.rest.size, std::max<std::size_t>(packets, 1) * packet)};
  ahead.rest = {range.end(), ahead.rest.size - range.size};
  host_.keep_in_touch();
  ahead.fetches.push_back(buffers_.fetch_input(range));
  ahead.bytes += range.size;
  return true;
}

bool ReadAhead::has_input(std::size_t lane) {
  Lane& ahead = lanes_[lane];
  if (!ahead.inputs.empty()) return true;
  if (ahead.fetches.empty()) fetch_next(lane);
  if (!std::ranges::all_of(ahead.fetches.front(), has_come)) return false;
  for (const Combined& bytes : ahead.fetches.pop_front())
    ahead.inputs.push_back(std::move(*bytes).value());
  return true;
}

bool ReadAhead::is_ready(std::size_t lane, const plan::Step& step, plan::Range range) {
  if (!has_started_) return false;
  Lane& ahead = lanes_[lane];
  bool is_ready = !step.keep || buffers_.staging()->has_room();
  if (reads(step, plan::kInput)) is_ready = has_input(lane) && is_ready;
  if (reads(step, plan::kOutput) && !buffers_.can_read_output()) {
    if (!ahead.output) ahead.output = buffers_.fetch_output(range);
    is_ready = is_ready && has_come(ahead.output);
  }
  return is_ready;
}

Payload ReadAhead::take_input(std::size_t lane, std::size_t size) {
  Payload fragment = take_front(lanes_[lane].inputs.front(), size);
  note_taken(lane, size);
  return fragment;
}

std::vector<Payload> ReadAhead::take_each_input(std::size_t lane, std::size_t size) {
  std::vector<Payload> fragments;
  for (Payload& input : lanes_[lane].inputs) fragments.push_back(take_front(input, size));
  note_taken(lane, size);
  return fragments;
}

// It fetches more in batches, since each may have to wake the ranks.
void ReadAhead::note_taken(std::size_t lane, std::size_t size) {
  Lane& ahead = lanes_[lane];
  if (ahead.inputs.front().size == 0) ahead.inputs.clear();
  ahead.bytes -= size;
  allowance_ = std::min(full_allowance_, allowance_ + size / (2 * readers_));
  if (ahead.bytes > (is_crowded_ ? allowance_ / 2 : allowance_ / 4 * 3)) return;
  while (ahead.bytes < allowance_ && fetch_next(lane)) {
  }
}

Payload ReadAhead::take_output(std::size_t lane, plan::Range range) {
  const Combined bytes = std::exchange(lanes_[lane].output, nullptr);
  return bytes ? std::move(*bytes).value() : buffers_.read_output(range);
}

void ReadAhead::list_working_set(std::size_t lane, base::WorkingSet& set) const {
  const Lane& ahead = lanes_[lane];
  set.add(*this);
  set.add(ahead);
  if (!ahead.inputs.empty()) set.add_bytes(ahead.inputs.front().block.get(), 1);
}

}  // namespace gridcast::engine

#include "engine/read_ahead.hpp"

#include <algorithm>

namespace gridcast::engine {
namespace {

// It stays in the cache, and covers the time that a chain of sleeping ranks takes to wake.
constexpr std::size_t kUsualAllowance = 4 << 20;
// On a crowded host a call begins with less, or the first ranks would take the cores from those who
// are to finish its first bytes.
constexpr std::size_t kFirstAllowance = 1 << 20;
// So much may be used to give each lane a packet.
constexpr std::size_t kLargestAllowance = 16 << 20;

bool reads(const plan::Step& step, plan::Source source) {
  return std::ranges::find(step.sources, source) != step.sources.end();
}

}  // namespace

ReadAhead::ReadAhead(std::shared_ptr<const plan::Program> program, Buffers& buffers, Host& host,
                     bool starts_small)
    : program_(std::move(program)), buffers_(buffers), host_(host), lanes_(program_->lanes.size()) {
  std::size_t readers = 0;
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    const plan::Lane& loop = program_->lanes[lane];
    const auto reads_input = [](const plan::Step& step) { return reads(step, plan::kInput); };
    std::ranges::any_of(loop.steps, reads_input) ? ++readers : lanes_[lane].round = loop.rounds;
  }
  const std::size_t copies = std::max<std::size_t>(readers * buffers_.fetches_of_input(), 1);
  if (copies * program_->packet_bytes > kLargestAllowance) return;
  allowance_ =
      std::max((starts_small ? kFirstAllowance : kUsualAllowance) / copies, program_->packet_bytes);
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

// Cuts the steps into the fragments that Execution does. Returns false after the last.
bool ReadAhead::fetch_next(std::size_t lane) {
  const plan::Lane& loop = program_->lanes[lane];
  Lane& ahead = lanes_[lane];
  while (ahead.rest.size == 0) {
    if (ahead.next_step == loop.steps.size()) ++ahead.round, ahead.next_step = 0;
    if (ahead.round >= loop.rounds) return false;
    const plan::Step& step = loop.steps[ahead.next_step++];
    if (reads(step, plan::kInput)) ahead.rest = step.in_round(ahead.round);
  }
  const plan::Range range{ahead.rest.offset, std::min(ahead.rest.size, program_->packet_bytes)};
  ahead.rest = {range.end(), ahead.rest.size - range.size};
  host_.keep_in_touch();
  ahead.fragments.push_back(buffers_.fetch_input(range));
  ahead.bytes += range.size;
  return true;
}

// In batches, since each may have to wake the ranks.
void ReadAhead::top_up(std::size_t lane) {
  if (lanes_[lane].bytes > allowance_ / 4 * 3) return;
  while (lanes_[lane].bytes < allowance_ && fetch_next(lane)) {
  }
}

bool ReadAhead::is_ready(std::size_t lane, const plan::Step& step, plan::Range range) {
  if (!has_started_) return false;
  Lane& ahead = lanes_[lane];
  const auto has_come = [](const Combined& bytes) { return bytes->has_value(); };
  bool is_ready = !step.keep || buffers_.staging()->has_room();
  if (reads(step, plan::kInput)) {
    if (ahead.fragments.empty()) fetch_next(lane);
    is_ready = is_ready && std::ranges::all_of(ahead.fragments.front(), has_come);
  }
  if (reads(step, plan::kOutput) && !buffers_.can_read_output()) {
    if (!ahead.output) ahead.output = buffers_.fetch_output(range);
    is_ready = is_ready && has_come(ahead.output);
  }
  return is_ready;
}

std::vector<Payload> ReadAhead::take_input(std::size_t lane) {
  std::vector<Payload> inputs;
  for (const Combined& bytes : lanes_[lane].fragments.pop_front())
    inputs.push_back(std::move(*bytes).value());
  lanes_[lane].bytes -= inputs.front().size;
  allowance_ = std::min(full_allowance_, allowance_ + inputs.front().size / (2 * readers_));
  top_up(lane);
  return inputs;
}

Payload ReadAhead::take_output(std::size_t lane, plan::Range range) {
  const Combined bytes = std::exchange(lanes_[lane].output, nullptr);
  return bytes ? std::move(*bytes).value() : buffers_.read_output(range);
}

}  // namespace gridcast::engine

#include "verifier/symbolic_run.hpp"

#include <algorithm>

namespace gridcast::verifier {

SymbolicRun::SymbolicRun(const ProcessNetwork& network, const Specification& specification,
                         TermTable& terms, LinkTurns& turns)
    : network_(network),
      specification_(specification),
      terms_(terms),
      turns_(turns),
      streams_(network.channels().size()),
      outputs_(network.members().size()) {
  for (LaneId lane = 0; lane < network.lanes().size(); ++lane) {
    cursors_.push_back({.lane = lane, .member = network.lanes()[lane].member});
    runnable_.push_back(lane);
  }
  for (; !runnable_.empty(); runnable_.pop_front()) advance(cursors_[runnable_.front()]);
  check_finished();
}

void SymbolicRun::advance(Cursor& cursor) {
  const plan::Lane& lane = *network_.lanes()[cursor.lane].lane;
  for (; cursor.round < lane.rounds; ++cursor.round, cursor.step = 0) {
    for (; cursor.step < lane.steps.size(); ++cursor.step, cursor.done = 0) {
      cursor.wait = work_through(cursor, lane.steps[cursor.step]);
      if (cursor.wait) return;
    }
  }
}

std::optional<SymbolicRun::Wait> SymbolicRun::work_through(Cursor& cursor, const plan::Step& step) {
  const plan::Range range = step.in_round(cursor.round);
  while (cursor.done < range.size) {
    const std::size_t size = std::min(network_.packet_bytes(), range.size - cursor.done);
    if (const auto wait = obstacle(cursor, step, size)) return wait;
    fire(cursor, step, {range.offset + cursor.done, size});
    cursor.done += size;
  }
  return step.await_delivery && range.size > 0 ? await_delivery(cursor, step) : std::nullopt;
}

std::optional<SymbolicRun::Wait> SymbolicRun::obstacle(const Cursor& cursor, const plan::Step& step,
                                                       std::size_t size) const {
  for (const plan::Source source : step.sources) {
    if (source < 0) continue;
    const ChannelId recv_channel = member(cursor).recv_channels[source];
    if (streams_[recv_channel].held < size) return Wait{Wait::For::bytes, recv_channel};
  }
  for (const std::uint32_t sink : step.sinks) {
    const ChannelId send_channel = member(cursor).send_channels[sink];
    if (streams_[send_channel].held + size >
        network_.channels()[send_channel].send_channel->window) {
      return Wait{Wait::For::room, send_channel};
    }
  }
  return std::nullopt;
}

std::optional<SymbolicRun::Wait> SymbolicRun::await_delivery(Cursor& cursor,
                                                             const plan::Step& step) {
  const std::vector<ChannelId>& send_channels = member(cursor).send_channels;
  for (const std::uint32_t sink : step.sinks) {
    if (streams_[send_channels[sink]].held > 0)
      return Wait{Wait::For::delivery, send_channels[sink]};
  }
  begin_event(cursor);
  for (const std::uint32_t sink : step.sinks)
    learn(cursor, streams_[send_channels[sink]].last_read);
  return std::nullopt;
}

// Room in a window orders nothing here, since the engine may allow more than the window.
void SymbolicRun::fire(Cursor& cursor, const plan::Step& step, plan::Range fragment) {
  begin_event(cursor);
  Pieces result = read(cursor, step.sources.front(), fragment);
  for (std::size_t i = 1; i < step.sources.size(); ++i) {
    result = combine(result, read(cursor, step.sources[i], fragment));
  }
  for (const std::uint32_t sink : step.sinks)
    send(cursor, member(cursor).send_channels[sink], result);
  if (step.keep) keep(cursor, fragment, result);
}

void SymbolicRun::begin_event(Cursor& cursor) {
  if (events_ == UINT32_MAX) reject(Flaw::malformed, "too many fragments to verify");
  turns_.follows(cursor.now.event, ++events_);
  cursor.now.event = events_;
}

void SymbolicRun::learn(Cursor& cursor, Moment earlier) {
  turns_.follows(earlier.event, cursor.now.event);
  cursor.now.depth = std::max(cursor.now.depth, earlier.depth);
}

SymbolicRun::Pieces SymbolicRun::read(Cursor& cursor, plan::Source source, plan::Range fragment) {
  if (source == plan::kOutput) return read_kept(cursor, fragment);
  if (source != plan::kInput)
    return receive(cursor, member(cursor).recv_channels[source], fragment.size);
  if (!specification_.holds(cursor.member, fragment)) {
    reject(Flaw::out_of_bounds, "{} reads {}, which its input does not hold", describe_step(cursor),
           describe(fragment));
  }
  return {{fragment.offset, fragment.size, TermTable::input(cursor.member)}};
}

SymbolicRun::Pieces SymbolicRun::read_kept(const Cursor& cursor, plan::Range fragment) const {
  Pieces pieces;
  for (plan::Range rest = fragment; rest.size > 0;) {
    const auto found = outputs_[cursor.member].read(rest);
    if (!found || found->lane != cursor.lane) {
      reject(Flaw::out_of_bounds, "{} reads {} of the output, which that lane has not kept",
             describe_step(cursor), describe(rest));
    }
    pieces.push_back(found->piece);
    rest = {found->end(), rest.end() - found->end()};
  }
  return pieces;
}

SymbolicRun::Pieces SymbolicRun::receive(Cursor& cursor, ChannelId channel, std::size_t size) {
  Stream& stream = streams_[channel];
  stream.held -= size;
  Pieces pieces;
  while (size > 0) {
    auto& [front, arrival] = stream.queue.front();
    const TermRange taken = front.part(0, std::min(size, front.size));
    if (!pieces.empty() && taken.continues(pieces.back())) {
      pieces.back().size += taken.size;
    } else {
      pieces.push_back(taken);
    }
    learn(cursor, arrival);
    size -= taken.size;
    front = front.part(taken.size, front.size - taken.size);
    if (front.size == 0) stream.queue.pop_front();
  }
  stream.last_read = cursor.now;
  if (stream.held == 0) turns_.drained(channel, cursor.now.event);
  wake(network_.channels()[channel].writer, channel);
  return pieces;
}

SymbolicRun::Pieces SymbolicRun::combine(const Pieces& left, const Pieces& right) {
  Pieces result;
  auto other = right.begin();
  std::size_t other_done = 0;
  for (const TermRange& piece : left) {
    for (std::size_t done = 0; done < piece.size;) {
      TermRange part = piece.part(done, std::min(piece.size - done, other->size - other_done));
      const bool aligned = part.origin == other->origin + other_done;
      part.term = aligned ? terms_.combine(piece.term, other->term) : kGarbage;
      result.push_back(part);
      done += part.size;
      other_done += part.size;
      if (other_done == other->size) {
        ++other;
        other_done = 0;
      }
    }
  }
  return result;
}

void SymbolicRun::send(const Cursor& cursor, ChannelId channel, const Pieces& pieces) {
  const ProcessNetwork::Channel& ends = network_.channels()[channel];
  Stream& stream = streams_[channel];
  const Moment arrival{cursor.now.event, cursor.now.depth + (ends.from == ends.to() ? 0 : 1)};
  if (stream.carried.fragments++ == 0) stream.carried.stage = arrival.depth;
  for (const TermRange& piece : pieces) {
    stream.queue.push_back({piece, arrival});
    stream.held += piece.size;
    stream.carried.bytes += piece.size;
  }
  turns_.sent(channel, cursor.now.event);
  wake(ends.reader, channel);
}

void SymbolicRun::keep(const Cursor& cursor, plan::Range fragment, const Pieces& pieces) {
  if (!specification_.has_room(cursor.member, fragment)) {
    reject(Flaw::out_of_bounds, "{} keeps {}, for which its output has no room",
           describe_step(cursor), describe(fragment));
  }
  std::size_t offset = fragment.offset;
  for (const TermRange& piece : pieces) {
    if (const auto other = outputs_[cursor.member].write({offset, piece, cursor.lane})) {
      reject(Flaw::race, "{} keeps {}, some of which {} keeps too", describe_step(cursor),
             describe(fragment), network_.describe_lane(*other));
    }
    offset += piece.size;
  }
}

void SymbolicRun::wake(LaneId lane, ChannelId channel) {
  std::optional<Wait>& wait = cursors_[lane].wait;
  if (!wait || wait->channel != channel) return;
  wait.reset();
  runnable_.push_back(lane);
}

void SymbolicRun::check_finished() const {
  for (const Cursor& cursor : cursors_) {
    if (cursor.wait) reject_deadlock(cursor.lane);
  }
  for (ChannelId channel = 0; channel < streams_.size(); ++channel) {
    if (streams_[channel].held > 0) {
      reject(Flaw::undrained, "the last {} bytes of {} are never read", streams_[channel].held,
             network_.describe_channel(channel));
    }
  }
}

// Most stuck lanes are victims. Their waits lead to a cycle, or to a lane that has finished.
void SymbolicRun::reject_deadlock(LaneId stuck) const {
  constexpr std::array kWaitsFor = {"bytes from", "room in", "delivery of"};
  constexpr std::ptrdiff_t kMostShown = 6;
  std::vector<std::string> waits;
  std::map<LaneId, std::size_t> places;
  for (auto wait = cursors_[stuck].wait; wait && places.try_emplace(stuck, waits.size()).second;
       wait = cursors_[stuck].wait) {
    waits.push_back(fmt::format("{} waits for {} {}", describe_step(cursors_[stuck]),
                                kWaitsFor[static_cast<std::size_t>(wait->what)],
                                network_.describe_channel(wait->channel)));
    const ProcessNetwork::Channel& channel = network_.channels()[wait->channel];
    stuck = wait->what == Wait::For::bytes ? channel.writer : channel.reader;
  }
  if (!cursors_[stuck].wait) {
    reject(Flaw::deadlock, "{}, whose other end has finished", waits.back());
  }
  const auto cycle = waits.begin() + places[stuck];
  const auto self = cycle + std::min(kMostShown, waits.end() - cycle);
  reject(Flaw::deadlock, "a cycle of {} waits: {}", waits.end() - cycle,
         fmt::join(cycle, self, "; "));
}

std::string SymbolicRun::describe_step(const Cursor& cursor) const {
  return fmt::format("step {} in round {} of {}", cursor.step, cursor.round,
                     network_.describe_lane(cursor.lane));
}

}  // namespace gridcast::verifier

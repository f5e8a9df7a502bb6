#include "engine/execution.hpp"

#include <algorithm>
#include <ranges>

#include "base/invariant.hpp"

namespace gridcast::engine {
namespace {

// Keeps heartbeats and the router going through a long local copy.
constexpr std::size_t kWorkPerRun = 2 << 20;
constexpr std::size_t kWorkPerFragment = 512;

}  // namespace

Execution::Execution(std::shared_ptr<const plan::Program> program, Buffers buffers,
                     fabric::Label label, NodeContext& context)
    : ExecutionTables(context.spare_tables.take(std::move(program))),
      buffers_(std::move(buffers)),
      label_(label),
      context_(context),
      self_(context.config.node),
      router_(context.router),
      unfinished_lanes_(cursors_.size()),
      real_bytes_to_send_(context.config.emulated ? 0 : bytes_to_others(self_)) {
  if (buffers_.open_staging())
    read_ahead_ = std::make_unique<ReadAhead>(program_, buffers_, context.host, context.config);
  for (Index i = 0; i < recv_channels_.size() && program_->borrows_links; ++i) {
    // The first credit tells the writer that the route delivers.
    if (program_->recv_channels[i].route.hops() > 1) recv_channels_[i].reader.credit_first_byte();
  }
  for (Index lane = 0; lane < cursors_.size(); ++lane) {
    seek(lane);
    wake(lane);
  }
  note_routes();
}

Execution::~Execution() {
  time_port(0, 0);
  context_.spare_tables.keep(std::move(*this));
}

void Execution::resume(std::shared_ptr<const plan::Program> rerouted) {
  const auto same_channel = [](const plan::ChannelEnd& one, const plan::ChannelEnd& other) {
    return one.peer == other.peer && one.tag == other.tag && one.window == other.window;
  };
  GRIDCAST_ASSERT(
      std::ranges::equal(program_->recv_channels, rerouted->recv_channels, same_channel) &&
      std::ranges::equal(program_->send_channels, rerouted->send_channels, same_channel));
  program_ = std::move(rerouted);
  borrows_no_links_ = false;
  note_routes();
  outboxes_.clear();
  for (SendChannel& send_channel : send_channels_) send_channel.writer.on_new_map();
  for (Index i = 0; i < recv_channels_.size(); ++i) recv_channels_[i].reader.on_new_map(inlet(i));
}

// Moves on to the first step, from the cursor's own, that has any bytes.
void Execution::seek(Index lane) {
  const plan::Lane& loop = program_->lanes[lane];
  Cursor& cursor = cursors_[lane];
  for (; cursor.round < loop.rounds; ++cursor.round, cursor.step = 0) {
    for (; cursor.step < loop.steps.size(); ++cursor.step) {
      cursor.rest = loop.steps[cursor.step].in_round(cursor.round);
      if (cursor.rest.size > 0) return;
    }
  }
}

const plan::Step& Execution::step_of(Index lane) const {
  return program_->lanes[lane].steps[cursors_[lane].step];
}

bool Execution::can_fire(Index lane) {
  Cursor& cursor = cursors_[lane];
  // Its sinks had room when it began, and no other lane writes to them.
  if (cursor.combined) return cursor.combined->has_value();
  if (cursor.awaiting) {
    const auto is_read = [&](Index sink) {
      return send_channels_[sink].writer.credited() == send_channels_[sink].written;
    };
    const plan::Step& step = program_->lanes[lane].steps[*cursor.awaiting];
    if (!std::ranges::all_of(step.sinks, is_read)) return false;
    cursor.awaiting.reset();
  }
  if (cursor.rest.size == 0) {
    if (!std::exchange(cursor.finished, true)) --unfinished_lanes_;
    return false;
  }
  const std::size_t size = std::min(cursor.rest.size, program_->packet_bytes);
  const auto has_bytes = [&](plan::Source source) {
    return source < 0 || recv_channels_[source].reader.readable() >= size;
  };
  const auto takes_it = [&](Index sink) { return has_room(sink, size); };
  const plan::Step& step = step_of(lane);
  return std::ranges::all_of(step.sources, has_bytes) &&
         std::ranges::all_of(step.sinks, takes_it) && (!read_ahead_ || ranks_are_ready(lane, size));
}

bool Execution::has_room(Index sink, std::size_t size) const {
  const SendChannel& channel = send_channels_[sink];
  return channel.writer.has_room(program_->send_channels[sink], channel.written + size);
}

bool Execution::ranks_are_ready(Index lane, std::size_t size) {
  Cursor& cursor = cursors_[lane];
  if (read_ahead_->is_ready(lane, step_of(lane), {cursor.rest.offset, size})) return true;
  if (!std::exchange(cursor.awaits_ranks, true)) awaiting_ranks_.push_back(lane);
  return false;
}

// Returns whether to run again at once.
bool Execution::hear_ranks() {
  read_ahead_->start();
  const bool has_changed = buffers_.staging()->advance(unfinished_lanes_ == 0);
  for (const Index lane : std::exchange(awaiting_ranks_, {})) {
    cursors_[lane].awaits_ranks = false;
    wake(lane);
  }
  return has_changed;
}

void Execution::wake(Index lane) {
  if (cursors_[lane].queued || !can_fire(lane)) return;
  cursors_[lane].queued = true;
  enqueue(lane);
}

// A pace follows from `bandwidth`, which is only an estimate of real links and no limit on them.
// It is for plain bytes, so it quickens as far as the call's packets have shrunk.
bool Execution::is_early(Index lane) {
  if (!context_.config.emulated) return false;
  const plan::Lane& loop = program_->lanes[lane];
  Duration wait = loop.pace * cursors_[lane].round;
  if (loop.paces_steps) wait += loop.pace * cursors_[lane].step / loop.steps.size();
  if (sent_bytes_ < plain_bytes_)
    wait = std::chrono::round<Duration>(
        wait * (static_cast<double>(sent_bytes_) / static_cast<double>(plain_bytes_)));
  return wait > Duration{} && (started_ == kNever || !router_.has_come(started_ + wait));
}

void Execution::enqueue(Index lane) {
  if (is_early(lane)) return early_.push_back(lane);
  const bool needs_port = std::ranges::any_of(
      step_of(lane).sinks, [&](Index sink) { return program_->send_channels[sink].peer != self_; });
  if (!needs_port) return ready_otherwise_.push_back(lane);
  const auto priority = [&](Index of) { return program_->lanes[of].priority; };
  std::size_t place = ready_for_port_.size();
  while (place > 0 && priority(ready_for_port_[place - 1]) < priority(lane)) --place;
  ready_for_port_.insert(place, lane);
}

// With one port, a lane has its turn only when the port can take its packet. With four, a link that
// is busy must not hold up the lanes of the others. So every lane goes on as far as its credit
// reaches, and the packets wait in the outboxes.
bool Execution::run() {
  work_ = 0;
  started_ = std::min(started_, router_.now());
  for (const Index lane : std::exchange(early_, {})) enqueue(lane);
  std::erase_if(combining_, [&](Index lane) {
    wake(lane);
    return !cursors_[lane].combined || cursors_[lane].queued;
  });
  if (read_ahead_) hear_ranks();
  std::optional<Departure> open;
  while (work_ < kWorkPerRun) {
    if ((empty_outboxes(open) || router_.ports() > 1) && !ready_for_port_.empty()) {
      take_turn(ready_for_port_.pop_front());
      continue;
    }
    depart(open);
    if (ready_otherwise_.empty()) return read_ahead_ && hear_ranks();
    take_turn(ready_otherwise_.pop_front());
  }
  depart(open);
  return true;
}

void Execution::post(Index send_channel, KeptPacket packet) {
  const plan::ChannelEnd& channel = program_->send_channels[send_channel];
  const Route* route = &channel.route;
  Index path = 0;
  if (channel.split) {
    path = next_path(*channel.split);
    dealt_[*channel.split][path] += packet.payload.size;
    route = &program_->splits[*channel.split][path].route;
  }
  if (router_.ports() == 1)
    return outboxes_.push(route->front(), {send_channel, path, std::move(packet)});
  const std::uint64_t rank = rank_of(send_channel, packet);
  outboxes_.push_ranked(route->front(), rank, {send_channel, path, std::move(packet)});
}

// With four ports. Of the lanes with the highest priority, the stream that is furthest behind goes
// first, so that all end together. In the order of arrival, a tree's leaves, which always have a
// window ready, would hold up the packets that others are waiting for.
std::uint64_t Execution::rank_of(Index to, const KeptPacket& packet) const {
  constexpr std::uint64_t kWhole = 1ULL << 32U;
  const SendChannel& send_channel = send_channels_[to];
  const double progress =
      static_cast<double>(packet.position) / static_cast<double>(send_channel.total);
  return (UINT16_MAX - program_->lanes[send_channel.lane].priority) * kWhole +
         static_cast<std::uint64_t>(progress * kWhole);
}

// See fabric::Packet::progress. A lane that has priority waits for no other.
std::uint8_t Execution::progress_of(Index to, const KeptPacket& packet) const {
  const SendChannel& send_channel = send_channels_[to];
  if (program_->lanes[send_channel.lane].priority > 0) return 0;
  return packet.position * (UINT8_MAX + 1) / send_channel.total;
}

// Paths are dealt in the order of sending, so those that wait are dealt theirs again.
void Execution::post_first(Index send_channel, KeptPacket packet) {
  std::vector<Outgoing> waiting;
  outboxes_.offer([&](Direction /*link*/, Outgoing& outgoing) {
    if (const auto split = program_->send_channels[outgoing.send_channel].split)
      dealt_[*split][outgoing.path] -= outgoing.packet.payload.size;
    waiting.push_back(std::move(outgoing));
    return fabric::kNoLinks;
  });
  post(send_channel, std::move(packet));
  for (Outgoing& outgoing : waiting) post(outgoing.send_channel, std::move(outgoing.packet));
}

bool Execution::empty_outboxes(std::optional<Departure>& open) {
  return outboxes_.empty() || outboxes_.offer([&](Direction link, Outgoing& next) {
    return try_to_send(link, next, open);
  });
}

fabric::LinkSet Execution::try_to_send(Direction link, Outgoing& outgoing,
                                       std::optional<Departure>& open) {
  auto& [send_channel, turn, packet] = outgoing;
  const plan::ChannelEnd& channel = program_->send_channels[send_channel];
  const plan::SplitPath* path = channel.split ? &program_->splits[*channel.split][turn] : nullptr;
  const Route& route = path ? path->route : channel.route;
  const bool relayed =
      (path ? path->relayed : channel.relayed) || (borrows_no_links_ && route.hops() > 1);
  const fabric::Kind kind = relayed ? fabric::Kind::relayed : fabric::Kind::data;
  if (open && (open->packet.route != route || open->packet.kind != kind || packet.goes_raw))
    depart(open);

  const bool is_untried = send_channels_[send_channel].writer.credited() == 0 && route.hops() > 1;
  const bool has_four_ports = router_.ports() > 1;
  const std::uint8_t progress = has_four_ports ? progress_of(send_channel, packet) : 0;
  if (has_four_ports) router_.send_relays_before({label_, progress}, link);
  if ((is_untried && bytes_for_untried_routes_ == 0) ||
      (!open && !router_.port_takes(label_.owner, link)))
    return router_.links_beside(link);

  if (is_untried)
    bytes_for_untried_routes_ -= std::min(bytes_for_untried_routes_, packet.payload.size);
  if (!open) {
    open = {.packet = {.kind = kind, .is_bulk = is_bulk(), .progress = progress, .route = route}};
  }
  add_to(*open, send_channel, packet);
  if (!waits_for_more(*open)) depart(open);
  return fabric::kNoLinks;
}

// A shorter call's time is mostly latency, and says little of the port.
void Execution::time_port(std::size_t plain_bytes, std::size_t sent_bytes) {
  if (real_bytes_to_send_ >= plan::kMaxPacketBytes && started_ != kNever)
    context_.coder.time_port(plain_bytes, sent_bytes, started_, router_.now());
}

// Short packets gain by threads only if there are many. A driver knows nothing of how long the
// node's own bytes last.
bool Execution::is_bulk() const {
  constexpr std::size_t kShortPacket = 40 << 10;
  const std::size_t least = program_->packet_bytes < kShortPacket ? 4 * kBulkBytes : kBulkBytes;
  return real_bytes_to_send_ >= least && !buffers_.are_the_nodes_own();
}

// The one that is furthest behind its share, so that each path's packets are evenly spaced.
std::size_t Execution::next_path(std::size_t split) const {
  const std::vector<plan::SplitPath>& paths = program_->splits[split];
  const auto due = [&](std::size_t path) {
    return (dealt_[split][path] + program_->packet_bytes / 2) / paths[path].parts;
  };
  return std::ranges::min(std::views::iota(std::size_t{0}, paths.size()), {}, due);
}

// A turn lasts until it has filled a packet, so that short fragments share one.
void Execution::take_turn(Index lane) {
  const std::size_t until = work_ + program_->packet_bytes;
  const auto next_fits = [&] {
    return work_ + std::min(cursors_[lane].rest.size, program_->packet_bytes) <= until &&
           program_->lanes[lane].shares_packets;
  };
  do {
    fire(lane);
  } while (outboxes_.empty() && can_fire(lane) && next_fits());
  for (const Index send_channel : unflushed_) flush(send_channel);
  unflushed_.clear();
  cursors_[lane].queued = false;
  wake(lane);
  note_next_uses(lane);
}

void Execution::fire(Index lane) {
  context_.host.keep_in_touch();
  Cursor& cursor = cursors_[lane];
  const plan::Step& step = step_of(lane);
  const plan::Range range{cursor.rest.offset, std::min(cursor.rest.size, program_->packet_bytes)};
  const std::optional<Payload> value = value_of(lane, range);
  if (!value) return combining_.push_back(lane);
  cursor.rest = {range.end(), cursor.rest.size - range.size};
  const bool ends_step = cursor.rest.size == 0;

  if (cursor.in_output > 0) {
    cursor.in_output -= range.size;
  } else if (step.keep) {
    release_output(lane, range);
    buffers_.write_output(range.offset, *value);
  }
  // A view of the input costs nothing to hold.
  const auto output_offset = step.keep && value->block && buffers_.can_read_output()
                                 ? std::optional(range.offset)
                                 : std::nullopt;
  for (const Index sink : step.sinks)
    write(sink, *value, output_offset, ends_step && step.await_delivery);
  work_ += std::max(range.size, std::min(kWorkPerFragment, program_->packet_bytes / 64));

  if (!ends_step) return;
  if (step.await_delivery) cursor.awaiting = cursor.step;
  ++cursor.step;
  seek(lane);
}

// Nothing while a custom operation is at work on it. Only this lane waits for that.
std::optional<Payload> Execution::value_of(Index lane, plan::Range range) {
  const plan::Step& step = step_of(lane);
  if (!buffers_.runs_custom_operation(step)) {
    Payload value = read(lane, step.sources.front(), range);
    for (std::size_t i = 1; i < step.sources.size(); ++i) {
      value = buffers_.combine(std::move(value), read(lane, step.sources[i], range));
    }
    return value;
  }
  Combined& combined = cursors_[lane].combined;
  if (!combined) {
    Operands operands;
    for (const plan::Source source : step.sources) {
      operands.push_back(source != plan::kInput ? std::vector{read(lane, source, range)}
                         : read_ahead_          ? read_ahead_->take_each_input(lane, range.size)
                                                : buffers_.read_each_input(range));
    }
    combined = buffers_.start_combining(operands);
  }
  return combined->has_value() ? *std::exchange(combined, nullptr) : std::nullopt;
}

Payload Execution::read(Index lane, plan::Source source, plan::Range range) {
  if (source == plan::kInput)
    return read_ahead_ ? read_ahead_->take_input(lane, range.size) : buffers_.read_input(range);
  if (source == plan::kOutput)
    return read_ahead_ ? read_ahead_->take_output(lane, range) : buffers_.read_output(range);
  return take(source, range.size);
}

Payload Execution::take(Index from, std::size_t size) {
  ChannelReader& reader = recv_channels_[from].reader;
  boost::container::small_vector<Payload, 2> parts;
  for (std::size_t wanted = size; wanted > 0; wanted -= parts.back().size)
    parts.push_back(reader.read(wanted));
  if (const auto own = reader.return_credit(inlet(from), program_->packet_bytes))
    grant(self_, *own);
  return buffers_.join({parts.data(), parts.size()});
}

// A sum may write over a partial result that it has sent. Only one lane ever writes these bytes.
void Execution::release_output(Index lane, plan::Range range) {
  const auto overlaps = [&](std::optional<std::size_t> offset, std::size_t size) {
    return offset && *offset < range.end() && range.offset < *offset + size;
  };
  Cursor& cursor = cursors_[lane];
  const bool is_new = range.offset >= cursor.output_end;
  cursor.output_end = std::max(cursor.output_end, range.end());
  if (is_new) return;
  for (const Index to : cursor.send_channels) {
    SendChannel& send_channel = send_channels_[to];
    if (overlaps(send_channel.unsent_output_offset, send_channel.unsent_bytes()))
      send_channel.unsent_output_offset.reset();
    if (range.offset >= send_channel.kept_output_end) continue;
    for (KeptPacket& kept : send_channel.writer.kept()) {
      if (overlaps(kept.output_offset, kept.payload.size)) kept = with_its_bytes(kept);
    }
  }
}

KeptPacket Execution::with_its_bytes(const KeptPacket& kept) {
  if (!kept.output_offset) return kept;
  return {.payload = buffers_.read_output({*kept.output_offset, kept.payload.size}),
          .position = kept.position,
          .awaited = kept.awaited,
          .follower = kept.follower};
}

void Execution::write(Index to, const Payload& payload, std::optional<std::size_t> output_offset,
                      bool awaited) {
  SendChannel& send_channel = send_channels_[to];
  if (send_channel.unsent_bytes() + payload.size > program_->packet_bytes) flush(to);
  std::optional<std::size_t>& first = send_channel.unsent_output_offset;
  if (send_channel.unsent.empty()) {
    first = output_offset;
  } else if (first && output_offset != *first + send_channel.unsent_bytes()) {
    first.reset();
  }
  send_channel.written += payload.size;
  send_channel.awaited = awaited;
  const bool is_due = awaited || send_channel.unsent_bytes() == program_->packet_bytes;
  if (is_due && send_channel.unsent.empty()) return send(to, payload);
  send_channel.unsent.push_back(payload);
  if (is_due) return flush(to);
  if (send_channel.unsent.size() == 1) unflushed_.push_back(to);
}

void Execution::flush(Index to) {
  auto& unsent = send_channels_[to].unsent;
  if (unsent.empty()) return;
  Payload payload = buffers_.join({unsent.data(), unsent.size()});
  unsent.clear();
  send(to, std::move(payload));
}

// All that has been written and not yet sent.
void Execution::send(Index to, Payload payload) {
  SendChannel& send_channel = send_channels_[to];
  KeptPacket packet = send_channel.writer.next_packet(std::move(payload), send_channel.awaited);
  if (program_->send_channels[to].peer == self_)
    return void(deliver(self_, packet.label(outlet(to)), packet.payload));
  if (outlives_buffers_) packet.payload = packet.payload.owned();
  if (!send_channel.writer.awaits_resend()) post(to, packet);
  if (!outlives_buffers_) packet.output_offset = send_channel.unsent_output_offset;
  if (packet.output_offset) {
    packet.payload = {.size = packet.payload.size};
    send_channel.kept_output_end =
        std::max(send_channel.kept_output_end, *packet.output_offset + packet.payload.size);
  }
  send_channel.writer.kept().push_back(std::move(packet));
}

void Execution::on_packet(fabric::Packet&& packet) {
  const Opcode opcode = opcode_of(packet);
  if (opcode == Opcode::credit) return grant(packet.source, packet.label);
  if (opcode == Opcode::resend) return on_resend(packet);
  if (opcode != Opcode::bundle)
    return void(deliver(packet.source, packet.label, std::move(packet.payload)));
  for (auto& [label, payload] : unbundle(packet.label, packet.payload)) {
    if (!deliver(packet.source, label, std::move(payload))) return;
  }
}

// False if it is lost.
bool Execution::deliver(NodeId from, const fabric::Label& label, Payload payload) {
  const auto found = recv_channel_by_name_.find(channel_name(from, label.tag));
  if (found == recv_channel_by_name_.end()) return true;
  auto& [lane, reader] = recv_channels_[found->second];
  Payload plain = decode_to_output(found->second, label, payload);
  const std::size_t in_output = plain.size;
  const auto arrival =
      in_output > 0 ? reader.on_data(inlet(found->second), as_decoded(label), std::move(plain))
                    : reader.on_data(inlet(found->second), label, std::move(payload));
  if (arrival == ChannelReader::Arrival::can_be_read) cursors_[lane].in_output += in_output;
  if (arrival == ChannelReader::Arrival::can_be_read) wake(lane);
  return arrival != ChannelReader::Arrival::is_lost;
}

void Execution::grant(NodeId from, const fabric::Label& label) {
  const auto found = send_channel_by_name_.find(channel_name(from, label.tag));
  if (found == send_channel_by_name_.end()) return;
  SendChannel& send_channel = send_channels_[found->second];
  if (send_channel.writer.on_credit(label)) wake(send_channel.lane);
}

void Execution::on_resend(const fabric::Packet& packet) {
  const auto found = send_channel_by_name_.find(channel_name(packet.source, packet.label.tag));
  if (found != send_channel_by_name_.end()) send_again(found->second, packet.label);
}

// NOLINTNEXTLINE(misc-no-recursion): once for each part of a bundle.
void Execution::send_again(Index to, const fabric::Label& resend) {
  send_channels_[to].writer.on_resend(resend, [&](KeptPacket& kept, bool is_alone) {
    // After a new map, each channel's reader asks for its own.
    if (const auto follower = std::exchange(kept.follower, {}); follower && is_alone)
      send_again(follower->send_channel, {.amount = follower->amount});
    KeptPacket again = with_its_bytes(kept);
    again.goes_raw = is_alone;
    is_alone ? post_first(to, std::move(again)) : post(to, std::move(again));
  });
}

void Execution::note_routes() {
  dealt_.clear();
  for (const std::vector<plan::SplitPath>& paths : program_->splits)
    dealt_.emplace_back(paths.size());
  next_uses_.assign(recv_channels_.size(), {});
  for (Index lane = 0; lane < cursors_.size(); ++lane) note_next_uses(lane);
}

void Execution::note_next_uses(Index lane) {
  if (cursors_[lane].rest.size == 0) return;
  const plan::Step& step = step_of(lane);
  const std::size_t steps = &step == &program_->lanes[lane].steps.back() ? 1 : 2;
  NextUse use{.lane = lane, .steps = base::lines_of(&step, steps * sizeof(step))};
  if (!step.sinks.empty()) {
    use.send_channel = step.sinks.front();
    use.kept = send_channels_[use.send_channel].writer.kept().next_place();
  }
  for (const plan::Source source : step.sources) {
    if (source >= 0) next_uses_[source] = use;
  }
}

void Execution::list_working_set(base::WorkingSet& set) const {
  set.add(*this);
  set.add(*program_);
  buffers_.list_working_set(set);
  set.add_bytes(std::to_address(recv_channel_by_name_.begin()),
                recv_channels_.size() * sizeof(ByName::value_type));
  set.add_bytes(std::to_address(send_channel_by_name_.begin()),
                send_channels_.size() * sizeof(ByName::value_type));
  set.add_items(next_uses_);
  set.add_items(unflushed_);
  ready_for_port_.list_working_set(set);
  outboxes_.list_working_set(set);
  for (const fabric::Packet& packet : router_.expected_data()) {
    const auto found = recv_channel_by_name_.find(channel_name(packet.source, packet.label.tag));
    if (found == recv_channel_by_name_.end()) continue;
    const auto& [lane, send_channel, steps, kept] = next_uses_[found->second];
    set.add(recv_channels_[found->second]);
    set.add(program_->recv_channels[found->second]);
    set.add(cursors_[lane]);
    set.add(program_->lanes[lane]);
    if (read_ahead_) read_ahead_->list_working_set(lane, set);
    set.add_lines(steps);
    set.add_lines(kept);
    if (send_channels_.empty()) continue;
    set.add(send_channels_[send_channel]);
    set.add(program_->send_channels[send_channel]);
  }
}

}  // namespace gridcast::engine

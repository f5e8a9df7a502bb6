#include "engine/execution.hpp"

#include <algorithm>
#include <ranges>

#include "engine/verbs.hpp"
#include "grid/invariant.hpp"

namespace gridcast::engine {
namespace {

// Keeps heartbeats and the router going through a long local copy.
constexpr std::size_t kWorkPerRun = 2 << 20;
constexpr std::size_t kWorkPerFragment = 512;

std::uint64_t channel_name(NodeId peer, std::uint32_t tag) { return index(peer) << 32U | tag; }

// Less than a batch is ever read and not yet credited, so the writer's allowance leaves it the
// whole window that the verifier assumed.
std::size_t credit_batch(const plan::ChannelEnd& channel) { return (channel.window + 1) / 2; }
std::size_t allowance(const plan::ChannelEnd& channel) {
  return channel.window + credit_batch(channel);
}

std::size_t bytes_over_all_rounds(const plan::Step& step, std::size_t rounds) {
  if (rounds <= step.lag) return 0;
  if (step.in_round(rounds - 1).size == step.range.size) {
    return (rounds - step.lag) * step.range.size;
  }
  std::size_t total = 0;
  for (std::size_t round = 0; round < rounds; ++round) total += step.in_round(round).size;
  return total;
}

}  // namespace

Execution::Execution(std::shared_ptr<const plan::Program> program, Buffers buffers,
                     fabric::Label label, Surroundings& around)
    : program_(std::move(program)),
      buffers_(std::move(buffers)),
      label_(label),
      around_(around),
      self_(around.config.node),
      router_(around.router),
      inlets_(program_->inlets.size()),
      outlets_(program_->outlets.size()),
      cursors_(program_->lanes.size()),
      unfinished_lanes_(cursors_.size()) {
  for (Index i = 0; i < inlets_.size(); ++i) {
    inlet_by_name_[channel_name(program_->inlets[i].peer, program_->inlets[i].tag)] = i;
    // The first credit tells the writer that the route delivers.
    if (program_->borrows_links && program_->inlets[i].route.hops() > 1) inlets_[i].awaited = 1;
  }
  for (Index i = 0; i < outlets_.size(); ++i) {
    outlet_by_name_[channel_name(program_->outlets[i].peer, program_->outlets[i].tag)] = i;
  }
  for (Index lane = 0; lane < cursors_.size(); ++lane) {
    survey_lane(lane);
    seek(lane);
    wake(lane);
  }
  note_routes();
}

void Execution::resume(std::shared_ptr<const plan::Program> rerouted) {
  const auto same_channel = [](const plan::ChannelEnd& one, const plan::ChannelEnd& other) {
    return one.peer == other.peer && one.tag == other.tag && one.window == other.window;
  };
  GRIDCAST_ASSERT(std::ranges::equal(program_->inlets, rerouted->inlets, same_channel) &&
                  std::ranges::equal(program_->outlets, rerouted->outlets, same_channel));
  program_ = std::move(rerouted);
  note_routes();
  outbox_.clear();
  ahead_.clear();
  for (Outlet& outlet : outlets_) outlet.awaits_resend = true;
  for (Index inlet = 0; inlet < inlets_.size(); ++inlet) {
    if (program_->inlets[inlet].peer == self_) continue;
    if (inlets_[inlet].read > 0) send_credit(inlet, {});
    if (inlets_[inlet].received < inlets_[inlet].total)
      ask_to_resend(inlet, inlets_[inlet].received);
  }
}

void Execution::survey_lane(Index lane) {
  const plan::Lane& loop = program_->lanes[lane];
  for (const plan::Step& step : loop.steps) {
    for (const Index sink : step.sinks) {
      outlets_[sink].lane = lane;
      auto& known = cursors_[lane].outlets;
      if (std::ranges::find(known, sink) == known.end()) known.push_back(sink);
    }
    for (const plan::Source source : step.sources) {
      if (source < 0) continue;
      inlets_[source].lane = lane;
      inlets_[source].total += bytes_over_all_rounds(step, loop.rounds);
    }
  }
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
      return outlets_[sink].credited == outlets_[sink].written;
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
    return source < 0 || inlets_[source].received - inlets_[source].read >= size;
  };
  const auto has_room = [&](Index sink) {
    return outlets_[sink].written + size - outlets_[sink].credited <=
           allowance(program_->outlets[sink]);
  };
  const plan::Step& step = step_of(lane);
  return std::ranges::all_of(step.sources, has_bytes) && std::ranges::all_of(step.sinks, has_room);
}

void Execution::wake(Index lane) {
  if (cursors_[lane].queued || !can_fire(lane)) return;
  cursors_[lane].queued = true;
  enqueue(lane);
}

bool Execution::is_early(Index lane) {
  const Duration wait = program_->lanes[lane].pace * cursors_[lane].round;
  return wait > Duration{} && (started_ == kNever || !router_.has_come(started_ + wait));
}

void Execution::enqueue(Index lane) {
  if (is_early(lane)) return early_.push_back(lane);
  const bool needs_port = std::ranges::any_of(
      step_of(lane).sinks, [&](Index sink) { return program_->outlets[sink].peer != self_; });
  if (!needs_port) return ready_otherwise_.push_back(lane);
  const auto priority = [&](Index of) { return program_->lanes[of].priority; };
  std::size_t place = ready_for_port_.size();
  while (place > 0 && priority(ready_for_port_[place - 1]) < priority(lane)) --place;
  ready_for_port_.insert(place, lane);
}

bool Execution::run() {
  work_ = 0;
  started_ = std::min(started_, router_.now());
  for (const Index lane : std::exchange(early_, {})) enqueue(lane);
  std::erase_if(combining_, [&](Index lane) {
    wake(lane);
    return !cursors_[lane].combined || cursors_[lane].queued;
  });
  while (work_ < kWorkPerRun) {
    if (empty_outbox() && !ready_for_port_.empty()) {
      take_turn(ready_for_port_.pop_front());
    } else if (!ready_otherwise_.empty()) {
      take_turn(ready_otherwise_.pop_front());
    } else {
      return false;
    }
  }
  return true;
}

bool Execution::empty_outbox() {
  while (!outbox_.empty()) {
    const plan::ChannelEnd& channel = program_->outlets[outbox_.front().outlet];
    const std::size_t turn = channel.split ? next_path(*channel.split) : 0;
    const plan::Path* path = channel.split ? &program_->splits[*channel.split][turn] : nullptr;
    const Route& route = path ? path->route : channel.route;
    const bool relayed = path ? path->relayed : channel.relayed;
    const bool is_untried = outlets_[outbox_.front().outlet].credited == 0 && route.hops() > 1;
    if (is_untried && bytes_for_untried_routes_ == 0) return false;
    if (!router_.port_takes(label_.owner, route.front())) return false;
    auto [outlet, packet] = outbox_.pop_front();
    if (is_untried)
      bytes_for_untried_routes_ -= std::min(bytes_for_untried_routes_, packet.payload.size);
    std::size_t& left_port = outlets_[outlet].left_port;
    if (packet.position < left_port) around_.resent_bytes += packet.payload.size;
    left_port = std::max(left_port, packet.position + packet.payload.size);
    if (path) dealt_[*channel.split][turn] += packet.payload.size;
    router_.send_data({.kind = relayed ? fabric::Kind::relayed : fabric::Kind::data,
                       .label = label_of(outlet, packet),
                       .route = route,
                       .payload = std::move(packet.payload)});
  }
  return true;
}

// The one that is furthest behind its share, so that each path's packets are evenly spaced.
std::size_t Execution::next_path(std::size_t split) const {
  const std::vector<plan::Path>& paths = program_->splits[split];
  const auto due = [&](std::size_t path) {
    return (dealt_[split][path] + program_->packet_bytes / 2) / paths[path].parts;
  };
  return std::ranges::min(std::views::iota(std::size_t{0}, paths.size()), {}, due);
}

// A turn lasts until it has filled a packet, so that short fragments share one.
void Execution::take_turn(Index lane) {
  const std::size_t until = work_ + program_->packet_bytes;
  const auto next_fits = [&] {
    return work_ + std::min(cursors_[lane].rest.size, program_->packet_bytes) <= until;
  };
  do {
    fire(lane);
  } while (outbox_.empty() && can_fire(lane) && next_fits());
  for (const Index outlet : unflushed_) flush(outlet);
  unflushed_.clear();
  cursors_[lane].queued = false;
  wake(lane);
}

void Execution::fire(Index lane) {
  Cursor& cursor = cursors_[lane];
  const plan::Step& step = step_of(lane);
  const plan::Range range{cursor.rest.offset, std::min(cursor.rest.size, program_->packet_bytes)};
  const std::optional<Payload> value = value_of(lane, range);
  if (!value) return combining_.push_back(lane);
  cursor.rest = {range.end(), cursor.rest.size - range.size};
  const bool ends_step = cursor.rest.size == 0;

  if (step.keep) write_output(lane, range, *value);
  // A view of the input costs nothing to hold.
  const auto output_offset = step.keep && value->block ? std::optional(range.offset) : std::nullopt;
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
    Payload value = read(step.sources.front(), range);
    for (std::size_t i = 1; i < step.sources.size(); ++i) {
      value = buffers_.combine(std::move(value), read(step.sources[i], range));
    }
    return value;
  }
  Combined& combined = cursors_[lane].combined;
  if (!combined) {
    Operands operands;
    for (const plan::Source source : step.sources) {
      operands.push_back(source == plan::kInput ? buffers_.read_each_input(range)
                                                : std::vector{read(source, range)});
    }
    combined = buffers_.start_combining(operands);
  }
  return combined->has_value() ? *std::exchange(combined, nullptr) : std::nullopt;
}

Payload Execution::read(plan::Source source, plan::Range range) {
  if (source == plan::kInput) return buffers_.read_input(range);
  if (source == plan::kOutput) return buffers_.read_output(range);
  return take(source, range.size);
}

Payload Execution::take(Index from, std::size_t size) {
  Inlet& inlet = inlets_[from];
  boost::container::small_vector<Payload, 2> parts;
  for (std::size_t wanted = size; wanted > 0; wanted -= parts.back().size) {
    Payload& front = inlet.waiting.front();
    if (front.size <= wanted) {
      parts.push_back(inlet.waiting.pop_front());
    } else {
      parts.push_back(front.slice(0, wanted));
      front = front.slice(wanted, front.size - wanted);
    }
  }
  inlet.read += size;
  return_credit(from);
  return buffers_.join({parts.data(), parts.size()});
}

void Execution::return_credit(Index to) {
  Inlet& inlet = inlets_[to];
  const plan::ChannelEnd& channel = program_->inlets[to];
  const bool is_awaited = inlet.credited < inlet.awaited && inlet.awaited <= inlet.read;
  if (!is_awaited && inlet.read - inlet.credited < credit_batch(channel)) return;

  // Near the end of a stream the writer needs no more room, but credit lets it drop what it keeps.
  const bool needs_room = inlet.credited + allowance(channel) < inlet.total;
  const bool is_urgent =
      is_awaited || (needs_room && inlet.received - inlet.credited >= channel.window);
  send_credit(to, is_urgent ? Duration{} : router_.transmission(program_->packet_bytes));
}

void Execution::send_credit(Index to, Duration patience) {
  Inlet& inlet = inlets_[to];
  const plan::ChannelEnd& channel = program_->inlets[to];
  inlet.credited = inlet.read;
  const fabric::Label label = labelled(label_, Verb::credit, channel.tag, inlet.read);
  if (channel.peer == self_) return grant(self_, label);
  router_.send_control({.kind = fabric::Kind::control, .label = label, .route = channel.route},
                       patience);
}

void Execution::ask_to_resend(Index inlet, std::size_t position) {
  const plan::ChannelEnd& channel = program_->inlets[inlet];
  router_.send_control({.kind = fabric::Kind::control,
                        .label = labelled(label_, Verb::resend, channel.tag, position),
                        .route = channel.route});
}

// A sum may write over a partial result that it has sent. Only one lane ever writes these bytes.
void Execution::write_output(Index lane, plan::Range range, const Payload& value) {
  const auto overlaps = [&](std::optional<std::size_t> offset, std::size_t size) {
    return offset && *offset < range.end() && range.offset < *offset + size;
  };
  for (const Index to : cursors_[lane].outlets) {
    Outlet& outlet = outlets_[to];
    if (overlaps(outlet.unsent_output_offset, outlet.written - outlet.sent))
      outlet.unsent_output_offset.reset();
    for (Kept& kept : outlet.kept) {
      if (overlaps(kept.output_offset, kept.payload.size)) kept = with_its_bytes(kept);
    }
  }
  buffers_.write_output(range.offset, value);
}

Execution::Kept Execution::with_its_bytes(const Kept& kept) {
  if (!kept.output_offset) return kept;
  return {.payload = buffers_.read_output({*kept.output_offset, kept.payload.size}),
          .position = kept.position,
          .awaited = kept.awaited};
}

void Execution::write(Index to, const Payload& payload, std::optional<std::size_t> output_offset,
                      bool awaited) {
  Outlet& outlet = outlets_[to];
  if (outlet.written - outlet.sent + payload.size > program_->packet_bytes) flush(to);
  std::optional<std::size_t>& first = outlet.unsent_output_offset;
  if (outlet.unsent.empty()) {
    first = output_offset;
  } else if (first && output_offset != *first + (outlet.written - outlet.sent)) {
    first.reset();
  }
  outlet.unsent.push_back(payload);
  outlet.written += payload.size;
  outlet.awaited = awaited;
  if (awaited || outlet.written - outlet.sent == program_->packet_bytes) return flush(to);
  if (outlet.unsent.size() == 1) unflushed_.push_back(to);
}

void Execution::flush(Index to) {
  Outlet& outlet = outlets_[to];
  if (outlet.unsent.empty()) return;
  Kept packet{.payload = buffers_.join({outlet.unsent.data(), outlet.unsent.size()}),
              .position = outlet.sent,
              .awaited = outlet.awaited};
  outlet.unsent.clear();
  outlet.sent = outlet.written;
  if (program_->outlets[to].peer == self_)
    return deliver(self_, label_of(to, packet), packet.payload);
  if (!outlet.awaits_resend) outbox_.push_back({to, packet});
  packet.output_offset = outlet.unsent_output_offset;
  if (packet.output_offset) packet.payload = {.size = packet.payload.size};
  outlet.kept.push_back(std::move(packet));
}

fabric::Label Execution::label_of(Index outlet, const Kept& packet) const {
  return labelled(label_, packet.awaited ? Verb::data_awaited : Verb::data,
                  program_->outlets[outlet].tag, packet.position);
}

void Execution::on_data(fabric::Packet packet) {
  deliver(packet.source, packet.label, std::move(packet.payload));
}

void Execution::deliver(NodeId from, const fabric::Label& label, Payload payload) {
  const auto found = inlet_by_name_.find(channel_name(from, label.tag));
  if (found == inlet_by_name_.end()) return;
  const Index to = found->second;
  Inlet& inlet = inlets_[to];
  const std::uint32_t lead = label.amount - static_cast<std::uint32_t>(inlet.received);
  const std::size_t position = inlet.received + lead;
  const std::size_t limit = std::min(inlet.total, inlet.read + allowance(program_->inlets[to]));
  if (position + std::max<std::size_t>(payload.size, 1) > limit) return;
  if (payload.size == 0) return ask_to_resend(to, position);
  Arrived packet{std::move(payload), static_cast<Verb>(label.verb) == Verb::data_awaited};
  if (lead > 0) return void(ahead_.try_emplace({to, position}, std::move(packet)));
  for (;;) {
    inlet.received += packet.payload.size;
    inlet.waiting.push_back(std::move(packet.payload));
    if (packet.awaited) inlet.awaited = inlet.received;
    auto next = ahead_.extract({to, inlet.received});
    if (!next) return wake(inlet.lane);
    packet = std::move(next.mapped());
  }
}

void Execution::on_credit(const fabric::Packet& packet) { grant(packet.source, packet.label); }

void Execution::grant(NodeId from, const fabric::Label& label) {
  const auto found = outlet_by_name_.find(channel_name(from, label.tag));
  if (found == outlet_by_name_.end()) return;
  Outlet& outlet = outlets_[found->second];
  const std::uint32_t more = label.amount - static_cast<std::uint32_t>(outlet.credited);
  if (more > outlet.sent - outlet.credited) return;
  outlet.credited += more;
  while (!outlet.kept.empty() &&
         outlet.kept.front().position + outlet.kept.front().payload.size <= outlet.credited) {
    outlet.kept.pop_front();
  }
  wake(outlet.lane);
}

void Execution::on_resend(const fabric::Packet& packet) {
  const auto found = outlet_by_name_.find(channel_name(packet.source, packet.label.tag));
  if (found == outlet_by_name_.end()) return;
  const Index to = found->second;
  Outlet& outlet = outlets_[to];
  const std::uint32_t uncredited =
      packet.label.amount - static_cast<std::uint32_t>(outlet.credited);
  const std::size_t position = outlet.credited + uncredited;

  const bool lost_all = std::exchange(outlet.awaits_resend, false);
  for (const Kept& kept : outlet.kept) {
    if (lost_all && kept.position >= position) outbox_.push_back({to, with_its_bytes(kept)});
    if (!lost_all && kept.position == position) outbox_.insert(0, {to, with_its_bytes(kept)});
  }
}

void Execution::note_routes() {
  dealt_.clear();
  for (const std::vector<plan::Path>& paths : program_->splits) dealt_.emplace_back(paths.size());
  trails_.assign(inlets_.size(), {});
  for (Index lane = 0; lane < cursors_.size(); ++lane) {
    for (const plan::Step& step : program_->lanes[lane].steps | std::views::reverse) {
      for (const plan::Source source : step.sources) {
        if (source >= 0) trails_[source] = {lane, step.sinks.empty() ? 0 : step.sinks[0], &step};
      }
    }
  }
}

void Execution::list_working_set(fabric::WorkingSet& set) const {
  set.add(*this);
  set.add(*program_);
  buffers_.list_working_set(set);
  set.add_bytes(std::to_address(inlet_by_name_.begin()),
                inlets_.size() * sizeof(ByName::value_type));
  set.add_items(trails_);
  set.add_items(unflushed_);
  ready_for_port_.list_working_set(set);
  outbox_.list_working_set(set);
  for (const fabric::Packet& packet : router_.expected_data()) {
    const auto found = inlet_by_name_.find(channel_name(packet.source, packet.label.tag));
    if (found == inlet_by_name_.end()) continue;
    const auto& [lane, outlet, step] = trails_[found->second];
    set.add(inlets_[found->second]);
    set.add(program_->inlets[found->second]);
    set.add(cursors_[lane]);
    set.add(program_->lanes[lane]);
    set.add_bytes(step, sizeof(*step));
    if (outlets_.empty()) continue;
    set.add(outlets_[outlet]);
    set.add(program_->outlets[outlet]);
  }
}

}  // namespace gridcast::engine

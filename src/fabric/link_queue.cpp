#include "fabric/link_queue.hpp"

namespace gridcast::fabric {
namespace {

// How long a link that crawls may hold anything else up.
constexpr Duration kLongestCrawl = std::chrono::seconds(1);
// The suspicion timeout's default.
constexpr Duration kSlowestUsefulHeader = std::chrono::seconds(3);

}  // namespace

std::size_t LinkQueue::admit(const Packet& packet) {
  dropped_data_ends_ = kNever;
  count_conflict(packet);
  const std::size_t flow = std::ranges::find(flows_, packet.port, &Flow::port) - flows_.begin();
  if (flow == flows_.size()) flows_.push_back({packet.port});
  return flow;
}

bool LinkQueue::pass_if_free(Packet& packet, Time now) {
  if (waiting_ > 0 || !data_.has_room(now)) return false;
  turn_ = admit(packet);
  time_data(flows_[turn_], packet, false, now);
  return true;
}

void LinkQueue::push_data(Packet&& packet, Time now) {
  const std::size_t flow = admit(packet);
  flows_[flow].waiting.push_back({std::move(packet), now});
  ++waiting_;
}

void LinkQueue::own_payloads() {
  // This follows every push that leaves any waiting, so only the newest can be a view.
  for (Flow& flow : flows_) {
    if (flow.waiting.empty()) continue;
    Payload& newest = flow.waiting.back().packet.payload;
    if (!newest.block && newest.base != nullptr) newest = newest.owned();
  }
}

void LinkQueue::count_conflict(const Packet& packet) {
  const auto others = std::ranges::count_if(flows_, [&](const Flow& flow) {
    return flow.port != packet.port && (!flow.waiting.empty() || flow.leaves_at > packet.head);
  });
  counters_.conflicts += others > 0 ? 1 : 0;
  counters_.max_flows = std::max(counters_.max_flows, static_cast<std::uint32_t>(others + 1));
}

std::optional<Packet> LinkQueue::pop_data(Time now) {
  if (waiting_ == 0 || !data_.has_room(now)) return std::nullopt;
  do {
    turn_ = (turn_ + 1) % flows_.size();
  } while (flows_[turn_].waiting.empty());
  Flow& flow = flows_[turn_];
  auto [packet, since] = flow.waiting.pop_front();
  --waiting_;
  time_data(flow, packet, since != now, now);
  return std::move(packet);
}

// A packet that has waited here has had its slack already: the packets scheduled ahead of it.
void LinkQueue::time_data(Flow& flow, Packet& packet, bool has_waited, Time now) {
  const Duration length = speed_.transmission(wire_size(packet));
  const Time earliest = has_waited ? now : now - kSlackPackets * length;
  flow.leaves_at = transmit(packet, std::max(earliest, data_.free_at()));
  data_.occupy_until(flow.leaves_at);
  counters_.data_bytes += wire_size(packet);
  counters_.busy += length;
}

void LinkQueue::time_control(Packet& packet, Time now) {
  const Duration length = speed_.transmission(wire_size(packet));
  control_free_at_ = transmit(packet, std::max(now - kSlackPackets * length, control_free_at_));
  if (data_.free_at() > control_free_at_ - length) data_.delay(length);
  if (data_.free_at() > dropped_data_ends_) break_off_dropped_data();
}

// A packet that goes on would hold the next links' lanes until its tail has come.
bool LinkQueue::is_control_lane_full(const Packet& packet, Time now) const {
  constexpr Duration kSlowestHeader = std::chrono::milliseconds(20);
  if (speed_.transmission(kHeaderBytes) <= kSlowestHeader) return false;
  // Heartbeats and pings come faster than such a link carries them, and would leave no room for
  // anything else. So they may take only half of the time that is left over.
  if (!is_numbered(packet) && packet.kind != Kind::nack) {
    const int gaps = packet.kind == Kind::hello ? 1 : 2;
    if (now < control_free_at_ + gaps * speed_.transmission(kHeaderBytes)) return true;
  }
  const std::size_t bytes = packet.route.empty() ? kHeaderBytes : wire_size(packet);
  // There must be room behind a nack, or two ends that both see a gap would send nothing else.
  const Duration header = std::min(speed_.transmission(kHeaderBytes), kSlowestUsefulHeader);
  const Duration room = std::max(kLongestCrawl, (is_numbered(packet) ? 3 : 1) * header);
  return std::max(now, control_free_at_) + speed_.transmission(bytes) > now + room;
}

// Cut-through: the head goes on as soon as the link is free, and the tail cannot leave before it
// has come. Returns when the tail leaves.
Time LinkQueue::transmit(Packet& packet, Time earliest) {
  const Duration length = speed_.transmission(wire_size(packet));
  work_ = {work_.bytes + wire_size(packet), work_.busy + length};
  const Time start = std::max(packet.head, earliest);
  const Time end = std::max(packet.tail, start + length);
  packet.head = start + speed_.latency;
  packet.tail = end + speed_.latency;
  return end;
}

void LinkQueue::drop_data(Time now) {
  for (Flow& flow : flows_) flow.waiting.clear();
  waiting_ = 0;
  dropped_data_ends_ = std::min(dropped_data_ends_, now + kLongestCrawl);
  break_off_dropped_data();
}

void LinkQueue::break_off_dropped_data() {
  data_.end_by(dropped_data_ends_);
  for (Flow& flow : flows_) flow.leaves_at = std::min(flow.leaves_at, dropped_data_ends_);
}

bool LinkQueue::holds_data_from(NodeId port) const {
  return waiting_ > 0 && std::ranges::any_of(flows_, [&](const Flow& flow) {
           return flow.port == port && !flow.waiting.empty();
         });
}

void LinkQueue::list_working_set(base::WorkingSet& set) const {
  if (flows_.empty()) return;
  set.add(flows_[turn_]);
  if (waiting_ > 0) flows_[turn_].waiting.list_working_set(set);
}

}  // namespace gridcast::fabric

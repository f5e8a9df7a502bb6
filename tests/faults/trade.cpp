#include "trade.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace gridcast::faults {
namespace {

using namespace std::chrono_literals;

// Each trade has a range of tags of its own, so that its wildcards take no other's messages.
constexpr Tag kTagsOfMessages = 3;
constexpr Tag kUnusedTag = 4;
constexpr std::byte kMarker{0xa5};

std::vector<std::byte> bytes_of(std::uint64_t id, std::size_t size) {
  std::vector<std::byte> bytes(size);
  for (std::size_t at = 0; at < size; at += sizeof(id)) {
    const std::uint64_t word = sim::scramble(id + at);
    std::memcpy(&bytes[at], &word, std::min(sizeof(word), size - at));
  }
  return bytes;
}

bool is_untouched(std::span<const std::byte> bytes) {
  return std::ranges::all_of(bytes, [](std::byte one) { return one == kMarker; });
}

std::string_view describe_room(std::span<const std::byte> room, const Outcome& outcome) {
  if (outcome) {
    const std::size_t size = std::min(outcome.bytes(), room.size());
    const bool is_exact = std::ranges::equal(room.first(size), bytes_of(outcome.note(), size));
    return is_exact && is_untouched(room.subspan(size)) ? "exact" : "other";
  }
  if (is_untouched(room)) return "untouched";
  const auto rest = std::ranges::find_if(room, [](std::byte one) { return one != std::byte{}; });
  return is_untouched({rest, room.end()}) ? "zeroed" : "other";
}

}  // namespace

MessageTrade::MessageTrade(Trader& trader, Communicator communicator, std::string word,
                           std::uint64_t draw, Kind kind)
    : trader_(trader),
      communicator_(std::move(communicator)),
      word_(std::move(word)),
      kind_(kind),
      members_(communicator_.members()),
      first_tag_(draw << 3U),
      order_(kind == Kind::unreceived ? Order::receives_block
                                      : static_cast<Order>(sim::scramble(draw, 1) % 3)) {
  sim::Random shared(draw);
  draw_messages(shared);
  dawdle();
  if (order_ == Order::receives_block) {
    sentinel_ = &receive(communicator_.rank(), first_tag_ + kUnusedTag, 8, false);
  } else {
    receive_all(false);
  }
  send_all(order_ == Order::sends_block);
}

// A collective may have told of a change meanwhile, and the messages are then gone.
Outcome MessageTrade::finish() {
  dawdle();
  if (sentinel_ != nullptr) {
    sentinel_->is_cancelled = sentinel_->request.value().cancel();
    if (sentinel_->is_cancelled) receive_all(true);
  }
  wait_for_all();
  if (kind_ == Kind::parting) wait_in_vain();
  for (const Errand& errand : errands_) {
    if (!is_untouched(errand.buffer)) trader_.write("touched", "when=late");
  }
  return failure_;
}

void MessageTrade::dawdle() {
  sim::Random& random = trader_.random;
  if (random.percent(20)) trader_.sleep(random.up_to(random.percent(20) ? 40ms : 500us));
}

// A few from each to any, one from each to one, the reverse, or more than a pair has credit for.
void MessageTrade::draw_messages(sim::Random& shared) {
  const auto add = [&](Rank from, Rank to, bool is_short = false) {
    const Planned message{from, to, first_tag_ + shared.below(kTagsOfMessages + 1),
                          draw_size(shared, is_short)};
    if (from == communicator_.rank()) outgoing_.push_back(message);
    if (to == communicator_.rank()) incoming_.push_back(message);
  };
  const Rank one = shared.pick(members_);
  const Rank other = shared.pick(members_);
  const std::size_t pattern = shared.below(10);
  if (kind_ == Kind::unreceived) add(one, other, true);
  for (int left = pattern == 0 ? shared.between(50, 200) : 0; left > 0; --left)
    add(one, other, true);
  for (const Rank member : members_) {
    if (pattern == 1) add(member, one);
    if (pattern == 2) add(one, member);
    const Rank peer = shared.pick(members_);
    for (int left = pattern > 2 ? shared.between(0, 4) : 0; left > 0; --left)
      add(member, shared.percent(60) ? peer : shared.pick(members_));
  }
}

std::size_t MessageTrade::draw_size(sim::Random& shared, bool is_short) const {
  constexpr std::size_t kAboutTheLongestShort = 32 << 10;
  if (shared.percent(10)) return 0;
  if (is_short || shared.percent(50)) return shared.below(shared.percent(50) ? 2000 : 100);
  if (shared.percent(5)) return kAboutTheLongestShort - 200 + shared.below(400);
  return shared.below(trader_.most_bytes * (shared.percent(10) ? 4 : 1));
}

void MessageTrade::send_all(bool blocks) {
  for (const Planned& message : outgoing_)
    send(message, blocks && trader_.random.percent(80), trader_.random.percent(15));
}

// Those that name their sender and tag come first, so no wildcard takes what one of them needs.
void MessageTrade::receive_all(bool blocks) {
  sim::Random& random = trader_.random;
  const std::uint64_t draw = random.next();
  // After a change, only newcomers trade as they part. Their wildcards would wait for each other.
  const std::size_t percent_named =
      kind_ == Kind::parting || trader_.is_new ? 100 : random.pick(std::array{0, 50, 100});
  const auto wild = std::ranges::stable_partition(incoming_, [&](const Planned& message) {
    return sim::scramble(draw, message.from, message.tag) % 100 < percent_named;
  });
  std::size_t longest = 0;
  for (const Planned& message : wild) longest = std::max(longest, message.bytes);
  // Any order will do that keeps each sender's tag apart.
  const auto by_chance = [&](const Planned& message) {
    return sim::scramble(draw + 1, message.from, message.tag);
  };
  std::ranges::stable_sort(incoming_.begin(), wild.begin(), {}, by_chance);
  for (const Planned& message : std::span(incoming_.begin(), wild.begin())) {
    const std::size_t room =
        random.percent(4) ? message.bytes / 2 : message.bytes + random.below(9);
    receive(message.from, message.tag, room, blocks);
  }
  for (const Planned& message : wild) {
    receive(draw % 3 == 0 ? message.from : any_rank,
            draw % 3 == 1 ? Tags(message.tag) : Tags(first_tag_, kTagsOfMessages), longest, blocks);
  }
}

void MessageTrade::send(const Planned& message, bool blocks, bool waits_for_match) {
  Errand& errand = errands_.emplace_back(Errand{.is_send = true, .id = trader_.random.next()});
  errand.buffer = bytes_of(errand.id, message.bytes);
  trader_.write("send",
                fmt::format("comm={} id={:x} to={} tag={} bytes={}", word_, errand.id,
                            communicator_.world_rank(message.to), message.tag, message.bytes));
  const SendCall call{.data = errand.buffer,
                      .to = message.to,
                      .tag = message.tag,
                      .note = errand.id,
                      .waits_for_match = waits_for_match,
                      .zero_copy = trader_.random.percent(75)};
  if (blocks) return settle(errand, communicator_.send(call));
  errand.request = communicator_.start_send(call);
}

MessageTrade::Errand& MessageTrade::receive(Rank from, Tags tags, std::size_t room, bool blocks) {
  Errand& errand = errands_.emplace_back(
      Errand{.id = trader_.random.next(), .buffer = std::vector(room, kMarker)});
  // What a probe has found, a receive then takes by name.
  if (blocks && trader_.random.percent(15)) {
    if (const Outcome found = communicator_.probe(from, tags))
      std::tie(from, tags) = std::pair(found.peer(), Tags(found.tag()));
  }
  const std::string sender =
      from == any_rank ? "" : fmt::format(" from={}", communicator_.world_rank(from));
  trader_.write("receive", fmt::format("comm={} id={:x}{} tag={} ignored={} room={}", word_,
                                       errand.id, sender, tags.tag, tags.ignored, room));
  const ReceiveCall call{
      .room = errand.buffer, .from = from, .tags = tags, .zero_copy = trader_.random.percent(75)};
  if (blocks) {
    settle(errand, communicator_.receive(call));
  } else {
    errand.request = communicator_.start_receive(call);
  }
  return errand;
}

void MessageTrade::wait_for_all() {
  std::vector<Errand*> open;
  for (Errand& errand : errands_) {
    if (errand.request) open.push_back(&errand);
  }
  while (!open.empty()) {
    std::swap(open[trader_.random.below(open.size())], open.back());
    Request& request = open.back()->request.value();
    const std::optional<Outcome> outcome =
        trader_.random.percent(20) ? request.test() : request.wait();
    if (!outcome) continue;
    settle(*open.back(), *outcome);
    open.pop_back();
  }
}

void MessageTrade::wait_in_vain() {
  sim::Random& random = trader_.random;
  const auto lower = std::span(members_.begin(), std::ranges::find(members_, communicator_.rank()));
  if (lower.empty()) return;
  const Tag tag = first_tag_ + kUnusedTag;
  if (random.percent(40)) send({.to = random.pick(lower), .tag = tag + 1, .bytes = 9}, false, true);
  if (random.percent(40)) receive(random.pick(lower), tag, 8, false);
  if (lower.size() + 1 == members_.size()) receive(any_rank, tag, 8, true);
  wait_for_all();
}

// The buffer is then marked, so that a late read or write would show.
void MessageTrade::settle(Errand& errand, const Outcome& outcome) {
  const Error error = outcome.error();
  std::string fields =
      fmt::format("id={:x} error={}", errand.id, errand.is_cancelled ? "cancelled" : name(error));
  if (!errand.is_send) {
    if (outcome || (error == Error::refused && outcome.bytes() > 0)) {
      fields +=
          fmt::format(" message={:x} from={} tag={} bytes={}", outcome.note(),
                      communicator_.world_rank(outcome.peer()), outcome.tag(), outcome.bytes());
    }
    fields += fmt::format(" output={}", describe_room(errand.buffer, outcome));
  }
  trader_.write("settled", fields);
  errand.request.reset();
  std::ranges::fill(errand.buffer, kMarker);
  if (failure_ && error != Error::refused) failure_ = outcome;
}

}  // namespace gridcast::faults

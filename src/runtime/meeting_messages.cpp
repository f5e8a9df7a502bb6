#include "runtime/meeting_messages.hpp"

#include "base/invariant.hpp"
#include "fabric/payload.hpp"

namespace gridcast::runtime {
namespace {

constexpr std::size_t kMostMessages = 64;  // Each is looked for from the start of its list.

struct Sent {
  std::uint32_t to;
  std::uint32_t bytes;
};

// The list follows it, and then the input.
struct Heading {
  std::uint64_t balance;
  std::uint64_t messages;

  std::span<Sent> list() { return {reinterpret_cast<Sent*>(this + 1), messages}; }
  std::byte* input() { return reinterpret_cast<std::byte*>(list().data() + messages); }
};

Heading& heading_of(MeetingRoom::Place& place) {
  return *reinterpret_cast<Heading*>(place.bytes());
}

// Two ranks' messages pair off in order.
std::size_t earlier_with_its_peer(const engine::Messages& list, std::size_t at) {
  return std::ranges::count(std::span(list).first(at), list[at].peer, &engine::PeerMessage::peer);
}

const std::byte* find_message(Heading& sender, Rank to, std::size_t earlier, std::size_t bytes) {
  const std::byte* start = sender.input();
  for (const Sent& sent : sender.list()) {
    if (std::cmp_equal(sent.to, to) && earlier-- == 0) return sent.bytes == bytes ? start : nullptr;
    start += sent.bytes;
  }
  return nullptr;
}

}  // namespace

bool messages_fit(const client::Meeting& meeting, std::size_t most) {
  const engine::CollectiveArgs& call = meeting.call;
  return std::max(call.sends.size(), call.receives.size()) <= kMostMessages &&
         sizeof(Heading) + call.sends.size() * sizeof(Sent) + meeting.input.size() <= most;
}

void show_messages(const client::Meeting& meeting, MeetingRoom::Place& own) {
  const engine::CollectiveArgs& call = meeting.call;
  std::uint64_t balance = 0;
  for (std::size_t at = 0; at < call.sends.size(); ++at) {
    const auto [to, count] = call.sends[at];
    balance +=
        base::checksum_of_numbers(meeting.rank, to, earlier_with_its_peer(call.sends, at), count);
  }
  for (std::size_t at = 0; at < call.receives.size(); ++at) {
    const auto [from, count] = call.receives[at];
    balance -= base::checksum_of_numbers(from, meeting.rank,
                                         earlier_with_its_peer(call.receives, at), count);
  }
  Heading& heading = heading_of(own) = {balance, call.sends.size()};
  std::ranges::transform(call.sends, heading.list().begin(), [&](const engine::PeerMessage& sent) {
    return Sent{static_cast<std::uint32_t>(sent.peer),
                static_cast<std::uint32_t>(sent.count * call.element)};
  });
  fabric::copy_bytes(meeting.input, heading.input());
}

bool messages_pair_off(const MeetingRoom::Side& side) {
  std::uint64_t balance = 0;
  for (std::size_t rank = 0; rank < side.ranks(); ++rank)
    balance += heading_of(side.input(rank)).balance;
  return balance == 0;
}

void take_messages(const client::Meeting& meeting, const MeetingRoom::Side& side) {
  const engine::Messages& receives = meeting.call.receives;
  std::byte* to = meeting.output.data();
  for (std::size_t at = 0; at < receives.size(); ++at) {
    const std::size_t bytes = receives[at].count * meeting.call.element;
    const std::byte* const message =
        find_message(heading_of(side.input(receives[at].peer)), meeting.rank,
                     earlier_with_its_peer(receives, at), bytes);
    GRIDCAST_ASSERT(message != nullptr);
    fabric::copy_bytes({message, bytes}, to);
    to += bytes;
  }
}

}  // namespace gridcast::runtime

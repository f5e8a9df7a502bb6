// Everything that reads bytes from a socket: the framing, and every message that frames carry.
#include "base/invariant.hpp"
#include "bootstrap/handshake.hpp"
#include "engine/recovery_report.hpp"
#include "input.hpp"
#include "membership/messages.hpp"
#include "transport/frame_stream.hpp"

namespace gridcast::fuzz {
namespace {

using base::Bytes;
using fabric::Packet;

void append(base::Bytes& stream, std::span<const std::byte> more) {
  stream.insert(stream.end(), more.begin(), more.end());
}

base::Bytes stream_of(const transport::FrameKey& key, const std::vector<Packet>& packets) {
  transport::FrameWriter writer(key);
  base::Bytes stream;
  for (const Packet& packet : packets) {
    const fabric::Payload rest = writer.append(packet, Time(), stream);
    append(stream, rest.bytes());
  }
  return stream;
}

Packet draw_packet(Input& input) {
  Packet packet{.kind = input.take<fabric::Kind>(), .head = input.take<Time>()};
  const std::span<const std::byte> route = input.bytes(input.take() % 8);
  packet.route = Route::from_bytes({reinterpret_cast<const char*>(route.data()), route.size()});
  base::Bytes payload;
  append(payload, input.bytes(input.take() % 16));
  payload.resize(payload.size() << input.take() % 11U);
  packet.payload = fabric::Payload::copy(payload);
  return packet;
}

// Reads the stream in pieces of `step` bytes, holding on to every packet as a busy node might.
base::Bytes reframed(const transport::FrameKey& key, std::span<const std::byte> stream,
                     std::size_t step) {
  transport::FrameReader reader(key);
  std::vector<Packet> packets;
  while (!stream.empty() && !reader.broken()) {
    const std::span<std::byte> space = reader.space();
    const std::size_t count = std::min({step, space.size(), stream.size()});
    std::memcpy(space.data(), stream.data(), count);
    stream = stream.subspan(count);
    reader.filled(count);
    while (auto packet = reader.next(Time())) packets.push_back(std::move(*packet));
  }
  return stream_of(key, packets);
}

// Random bytes never pass the check, so these are true frames, damaged afterwards. What comes out
// must be what was sent, up to the damage at most, and all of it if there is none.
void read_frames(Input& input) {
  const std::size_t step = 1 + input.take<std::uint16_t>();
  const auto place = input.take<std::uint32_t>();
  const auto flips = input.take<std::byte>();
  const transport::FrameKey key{.encrypt = step % 2 == 0};
  std::vector<Packet> packets;
  bool sound = flips == std::byte{};
  for (int frames = input.take() % 5; frames >= 0; --frames) {
    const Packet& packet = packets.emplace_back(draw_packet(input));
    sound = sound && packet.kind <= fabric::Kind::relayed;
  }
  const base::Bytes sent = stream_of(key, packets);
  base::Bytes stream = sent;
  stream[place % stream.size()] ^= flips;
  append(stream, input.bytes(SIZE_MAX));

  const base::Bytes read = reframed(key, stream, std::max(step, stream.size() / 64));
  const std::size_t common = std::min(read.size(), sent.size());
  GRIDCAST_ASSERT(std::equal(read.data(), read.data() + common, sent.data()));
  GRIDCAST_ASSERT(flips == std::byte{} || read.size() <= place % sent.size());
  GRIDCAST_ASSERT(!sound || read.size() >= sent.size());
}

template <class... Messages>
void read_message(std::size_t which, std::span<const std::byte> bytes) {
  std::size_t at = 0;
  ((at++ == which ? void(base::decode<Messages>(bytes)) : void()), ...);
}

void read_agreement(std::span<const std::byte> bytes) {
  Map map({3, 4});
  map.set_holders(Holders({node_id(3), node_id(7)}));
  const auto message = base::decode<membership::Message>(bytes);
  if (!message || !membership::fits(*message, map)) return;
  if (const auto* decision = std::get_if<membership::Decision>(&*message)) {
    membership::map_of(*decision, map);
  }
}

void read_tally(std::span<const std::byte> bytes) {
  constexpr int kRanks = 12;
  const base::Bytes all(bytes.begin(), bytes.end());
  engine::RecoveryReport tally = engine::RecoveryReport::decode(all, kRanks);
  tally.add(engine::RecoveryReport::decode(all, kRanks));
  tally.conclude(true, {});
  for (const auto& [id, progress] : tally.communicators) {
    engine::failure_in(progress, engine::RankList({0, 1, 2}));
  }
}

}  // namespace
}  // namespace gridcast::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace gridcast;
  fuzz::Input input(data, size);
  const std::size_t reader = input.take() % 12;
  if (reader < 5) {
    fuzz::read_message<bootstrap::Greeting, bootstrap::Welcome, bootstrap::AdminReply,
                       engine::Command, engine::Notice>(reader, input.bytes(size));
  } else if (reader == 5) {
    fuzz::read_agreement(input.bytes(size));
  } else if (reader == 6) {
    fuzz::read_tally(input.bytes(size));
  } else {
    fuzz::read_frames(input);
  }
  return 0;
}

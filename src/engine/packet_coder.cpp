#include "engine/packet_coder.hpp"

namespace gridcast::engine {
namespace {

constexpr std::size_t kMostUnseen = 15;
constexpr std::size_t kLeastPartSaved = 32;  // One byte in so many.
// Well above what sockets take at once.
constexpr std::size_t kSampleBytes = 4 << 20;
// A late rank makes a fast port seem slow, so a rate is forgotten only over many samples.
constexpr double kKeptOfRate = 0.875;
// Where the coder sets the pace, few bytes may be sent, though the port is fast.
constexpr double kMostGain = 4;

}  // namespace

bool PacketCoder::port_is_slow() const {
  if (config_.speed.bytes_per_second > kFastestPort) return false;
  return config_.emulated || (real_rate_ && *real_rate_ <= kFastestPort);
}

std::optional<Payload> PacketCoder::encode(const Payload& plain) {
  if (!config_.compresses || plain.size < kLeastBytes) return std::nullopt;
  if (std::optional<Payload> as_it_came = host_.memory().coded_form(plain)) return as_it_came;
  if (!port_is_slow()) return std::nullopt;
  if (unseen_ > 0) {
    --unseen_;
    return std::nullopt;
  }
  if (host_.is_short_of_cpu()) return std::nullopt;
  std::optional<Payload> coded = host_.memory().encode(plain);
  if (coded && coded->size <= plain.size - plain.size / kLeastPartSaved) {
    next_unseen_ = 0;
    return coded;
  }
  unseen_ = std::exchange(next_unseen_, std::min(2 * next_unseen_ + 1, kMostUnseen));
  return std::nullopt;
}

Payload PacketCoder::decode(Payload coded, std::size_t most_bytes) {
  host_.keep_in_touch();
  Payload plain = host_.memory().decode(std::move(coded), most_bytes);
  if (plain.size == 0 && !std::exchange(has_warned_, true)) {
    host_.warn(
        "a compressed packet crossed its links intact but did not decode, and is sent again raw. "
        "No result is wrong. Suspect a node's memory, or a bug that `compress = off` avoids");
  }
  return plain;
}

void PacketCoder::time_port(std::size_t plain_bytes, std::size_t sent_bytes, Time call_began,
                            Time now) {
  sample_time_ += now - std::max(call_began, std::exchange(timed_until_, now));
  sample_ = {sample_.plain + plain_bytes, sample_.sent + sent_bytes};
  if (sample_.sent < kSampleBytes) return;
  const auto [plain, sent] = std::exchange(sample_, {});
  const std::chrono::duration<double> time = std::exchange(sample_time_, {}) + Duration(1);
  const double bytes = std::max(static_cast<double>(sent), static_cast<double>(plain) / kMostGain);
  // One sample that took no time must not count for ever.
  const double rate = std::min(bytes / time.count(), 32 * kFastestPort);
  // A starved host makes every call slow, but the transport still sees how fast its bursts cross.
  real_rate_ = std::max({rate, host_.measured_rate(), kKeptOfRate * real_rate_.value_or(0)});
}

}  // namespace gridcast::engine

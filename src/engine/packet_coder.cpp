#include "engine/packet_coder.hpp"

#include <limits>

namespace gridcast::engine {
namespace {

constexpr std::size_t kMostUnseen = 15;
constexpr double kLeastShareSaved = 1.0 / 32;
// What holds a call up may be a slow link, or CPU that another node lacks or that a host steals.
constexpr double kLeastShareSavedInDoubt = 0.25;
constexpr double kRateOfCoding = 4e9;  // Bytes a second that one core codes and decodes again.
constexpr Duration kPaceMemory = std::chrono::milliseconds(200);
constexpr double kFull = 0.9;  // Of a port's rate, what raw packets reach on a busy machine.
// Well above what sockets take at once.
constexpr std::size_t kSampleBytes = 4 << 20;
// A late rank makes a fast port seem slow, so a rate is forgotten only over many samples.
constexpr double kKeptOfRate = 0.875;
// A token bucket lets a link exceed its rate by about a quarter, for as long as it is sampled.
constexpr double kBelowBursts = 0.8;
// Where the coder sets the pace, few bytes may be sent, though the port is fast.
constexpr double kMostGain = 4;

}  // namespace

double PacketCoder::port_rate() const {
  const double setting = config_.speed.bytes_per_second;
  if (config_.emulated || setting > kFastestPort) return setting;
  return real_rate_.value_or(std::numeric_limits<double>::infinity());
}

void PacketCoder::note_pace(std::size_t plain_bytes, Time call_began, Time now) {
  const Time last = std::exchange(last_packet_at_, now);
  if (last < call_began) return;
  paced_time_ += now - last;
  paced_bytes_ += plain_bytes;
  if (paced_time_ < kPaceMemory) return;
  // A real port's rate was measured over all its links.
  const std::size_t ports = config_.emulated ? ports_of(config_.forwarding) : 1;
  const double raw_bytes =
      std::chrono::duration<double>(paced_time_).count() * port_rate() * static_cast<double>(ports);
  fills_raw_port_ = static_cast<double>(paced_bytes_) >= kFull * raw_bytes;
  paced_time_ /= 2;
  paced_bytes_ /= 2;
}

std::optional<Payload> PacketCoder::encode(const Payload& plain, Time call_began, Time now) {
  if (!config_.compresses || plain.size < kLeastBytes) return std::nullopt;
  note_pace(plain.size, call_began, now);
  if (std::optional<Payload> as_it_came = host_.memory().coded_form(plain)) return as_it_came;
  if (port_rate() > kFastestPort) return std::nullopt;
  if (unseen_ > 0) {
    --unseen_;
    return std::nullopt;
  }
  // Asking costs more than a look at bytes that will not shrink.
  if (fills_raw_port_ != true && next_unseen_ == 0 && host_.is_short_of_cpu()) return std::nullopt;
  std::optional<Payload> coded = host_.memory().encode(plain);
  const double least_saved = fills_raw_port_ == false
                                 ? kLeastShareSavedInDoubt
                                 : std::max(kLeastShareSaved, port_rate() / kRateOfCoding);
  if (coded &&
      static_cast<double>(coded->size) <= (1 - least_saved) * static_cast<double>(plain.size)) {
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
  // A starved host makes every call slow, but a link still shows its rate now and then.
  real_rate_ =
      std::max({rate, kBelowBursts * host_.lasting_rate(), kKeptOfRate * real_rate_.value_or(0)});
}

}  // namespace gridcast::engine

#include "membership/backlog_timer.hpp"

#include <utility>

namespace gridcast::membership {
namespace {

constexpr std::size_t kLeastPackets = 9;
constexpr Duration kLeastTime = std::chrono::milliseconds(120);

// A node that wakes late reads many packets at once. That makes some quarter quick, so a starved
// node never passes for a slow link.
double quickest_quarter(const std::vector<fabric::DataArrival>& arrivals) {
  const std::size_t quarter = (arrivals.size() - 1) / 4;
  double quickest = 0;
  for (std::size_t first = 0; first < 4 * quarter; first += quarter) {
    std::size_t bytes = 0;
    for (std::size_t at = first + 1; at <= first + quarter; ++at) bytes += arrivals[at].bytes;
    quickest =
        std::max(quickest, rate_of(bytes, arrivals[first + quarter].at - arrivals[first].at));
  }
  return quickest;
}

}  // namespace

void BacklogTimer::on_mark(const fabric::Label& mark) {
  fabric::Router& router = prober_.router();
  if (test_ != mark.sequence) {
    test_ = mark.sequence;
    answered_ = false;
    sent_before_mark_ = mark.amount;
    began_ = router.now();
    heard_before_ = router.payload_bytes_heard();
    router.note_arrivals(prober_.link());
  }
  if (answered_) return;
  const std::uint32_t awaited = std::exchange(sent_before_mark_, mark.amount);
  if (static_cast<std::int32_t>(awaited - prober_.session().received()) <= 0) {
    return answer(Probe::no_backlog, {.sequence = mark.sequence});
  }
  const std::vector<fabric::DataArrival>& arrivals = router.arrivals(prober_.link());
  const Duration elapsed = router.now() - began_;
  if (arrivals.size() < kLeastPackets || elapsed < kLeastTime) return;

  std::size_t beside = router.payload_bytes_heard() - heard_before_;
  for (const fabric::DataArrival& arrival : arrivals) beside -= arrival.bytes;
  answer(Probe::backlog_rate, {.owner = static_cast<std::uint64_t>(quickest_quarter(arrivals)),
                               .check = static_cast<std::uint64_t>(rate_of(beside, elapsed)),
                               .sequence = mark.sequence});
}

void BacklogTimer::answer(Probe probe, const fabric::Label& label) {
  answered_ = true;
  prober_.send_around(probe, label);
}

}  // namespace gridcast::membership

#include "bootstrap/seat.hpp"

#include <fmt/format.h>

#include <cstring>

#include "bootstrap/local_socket.hpp"
#include "os/machine.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr Duration kBetweenRenewals = std::chrono::seconds(30);
constexpr Duration kLongestAbsence = std::chrono::hours(24);

config::Digest signed_by(const JobConfig& job, const std::string& facts) {
  return job.key.sign(std::as_bytes(std::span(facts)));
}

std::string name_of(std::string_view kind, const config::Digest& digest) {
  return fmt::format("gridcast-{}-{:02x}", kind, fmt::join(std::span(digest).first(16), ""));
}

// It must last for as long as the other half would wait.
std::optional<os::KernelMark> mark_of(const JobConfig& job) {
  const membership::Timeouts& timeouts = job.settings.timeouts;
  if (timeouts.deaths_are_final) return std::nullopt;
  return os::KernelMark::named(
      name_of("mark", signed_by(job, "mark " + job.settings.job_name)),
      std::min(timeouts.isolation, kLongestAbsence) + 2 * kBetweenRenewals);
}

}  // namespace

Seat::Seat(const JobConfig& job) : mark_(mark_of(job)) {
  config::Digest digest =
      signed_by(job, fmt::format("seat {} {} {}", job.settings.job_name, index(job.settings.node()),
                                 os::sure_machine_identity()));
  lock_ = hold_name('\0' + name_of("seat", digest));
  digest = lock_ && mark_
               ? signed_by(job, fmt::format("{} {}", name_of("seat", digest), mark_->number()))
               : config::random_digest();
  std::memcpy(&number_, digest.data(), sizeof(number_));
}

void Seat::keep(Time now) {
  if (!mark_ || now < renew_at_) return;
  renew_at_ = now + kBetweenRenewals;
  mark_->renew();
}

void Seat::give_up() const {
  if (mark_) mark_->erase();
}

}  // namespace gridcast::bootstrap

#include "bootstrap/seat.hpp"

#include <fmt/format.h>

#include <cstring>

#include "bootstrap/local_socket.hpp"
#include "os/machine.hpp"

namespace gridcast::bootstrap {

Seat::Seat(const JobConfig& job) {
  const std::string facts = fmt::format("seat {} {} {}", job.settings.job_name,
                                        index(job.settings.node()), os::sure_machine_identity());
  config::Digest digest = job.key.sign(std::as_bytes(std::span(facts)));
  lock_ = hold_name(
      '\0' + fmt::format("gridcast-seat-{:02x}", fmt::join(std::span(digest).first(16), "")));
  if (!lock_) digest = config::random_digest();
  std::memcpy(&number_, digest.data(), sizeof(number_));
}

}  // namespace gridcast::bootstrap

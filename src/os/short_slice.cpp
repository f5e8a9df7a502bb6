#include "os/short_slice.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

namespace gridcast::os {
namespace {

// `struct sched_attr` of sched_setattr(2). The kernel's header for it clashes with <sched.h>.
struct SchedulerAttributes {
  std::uint32_t size = sizeof(SchedulerAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

// Returns the slice that the thread had, if it has changed it.
std::optional<std::uint64_t> exchange_slice(std::uint64_t slice_ns) {
  SchedulerAttributes attributes;
  if (::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return std::nullopt;
  if (attributes.policy != SCHED_OTHER) return std::nullopt;
  const std::uint64_t before = std::exchange(attributes.runtime_ns, slice_ns);
  if (::syscall(SYS_sched_setattr, 0, &attributes, 0) != 0) return std::nullopt;
  return before;
}

constexpr std::uint64_t kShortestSliceNs = 100'000;

}  // namespace

ShortSlices::ShortSlices() : slice_before_ns_(exchange_slice(kShortestSliceNs)) {}

ShortSlices::~ShortSlices() {
  if (slice_before_ns_) exchange_slice(*slice_before_ns_);
}

}  // namespace gridcast::os

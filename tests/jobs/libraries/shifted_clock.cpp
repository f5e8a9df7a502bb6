// Preloaded, it moves time() by CLOCK_SHIFT seconds, as on a machine whose clock is wrong.
#include <cstdlib>
#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the system's are reserved.
extern "C" [[gnu::visibility("default")]] std::time_t time(std::time_t* into) noexcept {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  if (const char* shift = std::getenv("CLOCK_SHIFT")) now.tv_sec += std::strtol(shift, nullptr, 10);
  if (into != nullptr) *into = now.tv_sec;
  return now.tv_sec;
}

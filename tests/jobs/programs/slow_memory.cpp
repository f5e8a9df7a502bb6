// usage: slow_memory library|program idle|busy, on three nodes of two ranks. Rank 3, a local rank,
// has the kernel bring in so many pages that it takes longer than a node may be silent.
//
//   library   It lends far more to a call, which is a mismatch, and so must bring none in.
//   program   It asks for them itself.
//   idle      Nothing else happens meanwhile.
//   busy      Another of its threads maps a page, and then its open sum moves its data.
//
// The pages are only read, so they take no memory but their tables.
#include <sys/mman.h>

#include <array>
#include <chrono>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using gridcast::Communicator;

constexpr int kSlowRank = 3;
constexpr double kLongEnough = 6;  // Seconds.

bool succeeds(const gridcast::Outcome& outcome) {
  if (!outcome) std::cout << outcome << std::endl;
  return bool(outcome);
}

std::span<std::byte> fresh_pages(std::size_t bytes) {
  void* const start = ::mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) gridcast::abort();
  ::madvise(start, bytes, MADV_NOHUGEPAGE);
  return {static_cast<std::byte*>(start), bytes};
}

// Returns the seconds that it took.
double bring_in(Communicator& world, std::span<std::byte> pages, bool by_library) {
  const auto began = std::chrono::steady_clock::now();
  if (by_library) {
    std::ignore = world.broadcast(pages, kSlowRank).error();
  } else {
    constexpr int kPopulateRead = 22;  // MADV_POPULATE_READ, which older headers lack.
    ::madvise(pages.data(), pages.size(), kPopulateRead);
  }
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const bool by_library = std::string_view(arguments[1]) == "library";
  const bool is_busy = std::string_view(arguments[2]) == "busy";
  Communicator world = gridcast::join();
  Communicator other = world.duplicate("other").communicator.value();
  world.set_zero_copy(true);
  const bool is_slow = world.rank() == kSlowRank;
  // Each round finds out how many pages the next needs on this machine.
  for (double bytes = by_library ? 1e11 : 1e9;;) {
    std::array<long, 1> count = {1};
    std::optional<gridcast::Request> sum;
    std::jthread mapper;
    if (is_busy) {
      if (!is_slow) std::this_thread::sleep_for(1s);
      sum = other.start(Communicator::typed(gridcast::Collective::allreduce, count, count));
      mapper = std::jthread([] {
        std::this_thread::sleep_for(300ms);
        fresh_pages(1);
      });
    }
    const auto pages = is_slow ? fresh_pages(std::size_t(bytes)) : std::span<std::byte>();
    std::array seconds = {bring_in(world, pages, by_library)};
    unsigned char is_in = 0;
    if (by_library && is_slow && (::mincore(pages.data(), 1, &is_in) != 0 || is_in != 0)) return 1;
    ::munmap(pages.data(), pages.size());
    if (sum && (!succeeds(sum->wait()) || count[0] != world.size())) return 1;
    if (!succeeds(world.broadcast(seconds, kSlowRank))) return 1;
    if (by_library || seconds[0] > kLongEnough) return 0;
    bytes *= 1.25 * kLongEnough / seconds[0];
  }
}

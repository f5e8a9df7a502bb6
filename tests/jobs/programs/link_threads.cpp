// Long calls, whose buffers are put out of reach the moment that each returns. A link thread that
// still used one would crash the rank. It ends with 0 if all was as it should be.
#include <sys/mman.h>

#include <algorithm>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <numeric>

namespace {

// Fresh pages are slow to write, so the threads lag behind their node.
std::span<long> fresh_pages(std::size_t count) {
  return {static_cast<long*>(::mmap(nullptr, count * sizeof(long), PROT_READ | PROT_WRITE,
                                    MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
          count};
}

std::span<long> moved_away(std::span<long> pages) {
  const std::span<long> elsewhere = fresh_pages(pages.size());
  ::mremap(pages.data(), pages.size_bytes(), pages.size_bytes(), MREMAP_MAYMOVE | MREMAP_FIXED,
           elsewhere.data());
  return elsewhere;
}

bool call_is_right(gridcast::Communicator& world, int round) {
  const std::size_t count = 150'001 + 9'973 * round;
  const std::span<long> both = fresh_pages(2 * count);
  const std::span<long> input = both.first(count);
  const std::span<long> output = round % 4 == 2 ? input : both.last(count);
  const bool sums = round % 4 != 1;
  const bool disagrees = round % 4 == 3;
  std::iota(input.begin(), input.end(), 0);
  if (!sums && world.rank() == 0) std::iota(output.begin(), output.end(), 0);

  const auto op = disagrees && world.rank() == 1 ? gridcast::Op::max : gridcast::Op::sum;
  const bool has_succeeded =
      bool(sums ? world.allreduce(input, output, op) : world.broadcast(output, 0));
  const std::span<long> kept = moved_away(both);

  const long factor = disagrees ? 0 : sums ? world.size() : 1;
  long place = 0;
  const bool is_right = std::ranges::all_of(kept.subspan(output.data() - both.data(), count),
                                            [&](long got) { return got == factor * place++; });
  ::munmap(kept.data(), kept.size_bytes());
  return is_right && has_succeeded != disagrees;
}

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  for (int round = 0; round < 40; ++round) {
    if (call_is_right(world, round)) continue;
    std::cout << "WRONG: call " << round << std::endl;
    gridcast::abort();
  }
}

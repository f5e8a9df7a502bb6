// Rank 1 throws and catches while a sum of long doubles is open. Its operation copies their padding
// from the stack.
#include <cstring>
#include <gridcast/gridcast.hpp>

namespace {

[[gnu::noinline]] void store(void* into, const long double* value) {
  asm volatile("" : : "r"(value) : "memory");
  std::memcpy(into, value, sizeof *value);
}

[[gnu::noinline]] void add(void* into, const void* from, std::size_t count) {
  for (std::size_t at = 0; at < count * sizeof(long double); at += sizeof(long double)) {
    long double left = 0;
    long double right = 0;
    std::memcpy(&left, static_cast<char*>(into) + at, sizeof left);
    std::memcpy(&right, static_cast<const char*>(from) + at, sizeof right);
    const long double sum = left + right;
    store(static_cast<char*>(into) + at, &sum);
  }
}

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  gridcast::Communicator other = world.duplicate("other").communicator.value();
  std::vector<long double> field(1000, 1);
  if (world.rank() != 1 && !other.barrier()) return 2;
  gridcast::Request sum = world.start(world.typed(gridcast::Collective::allreduce, field, field, 0,
                                                  {}, gridcast::Reduction(add, "sum")));
  if (world.rank() == 1) {
    try {
      throw std::runtime_error("a file is missing");
    } catch (const std::exception&) {
    }
    if (!other.barrier()) return 2;
  }
  return sum.wait() && field.back() == world.size() ? 0 : 1;
}

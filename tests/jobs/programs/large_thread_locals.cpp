// It has more thread-local data than a thread's usual stack holds.
#include <array>
#include <gridcast/gridcast.hpp>

namespace {
thread_local std::array<double, 1'500'000> field;
}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  field.fill(1);
  if (!world.allreduce(field, field, gridcast::custom<double>(std::plus()))) return 1;
  return field.back() == world.size() ? 0 : 1;
}

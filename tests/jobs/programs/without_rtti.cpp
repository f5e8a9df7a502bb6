// Sums on two ranks, with its own operations and a library's. It is compiled with -fno-rtti.
#include <gridcast/gridcast.hpp>

#include "../libraries/sums_without_rtti.hpp"

namespace {

struct Depth {
  double metres;
};

template <class T>
T sum(gridcast::Communicator& world, T element, const auto& op) {
  std::vector values(8, element);
  return world.allreduce(values, values, op) ? values.back() : T{};
}

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  const auto doubles = gridcast::custom<double>(std::plus());
  const auto depths =
      gridcast::custom<Depth>([](Depth a, Depth b) { return Depth{a.metres + b.metres}; });
  const bool passed = sum(world, 1.0, doubles) == 2 && sum(world, Depth{1}, depths).metres == 2 &&
                      sum(world, 1L, gridcast::custom<unsigned long long>(std::plus())) == 2 &&
                      sum(world, 1.0, librarys_sum_of_doubles()) == 2 &&
                      sum(world, Velocity{1, 2}, librarys_sum_of_velocities()).north == 4;
  return passed ? 0 : 1;
}

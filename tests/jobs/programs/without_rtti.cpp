// usage: without_rtti SCENE, on two ranks. It is compiled with -fno-rtti.
#include <array>
#include <gridcast/gridcast.hpp>
#include <iostream>

#include "../libraries/sums_without_rtti.hpp"

namespace {

struct Depth {
  double metres;
};

template <class T>
bool is_refused(gridcast::Communicator& world, T element, const gridcast::Reduction& op) {
  std::vector values(8, element);
  if (world.allreduce(values, values, op).error() == gridcast::Error::refused) return true;
  std::cout << "FAILED: expected a refusal\n";
  return false;
}

template <class T>
T sum(gridcast::Communicator& world, T element, const gridcast::Reduction& op) {
  std::vector values(8, element);
  return world.allreduce(values, values, op) ? values.back() : T{};
}

}  // namespace

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  const std::string_view scene = arguments[1];
  const auto doubles = gridcast::custom<double>(std::plus());
  const auto depths =
      gridcast::custom<Depth>([](Depth a, Depth b) { return Depth{a.metres + b.metres}; });
  bool passed = false;
  if (scene == "wrong") {
    passed = is_refused(world, std::array{1.0F, 1.0F}, doubles) &&
             is_refused(world, Velocity{1, 1}, depths) &&
             is_refused(world, Velocity{1, 1}, librarys_sum_of_doubles());
  } else if (scene == "right") {
    passed = sum(world, 1.0, doubles) == 2 && sum(world, Depth{1}, depths).metres == 2 &&
             sum(world, 1L, gridcast::custom<unsigned long long>(std::plus())) == 2 &&
             sum(world, 1.0, librarys_sum_of_doubles()) == 2 &&
             sum(world, Velocity{1, 2}, librarys_sum_of_velocities()).north == 4;
  } else if (scene == "wrong-from-a-library") {
    passed = is_refused(world, Depth{1}, librarys_sum_of_velocities());
  }
  return passed ? 0 : 1;
}

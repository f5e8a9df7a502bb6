// It is compiled with -fno-rtti, and gives an operation for doubles to pairs of floats.
#include <array>
#include <gridcast/gridcast.hpp>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::vector<std::array<float, 2>> pairs(8, {1, 1});
  const gridcast::Outcome sum =
      world.allreduce(pairs, pairs, gridcast::custom<double>(std::plus()));
  return sum.error() == gridcast::Error::refused ? 0 : 1;
}

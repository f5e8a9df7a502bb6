// Saves a struct, and restores it into one whose members have changed places, as in a later build.
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

struct Before {
  double salt = 35;
  double heat = 4;
};

struct After {
  double heat = 0;
  double salt = 0;
};

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  Before before;
  After after;
  if (!world.save({{"cell", before}})) return 1;
  const gridcast::Outcome outcome = world.restore({{"cell", after}});
  if (outcome) std::cout << "the salt is " << after.salt << '\n';
  if (outcome.error() == gridcast::Error::refused) std::cout << "it is refused\n";
}

// On 1x2: prints how a sum ends whose ranks give tables that differ, of kinds that are hard to
// compare.
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

struct Floats {
  double depth;
  float salt, heat;
};

struct Padded {
  char kind;
  double depth;
};

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  const auto sum_with = [&](const char* what, const auto& table, const char* signature = "") {
    std::vector<long> total(4, 1);
    const auto add = [](long left, long right, const auto& /*table*/) { return left + right; };
    const gridcast::Outcome sum =
        world.allreduce(total, total, gridcast::custom<long>(add, table, signature));
    std::cout << what << ": " << name(sum.error()) << '\n';
  };
  const double own = world.rank();
  sum_with("equal floats", std::vector{Floats{1, 2, 3}});
  sum_with("other floats", std::vector{Floats{own, 2, 3}});
  sum_with("padding", std::vector{Padded{1, own}});
  sum_with("long doubles", std::vector<long double>{own});
  sum_with("signed", std::vector{Padded{1, own}}, "depths");
}

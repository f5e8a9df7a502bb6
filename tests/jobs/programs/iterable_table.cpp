// On 1x2, the ranks' tables differ in a member that their begin() and end() leave out.
#include <algorithm>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

struct Profile {
  auto begin() const { return depths.begin(); }
  auto end() const { return depths.end(); }

  long cap;
  std::array<long, 2> depths;
};

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  const auto capped = [](long left, long right, const Profile& profile) {
    return std::min(left + right, profile.cap);
  };
  const Profile own{1L + world.rank(), {1, 2}};
  std::vector<long> total(1 << 20, 1);
  const gridcast::Outcome outcome =
      world.allreduce(total, total, gridcast::custom<long>(capped, own));
  const auto [least, most] = std::ranges::minmax(total);
  std::cout << "got " << name(outcome.error()) << ", from " << least << " to " << most << std::endl;
}

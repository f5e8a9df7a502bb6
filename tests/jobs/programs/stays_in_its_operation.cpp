// Rank 2 never returns from the custom operation of a sum.
#include <unistd.h>

#include <gridcast/gridcast.hpp>
#include <vector>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::vector<long> field(1 << 20, 1);  // So large that every rank combines a share.
  const auto add = [stays = world.rank() == 2](long left, long right) {
    while (stays) ::pause();
    return left + right;
  };
  return world.allreduce(field, field, gridcast::custom<long>(add)) ? 0 : 1;
}

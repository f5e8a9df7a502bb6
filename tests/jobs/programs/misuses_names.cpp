// Does three things with names that would not outlive a restart. Each earns a line in the log.
#include <gridcast/gridcast.hpp>

int main() {
  gridcast::Communicator world = gridcast::join();
  gridcast::Communicator older = world.duplicate("part").communicator.value();
  if (!world.split("part", world.rank()).outcome || !older.barrier()) return 2;

  const gridcast::Split child = older.duplicate("child");
  if (!world.split_rows().outcome) return 3;
  if (!world.barrier() || world.reopen("rows")) return 4;

  if (world.rank() == 3) {
    world.abandon();
    world = world.rejoin();
    if (world.reopen("child")) return 5;
  }
  for (std::array is_back = {0}; is_back[0] == 0;) {
    const std::array mine = {world.rejoined() ? 1 : 0};
    (void)world.allreduce(mine, is_back, gridcast::Op::max).error();
  }
}

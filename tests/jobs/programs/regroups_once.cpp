// usage: regroups_once STEPS [keeps]. Four ranks pair up before their restore, and otherwise at
// step
// 3. After the restore they reopen the name, and split only if that gives nothing. With `keeps`
// they go on with the handle that they have.
#include <array>
#include <gridcast/gridcast.hpp>
#include <iostream>

int main(int count, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  long step = 0;
  long heat = 0;
  const gridcast::RankState state{{"step", step}, {"heat", heat}};
  const auto split = [&] {
    return world.split("teams", step < 3 ? world.rank() / 2 : world.rank() % 2)
        .communicator.value();
  };
  gridcast::Communicator teams = split();
  gridcast::Outcome outcome = world.restore(state);
  if (outcome.error() == gridcast::Error::no_checkpoint) outcome = world.start_over(state);
  if (!outcome) return std::cerr << outcome << '\n', 1;
  if (count < 3) {
    const std::optional<gridcast::Communicator> reopened = world.reopen("teams");
    teams = reopened ? *reopened : split();
  }
  while (step < std::stol(arguments[1])) {
    std::array<long, 1> sum{1L << (4 * world.rank())};
    if (!teams.allreduce(sum, sum, gridcast::Op::sum)) return 1;
    heat += sum[0];
    if (++step == 3) teams = split();
    if (!world.save(state) || !world.flush()) return 1;
  }
  if (world.rank() == 0) std::cout << "the heat is " << std::hex << heat << std::endl;
  return world.barrier() ? 0 : 1;
}

// Names 32 patterns, uses all but the last again, and names one more. The last is then not among
// the latest 32, so it gets other messages. With an argument, the second uses are in a batch.
#include <gridcast/gridcast.hpp>
#include <iostream>

int main(int argc, char** /*argv*/) {
  gridcast::Communicator world = gridcast::join();
  const auto trade = [&](int name, std::size_t count) {
    std::vector<int> sent(count);
    std::vector<int> received(count);
    const gridcast::PeerCount other{1 - world.rank(), count};
    return world.exchange({std::to_string(name), {other}, {other}}, sent, received);
  };
  const auto use = [&](int first, int end) {
    for (int name = first; name < end; ++name) {
      if (!trade(name, 1)) gridcast::abort(1);
    }
  };
  use(0, 32);
  if (argc == 1) use(0, 31);
  if (argc > 1 && !world.batch([&] { use(0, 31); })) return 1;
  use(32, 33);
  std::cout << "at last, " << trade(31, 2) << std::endl;
}

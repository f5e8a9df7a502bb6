// state_changes_in_a_save save|start_save|start_over: rank 1 makes that call on a second thread.
// While it waits for rank 0, the first thread spoils the state, as unwinding past it would.
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main(int /*count*/, char** words) {
  const std::string call = words[1];
  gridcast::Communicator world = gridcast::join();
  std::vector<double> field(100'000, 1);
  const gridcast::RankState state{{"field", field}};
  if (world.restore(state).error() != gridcast::Error::no_checkpoint) return 2;
  if (call != "start_over" && !world.start_over(state)) return 2;

  std::ranges::fill(field, 7);
  const auto save = [&] {
    const gridcast::Outcome outcome = call == "save"         ? world.save(state)
                                      : call == "start_save" ? world.start_save(state).wait()
                                                             : world.start_over(state);
    if (!outcome) gridcast::abort(2);
  };
  const auto pause = [] { std::this_thread::sleep_for(std::chrono::milliseconds(1)); };
  if (world.rank() == 1) {
    const gridcast::Sequence before = world.next_sequence();
    const std::jthread saver(save);
    while (world.next_sequence() == before) pause();
    std::ranges::fill(field, -1);
    std::ofstream("spoilt").close();
  } else {
    while (!std::filesystem::exists("spoilt")) pause();
    save();
  }
  if (!world.restore(state)) return 2;
  std::cout << std::ssize(field) - std::ranges::count(field, 7) << " wrong values\n";
}

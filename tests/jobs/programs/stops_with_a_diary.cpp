// stops_with_a_diary CASE: it is stopped at a checkpoint, with a line still in a buffer.
#include <csignal>
#include <fstream>
#include <gridcast/gridcast.hpp>

int main(int /*count*/, char** words) {
  const std::string which = words[1];
  gridcast::Communicator world = gridcast::join();
  gridcast::Communicator one = world.duplicate("one").communicator.value();
  gridcast::Communicator other = world.duplicate("other").communicator.value();
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  if (world.restore(state) || !world.start_over(state)) return 2;

  static std::ofstream lasting;
  std::ofstream local;
  std::ofstream& diary = which == "requests" ? lasting : local;
  diary.open("diary-" + std::to_string(world.rank()));
  diary << "step 1\n";
  if (which == "tidies") world.before_stop([&] { diary.flush(); });

  // Each would finish only after the save, where the other ranks would call for it.
  std::optional<gridcast::Request> open;
  if (which == "requests" && world.rank() > 0) open = (world.rank() < 4 ? one : other).start({});
  (void)std::raise(SIGUSR1);
  return world.save(state).error() == gridcast::Error::stopped ? 0 : 2;
}

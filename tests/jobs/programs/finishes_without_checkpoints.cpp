// usage: finishes_without_checkpoints before|after. Rank 1 dies then, and the others finish.
#include <csignal>
#include <gridcast/gridcast.hpp>

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  if (world.rank() == 1 && std::string_view(arguments[1]) == "before") std::raise(SIGKILL);
  gridcast::Outcome end = world.finish();
  while (end.error() == gridcast::Error::membership_changed) end = world.finish();
  if (world.rank() == 1) std::raise(SIGKILL);
  return end ? 0 : 1;
}

// usage: long_recorded_result COUNT BYTES. A replayable timestep makes so many broadcasts, and then
// waits for the file `measured`. Each process says its id first.
#include <unistd.h>

#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

void wait_for(const char* file) {
  while (!std::filesystem::exists(file)) ::usleep(10'000);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  std::cout << "process " << std::getenv("GRIDCAST_PROCESS") << " is " << ::getpid() << std::endl;
  gridcast::Communicator world = gridcast::join();
  std::vector<char> field(std::stoul(arguments[2]), 1);
  long step = 0;
  if (!world.begin_timestep({{"step", step}}, gridcast::replayable)) return 1;
  std::cout << "begun" << std::endl;
  wait_for("go");
  for (long left = std::stol(arguments[1]); left > 0; --left) {
    if (!world.broadcast(std::span(field), 0)) return 1;
  }
  std::cout << "sent" << std::endl;
  wait_for("measured");
  return world.save({{"step", step}}) && world.finish() ? 0 : 1;
}

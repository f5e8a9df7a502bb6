// usage: joins_with_settings [SETTING VALUE]... Waits at barriers until it has lost its majority.
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main(int count, char** arguments) {
  gridcast::JoinOptions options;
  for (int at = 1; at + 1 < count; at += 2) options.settings[arguments[at]] = arguments[at + 1];
  gridcast::Communicator world = gridcast::join(options);
  std::cout << "joined" << std::endl;
  while (!gridcast::needs_rejoin(world.barrier().error())) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  std::cout << "saved its state" << std::endl;
  return 3;
}

// Once it is isolated, it saves its state and exits. With an argument it rejoins first.
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main(int count, char** /*arguments*/) {
  gridcast::Communicator world = gridcast::join();
  std::cout << "joined" << std::endl;
  while (!gridcast::needs_rejoin(world.barrier().error())) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  if (count > 1) {
    std::cout << "rejoins" << std::endl;
    world = world.rejoin();
  }
  std::this_thread::sleep_for(std::chrono::seconds(3));
  std::cout << "saved" << std::endl;
}

#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::cout << "joined" << std::endl;
  while (!gridcast::needs_rejoin(world.barrier().error())) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  std::this_thread::sleep_for(std::chrono::seconds(3));
  std::cout << "saved" << std::endl;
}

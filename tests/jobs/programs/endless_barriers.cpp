// Prints the outcome of one barrier after another, until it is killed.
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main() {
  gridcast::Communicator world = gridcast::join();
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    std::cout << world.barrier() << std::endl;
  }
}

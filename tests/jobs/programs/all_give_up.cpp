// Once the file `crash` exists, the last rank exits with 7. The others hear of it, and exit with 1.
// With an argument, all do so by abort().
#include <unistd.h>

#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main(int argc, char** /*argv*/) {
  const auto end = argc > 1 ? gridcast::abort : _exit;
  gridcast::Communicator world = gridcast::join();
  std::cout << "joined" << std::endl;
  while (world.barrier()) {
    if (world.rank() == world.size() - 1 && std::filesystem::exists("crash")) end(7);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  end(1);
}

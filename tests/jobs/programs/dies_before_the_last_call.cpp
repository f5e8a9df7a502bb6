// Once the file `go` exists, rank 3 ends with _exit(0), and the others make one more call.
#include <unistd.h>

#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main() {
  gridcast::Communicator world = gridcast::join();
  std::cout << "joined" << std::endl;
  while (!std::filesystem::exists("go")) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  if (world.rank() == 3) ::_exit(0);
  return world.barrier().error() == gridcast::Error::membership_changed ? 0 : 2;
}

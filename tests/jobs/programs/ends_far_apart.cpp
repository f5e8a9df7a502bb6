// usage: ends_far_apart first|last|too_soon RANK. Once the file `go` exists, all ranks end with
// _exit(0), and that rank when that says. The late ones wait for the file `enough`, or never end if
// it is too soon.
#include <unistd.h>

#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

constexpr std::chrono::milliseconds kPause(20);

void wait_for(const std::string& file) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(kPause);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string_view when = arguments[1];
  const int odd = std::stoi(arguments[2]);
  gridcast::Communicator world = gridcast::join();
  std::cout << (world.rejoined() ? "is back" : "began") << std::endl;
  wait_for("go");
  while (when == "too_soon" && world.rank() != odd) {
    if (world.barrier()) std::this_thread::sleep_for(kPause);
  }
  if (world.rejoined() || (world.rank() == odd) == (when == "last")) wait_for("enough");
  ::_exit(0);
}

// Every rank leaves the job, and then saves its results once there is a file named "save". Rank 1
// fails instead, once there is one named "fail". With an argument, it dies in the job, and its
// second life waits for "save" before it joins.
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <string>
#include <thread>

namespace {

void await(const std::filesystem::path& file) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(std::chrono::milliseconds(20));
}

}  // namespace

int main(int count, char** /*arguments*/) {
  const std::string rank = std::getenv("GRIDCAST_RANK");
  const bool dies = count > 1 && rank == "1";
  if (dies && !std::filesystem::create_directory("first-life")) await("save");
  {
    gridcast::Communicator world = gridcast::join();
    if (dies) return 3;
    while (world.barrier().error() == gridcast::Error::membership_changed) {
    }
  }
  if (rank == "1") {
    await("fail");
    return 3;
  }
  await("save");
  std::puts("saved");
}

// usage: destroyed_namesake direct|by_path, on 2x2. All destroy later rows, which have the path of
// their own or another, and rank 3 comes back before their next call.
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

void await(const std::string& file) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

}  // namespace

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  const bool is_direct = std::string_view(arguments[1]) == "direct";
  const auto rows_below = [&](const char* parent) {
    gridcast::Communicator above = is_direct ? world : world.duplicate(parent).communicator.value();
    return above.split_rows().communicator.value();
  };
  gridcast::Communicator rows = rows_below("model");
  for (int step = 0; step < 5; ++step) {
    if (!rows.barrier()) return 2;
  }
  if (!rows_below("diagnostic").barrier()) return 2;
  std::ofstream{"destroyed-" + std::to_string(world.rank())};
  if (world.rank() == 3) {
    for (const char* const other : {"destroyed-0", "destroyed-1", "destroyed-2"}) await(other);
    world.abandon();
    world = world.rejoin();
    std::cout << "it has " << world.reopen(is_direct ? "rows" : "model/rows").value().successes()
              << " successes" << std::endl;
    std::ofstream{"reopened"};
  }
  await("reopened");
}

// While its sum is open, rank 0 catches an unrelated exception. The handler joins a helper thread,
// which polls a sum on another communicator with the same operation.
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <thread>

using namespace std::chrono_literals;
using gridcast::Communicator;

gridcast::Request start_sum(Communicator& on, std::vector<long>& field) {
  return on.start(on.typed(gridcast::Collective::allreduce, field, field, 0, {},
                           gridcast::custom<long>(std::plus())));
}

int main() {
  Communicator world = gridcast::join();
  Communicator other = world.duplicate("other").communicator.value();
  std::vector<long> first_field(1000, 1);
  std::vector<long> second_field(1000, 1);
  while (world.rank() != 0 && !std::filesystem::exists("handling"))
    std::this_thread::sleep_for(2ms);
  gridcast::Request first = start_sum(world, first_field);
  const auto second_sum = [&] {
    std::this_thread::sleep_for(1s);  // The first sum's operation is held up by then.
    gridcast::Request second = start_sum(other, second_field);
    while (!second.test()) std::this_thread::sleep_for(1ms);
  };
  if (world.rank() == 0) {
    try {
      throw std::runtime_error("a file is missing");
    } catch (const std::exception&) {
      std::ofstream{"handling"};
      std::thread(second_sum).join();
    }
  } else {
    second_sum();
  }
  const std::vector<long> expected(1000, world.size());
  return first.wait() && first_field == expected && second_field == expected ? 0 : 1;
}

// One thread makes sums with a custom operation, each from a handler, while another keeps throwing.
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

int main() {
  gridcast::Communicator world = gridcast::join();
  const std::jthread thrower([](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      try {
        throw std::runtime_error("a file is missing");
      } catch (const std::exception&) {
      }
    }
  });
  try {
    throw std::runtime_error("another is missing");
  } catch (const std::exception&) {
    for (long round = 0; round < 300; ++round) {
      const auto add = [](long left, long right, const std::vector<long>& offset) {
        return left + right + offset.front();
      };
      std::vector<long> field(1, 1);
      const gridcast::Outcome sum =
          world.allreduce(field, field, gridcast::custom<long>(add, std::vector(1, round)));
      if (!sum || field.front() != 2 + round) gridcast::abort();
    }
  }
}

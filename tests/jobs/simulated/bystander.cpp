// Prints how many times as long a column's sum takes while two other ranks keep missing a deadline.
#include <gridcast/gridcast.hpp>
#include <iostream>

#include "sim/simulation.hpp"

namespace {

using namespace gridcast;
using namespace std::chrono_literals;

double seconds_of_sum(bool others_fail) {
  Duration took{};
  bool is_over = false;
  sim::Simulation simulation({.first_map = Map({4, 4})}, [&](sim::Process& process) {
    Communicator world = process.join();
    const int colour = world.rank() % 4 == 0 ? 0 : world.rank() < 3 ? 1 : -1;
    std::optional<Communicator> part = world.split("parts", colour).communicator;
    if (colour == 1 && others_fail) {
      while (part->rank() == 1 && !is_over) process.sleep(10ms);
      if (part->rank() == 0) part->set_deadline(1ms);
      while (part->barrier().error() == Error::deadline_missed) {
      }
    }
    if (colour != 0) return;
    std::vector<double> values(2'000'000, 1.0);
    const Time began = process.now();
    if (!part->allreduce(std::span(values), std::span(values), Op::sum)) std::abort();
    took = std::max(took, process.now() - began);
    is_over = true;
  });
  if (simulation.run()) std::abort();
  return std::chrono::duration<double>(took).count();
}

}  // namespace

int main() { std::cout << seconds_of_sum(true) / seconds_of_sum(false) << '\n'; }

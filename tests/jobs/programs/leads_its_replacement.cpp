// Replayable timesteps under a deadline of 2 s, in which ranks compute for 4 s beside a sum.
// usage: leads_its_replacement thread|request
//   thread:  a second thread computes beside a blocking sum, and a replacement sets up for 4 s.
//   request: the sum is a request, and only the replacement of an even rank sets up.
#include <array>
#include <chrono>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <optional>
#include <string>
#include <thread>

namespace {

using namespace std::chrono_literals;
using Number = std::array<int, 1>;

gridcast::Outcome sum_beside_a_thread(gridcast::Communicator& world, const Number& mine,
                                      Number& total) {
  const std::jthread computing([] { std::this_thread::sleep_for(4s); });
  return world.allreduce(mine, total, gridcast::Op::sum);
}

gridcast::Outcome sum_as_a_request(gridcast::Communicator& world, const Number& mine,
                                   Number& total) {
  gridcast::Request request =
      world.start(gridcast::Communicator::typed(gridcast::Collective::allreduce, mine, total));
  std::optional<gridcast::Outcome> outcome;
  for (int part = 0; part < 80; ++part) {
    std::this_thread::sleep_for(50ms);
    if (!outcome) outcome = request.test();
  }
  return outcome ? *outcome : request.wait();
}

}  // namespace

int main(int /*count*/, char** words) {
  const bool has_thread = std::string(words[1]) == "thread";
  gridcast::Communicator world = gridcast::join();
  world.set_zero_copy(has_thread);
  if (world.rejoined() && (has_thread || world.rank() % 2 == 0)) std::this_thread::sleep_for(4s);
  int step = 0;
  const auto state = [&] { return gridcast::RankState{{"step", step}}; };
  const auto work = [&] {
    world.set_deadline(2s);
    for (; step < 3; ++step) {
      gridcast::Outcome outcome = world.begin_timestep(state(), gridcast::replayable);
      if (!outcome) return outcome;
      std::cout << "is in step " + std::to_string(step) + "\n" << std::flush;
      std::this_thread::sleep_for(500ms);
      Number first{};
      Number second{};
      outcome = (has_thread ? sum_beside_a_thread : sum_as_a_request)(world, Number{step}, first);
      if (outcome) outcome = world.allreduce(first, second, gridcast::Op::sum);
      if (!outcome) return outcome;
    }
    return world.save(state());
  };
  const gridcast::Outcome end = world.survive(
      state, [] {}, work);
  std::cout << (end ? "has finished" : end.message()) << '\n';
  return end ? 0 : 1;
}

// usage: record_loads LOAD. Three ranks make replayable timesteps beside a spare with a short
// record.
//   short, long   One timestep's results would fill half of the record: as 8-byte sums, or a few
//                 long ones. Prints how much the memory in use grew, as a share of the record.
//   uneven, even  Every tenth timestep nearly fills the record, or each does. A rank dies at the
//   end
//                 of one. Prints whether the others had to go back.
#include <malloc.h>

#include <iostream>

#include "sim/simulation.hpp"

namespace {

using namespace gridcast;
using namespace std::chrono_literals;

constexpr std::size_t kRecord = 450'000;

std::size_t in_use() { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; }

Outcome fill_half(Communicator& world, const RankState& state, std::size_t bytes) {
  std::vector<long> values(bytes / sizeof(long));
  Outcome outcome = world.begin_timestep(state, replayable);
  if (outcome) outcome = world.allreduce(values, values, Op::sum);  // So that its plan is made.
  const std::size_t before = in_use();
  for (std::size_t sum = 0; outcome && sum < kRecord / 2 / bytes; ++sum)
    outcome = world.allreduce(values, values, Op::sum);
  if (world.rank() == 0)
    std::cout << static_cast<double>(std::max(in_use(), before) - before) / kRecord << '\n';
  return outcome ? world.save(state) : outcome;
}

Outcome broadcast_in_steps(Communicator& world, const RankState& state, long& step, long period,
                           const std::function<void()>& die) {
  std::vector<char> field(400'000);
  for (; step < 35; ++step) {
    const std::size_t bytes = step % period == period - 1 ? field.size() : 10'000;
    Outcome outcome = world.begin_timestep(state, replayable);
    if (outcome) outcome = world.broadcast(std::span(field).first(bytes), 0);
    if (outcome && step == 29 && world.rank() == 1 && !world.rejoined()) die();
    if (outcome) outcome = world.barrier();
    if (!outcome) return outcome;
  }
  return world.save(state);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string load = arguments[1];
  sim::Setup setup{.first_map = Map({1, 4}), .keeps_checkpoints = true, .record_bytes = kRecord};
  setup.first_map.set_holders(Holders({node_id(3)}));
  sim::Simulation simulation(setup, [&](sim::Process& process) {
    process.checkpoints.timing.record_bytes = kRecord;
    process.checkpoints.timing.record_bytes_in_memory = kRecord;
    Communicator world = process.join();
    long step = 0;
    int beginnings = 0;
    const auto state = [&]() -> RankState { return {{"step", step}}; };
    const auto die = [&] {
      simulation.after(100ms, [&] { simulation.kill(node_id(1)); });
      process.sleep(1s);
    };
    const auto work = [&] {
      ++beginnings;
      if (load == "short" || load == "long")
        return fill_half(world, state(), load == "short" ? 8 : kRecord / 10);
      return broadcast_in_steps(world, state(), step, load == "uneven" ? 10 : 1, die);
    };
    const Outcome outcome = world.survive(
        state, [] {}, work);
    if (!outcome) throw std::runtime_error(outcome.message());
    if (world.rank() == 0 && step > 0) std::cout << (beginnings > 1 ? "went back\n" : "replayed\n");
  });
  if (const auto complaint = simulation.run()) return std::cout << *complaint << '\n', 1;
}

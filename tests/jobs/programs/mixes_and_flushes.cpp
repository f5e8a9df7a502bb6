// Mixes every rank's field into the others' by a sum of doubles, and confirms each step on disk. It
// ends at the step that the file `last-step` gives, and hurries once there is one.
//
// Each line has the step, a checksum of the field, and the time by the host's steady clock.
#include <array>
#include <bit>
#include <cmath>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using gridcast::Communicator;
using gridcast::Error;
using gridcast::Outcome;

struct Model {
  std::int64_t step = 0;
  std::array<double, 512> field{};

  explicit Model(int rank) {
    for (double place = rank; double& value : field) value = std::sin(place += 0.37);
  }

  void tell(const char* news) const {
    std::uint64_t checksum = 0;
    for (const double value : field) checksum = checksum * 31 + std::bit_cast<std::uint64_t>(value);
    std::cout << news << ' ' << step << " with " << checksum << " at "
              << std::chrono::steady_clock::now().time_since_epoch().count() << std::endl;
  }
};

Outcome take_steps(Communicator& world) {
  Model model(world.rank());
  const gridcast::RankState state{{"step", model.step}, {"field", std::span(model.field)}};
  Outcome outcome = world.restore(state);
  if (outcome.error() == Error::no_checkpoint) outcome = world.start_over(state);
  if (outcome) model.tell("restored");
  while (outcome) {
    std::array<std::int64_t, 1> last{};
    std::ifstream("last-step") >> last[0];
    outcome = world.allreduce(std::span(last), std::span(last), gridcast::Op::max);
    if (!outcome || (last[0] != 0 && model.step >= last[0])) break;
    if (last[0] == 0) std::this_thread::sleep_for(std::chrono::milliseconds(100));
    decltype(model.field) sums{};
    outcome = world.allreduce(model.field, sums, gridcast::Op::sum);
    if (!outcome) break;
    for (std::size_t at = 0; at < sums.size(); ++at)
      model.field[at] = std::sin(3 * model.field[at] + sums[at] + world.rank());
    ++model.step;
    outcome = world.save(state);
    if (outcome) outcome = world.flush();
    if (outcome) model.tell("confirmed");
  }
  return outcome;
}

}  // namespace

int main() {
  Communicator world = gridcast::join();
  Outcome outcome = take_steps(world);
  while (outcome.error() == Error::restore_needed) outcome = take_steps(world);
  if (!outcome && outcome.error() != Error::moved) return std::cerr << outcome << '\n', 1;
}

#include "placements.hpp"

#include <array>

#include "sim/random.hpp"

namespace gridcast::faults {
namespace {

Placement draw_machines(const Shape& shape, sim::Random& random) {
  if (random.percent(30)) return Placement::row_on_each_machine(shape);
  if (random.percent(15)) return Placement::blocks(shape, 1, 1);
  if (random.percent(40)) {
    const int rows = random.between(1, shape.rows);
    return Placement::blocks(shape, rows, random.between(1, shape.columns));
  }
  const std::size_t machines = 1 + random.below(shape.size());
  if (random.percent(40)) return Placement::spread(shape, machines);
  const bool in_turn = random.percent(50);
  std::vector<std::uint16_t> table(shape.size());
  for (std::size_t node = 0; node < table.size(); ++node) {
    table[node] = in_turn ? node % machines : random.below(machines);
  }
  return Placement(std::move(table));
}

}  // namespace

Placement draw_placement(std::uint64_t seed, const Shape& shape, const LinkSpeed& speed) {
  constexpr std::uint64_t kStream = 0x706c616365;
  sim::Random random(sim::scramble(seed, kStream));
  if (!random.percent(40)) return {};
  const double ports = random.pick(std::array{0.5, 1.0, 2.0, 2.0, 8.0});
  return draw_machines(shape, random).at_rate(ports * speed.bytes_per_second);
}

}  // namespace gridcast::faults

// Makes float sums of every kind and of several lengths, on the world and on rows and columns. The
// first member prints one digest of all ranks' results.
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <random>

namespace {

std::size_t mixed(std::size_t digest, const auto& values) {
  const std::string_view bytes(reinterpret_cast<const char*>(values.data()),
                               values.size() * sizeof(values[0]));
  return digest * 31 + std::hash<std::string_view>()(bytes);
}

void require(const gridcast::Outcome& outcome) {
  if (!outcome) throw std::runtime_error(outcome.message());
}

std::size_t digest_of_sums(gridcast::Communicator& on, std::mt19937_64& random) {
  std::size_t digest = 0;
  for (const std::size_t block : {1, 300, 4'000, 60'000}) {
    std::vector<double> mine(block * on.size());
    for (double& value : mine) value = 1 + 0x1p-52 * static_cast<double>(random() >> 12);
    std::vector<double> total(mine.size());
    std::vector<double> part(block);
    require(on.allreduce(mine, total, gridcast::Op::sum));
    digest = mixed(digest, total);
    require(on.reduce(mine, total, gridcast::Op::sum, on.members().back()));
    require(on.reduce_scatter(mine, part, gridcast::Op::sum));
    digest = mixed(mixed(digest, total), part);
  }
  return digest;
}

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  std::mt19937_64 random(world.rank());
  std::vector<std::size_t> mine = {digest_of_sums(world, random)};
  for (const bool by_rows : {true, false}) {
    gridcast::Split line = by_rows ? world.split_rows() : world.split_columns();
    require(line.outcome);
    mine.push_back(digest_of_sums(*line.communicator, random));
  }
  std::vector<std::size_t> all(mine.size() * world.size());
  require(world.allgather(mine, all));
  if (world.rank() == world.members().front()) std::cout << "digest " << mixed(0, all) << '\n';
}

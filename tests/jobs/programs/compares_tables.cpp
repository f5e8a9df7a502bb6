// On 1x2: equal tables match however they lie in memory, and unequal ones do not.
#include <cstring>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <unordered_map>

namespace {

struct Padded {
  char kind;
  std::array<double, 20> depths;
  char last;
};

std::vector<Padded> padded(int junk, double depth) {
  std::vector<Padded> table(2);
  std::memset(table.data(), junk, 2 * sizeof(Padded));
  for (Padded& cell : table) {
    cell.kind = cell.last = 1;
    cell.depths.fill(1);
  }
  table[1].depths[19] = depth;
  return table;
}

std::unordered_map<int, int> hashed(int buckets, int shift) {
  std::unordered_map<int, int> table(buckets);
  for (int key = 0; key < 50; ++key) table[key * 37] = (key + shift) % 50;
  return table;
}

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  const int rank = world.rank();
  int wrong = 0;
  const auto check = [&](const char* what, const auto& equal, const auto& unequal) {
    const auto error_with = [&](const auto& table) {
      std::vector<long> total(4, 1);
      const auto add = [](long left, long right, const auto& /*table*/) { return left + right; };
      return world.allreduce(total, total, gridcast::custom<long>(add, table)).error();
    };
    const gridcast::Error of_equal = error_with(equal);
    if (error_with(unequal) == gridcast::Error::mismatch && of_equal == gridcast::Error::none)
      return;
    std::cout << what << " are not compared rightly\n";
    ++wrong;
  };
  check("structs", padded(rank, 2), padded(0, rank));
  check("hash tables", hashed(1 + 500 * rank, 0), hashed(1, rank));
  check("lengths", std::vector<int>(2), std::vector<int>(2 + rank));
  check("bits", std::vector{true, false}, std::vector{true, rank == 0});
  check("signs", std::array{1.0, 1.0}, std::array{1.0 - 2 * rank, 1.0 - 2 * rank});
  check("tuples", std::tuple('a', 1.0), std::tuple('a', 1.0 * rank));
  check("optionals", std::optional<int>(), rank == 0 ? std::optional(0) : std::nullopt);
  return wrong;
}

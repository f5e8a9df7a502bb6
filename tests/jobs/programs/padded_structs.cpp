// Sums structs that have padding and hold arrays, and compares each value with a plain loop's.
#include <array>
#include <cstring>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <vector>

namespace {

struct Entry {
  double value;
  int place;
  auto members() { return std::tie(value, place); }
};

template <class First, class Second>
struct Both {
  First first;
  Second second;
  auto members() { return std::tie(first, second); }
};

template <class T>
void for_each_number(T& whole, const auto& visit) {
  if constexpr (std::is_arithmetic_v<T>) {
    visit(whole);
  } else if constexpr (std::ranges::range<T>) {
    for (auto& element : whole) for_each_number(element, visit);
  } else {
    std::apply([&](auto&... member) { (for_each_number(member, visit), ...); }, whole.members());
  }
}

std::vector<int> numbers_of(auto whole) {
  std::vector<int> numbers;
  for_each_number(whole, [&](auto number) { numbers.push_back(static_cast<int>(number)); });
  return numbers;
}

template <class T>
T sum(T left, T right) {
  const std::vector<int> more = numbers_of(right);
  auto next = more.begin();
  for_each_number(left, [&](auto& number) { number += *next++; });
  return left;
}

template <class T>
T input_of(int rank) {
  T input;
  std::memset(&input, 0xa0 + rank, sizeof input);
  int next = rank;
  for_each_number(input, [&](auto& number) { number = 1 + next++ % 23; });
  return input;
}

template <class T>
void check(gridcast::Communicator& world) {
  T due = input_of<T>(0);
  for (int rank = 1; rank < world.size(); ++rank) due = sum(due, input_of<T>(rank));
  std::vector<T> values(3, input_of<T>(world.rank()));
  bool is_exact = static_cast<bool>(world.allreduce(values, values, gridcast::custom<T>(sum<T>)));
  for (const T& value : values) is_exact = is_exact && numbers_of(value) == numbers_of(due);
  std::cout << (is_exact ? "exact: " : "WRONG: ") << sizeof(T) << " bytes\n";
}

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  using Largest = Both<std::array<Entry, 8>, int>;
  check<Entry>(world);
  check<Both<std::array<Entry, 3>, int>>(world);
  check<Both<std::array<Entry, 4>, int>>(world);
  check<Largest>(world);
  check<Both<std::array<long double, 5>, int>>(world);
  check<Both<unsigned char, std::array<Largest, 3>>>(world);
  check<Both<std::array<Both<unsigned char, unsigned>, 9>, Entry>>(world);
}

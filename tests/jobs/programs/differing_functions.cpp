// Rank 0 gives another function than the others do, in each way that hides it behind one type.
#include <array>
#include <cmath>
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

template <int kWhich>
void combine(void* into, const void* from, std::size_t /*one*/) noexcept {
  *static_cast<double*>(into) += kWhich * *static_cast<const double*>(from);
}

template <int kWhich>
int combine_and_count(void* into, const void* from, std::size_t one) {
  combine<kWhich>(into, from, one);
  return 1;
}

template <int kWhich>
long double wide(const long double& left, long double right) {
  return left + kWhich * right;
}

struct Number {
  double value;
  Number plus(Number other) const { return {value + other.value}; }
  Number times(Number other) const { return {value * other.value}; }
};

}  // namespace

int main() {
  using gridcast::custom;
  using gridcast::Reduction;
  using Binary = std::function<double(double, double)>;
  gridcast::Communicator world = gridcast::join();
  for (const bool differs : {false, true}) {
    const bool odd = differs && world.rank() == 0;
    const std::pair<const char*, Reduction<double>> operations[] = {
        {"noexcept", Reduction(odd ? combine<1> : combine<2>)},
        {"with a result", Reduction(odd ? combine_and_count<1> : combine_and_count<2>)},
        {"by reference", Reduction(odd ? std::ref(combine<1>) : std::ref(combine<2>))},
        {"of the C library", custom<double>(Binary(odd ? ::fmin : ::fmax))},
        {"of other types", custom<double>(Binary(odd ? wide<1> : wide<2>))}};
    const auto check = [&](const char* kind, auto one, const auto& operation) {
      std::array<decltype(one), 1> total{};
      const std::array mine = {one};
      const gridcast::Error error = world.allreduce(mine, total, operation).error();
      if (error == (differs ? gridcast::Error::mismatch : gridcast::Error::none)) return;
      std::cout << kind << ": " << name(error) << '\n';
    };
    for (const auto& [kind, operation] : operations) check(kind, 1.0, operation);
    check("member", Number{1},
          custom<Number>(
              std::function<Number(Number, Number)>(odd ? &Number::plus : &Number::times)));
  }
}

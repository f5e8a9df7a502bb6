// Inputs for a test that must load its links with the default settings. Constants would be
// compressed to nothing. These are compressed too, but only by about an eighth.
#pragma once

#include <algorithm>
#include <random>
#include <vector>

namespace gridcast {

inline std::vector<double> rough_field(std::size_t count) {
  std::vector<double> field(count);
  std::mt19937_64 random(count);
  std::ranges::generate(field, [&] { return std::uniform_real_distribution(1.0, 2.0)(random); });
  return field;
}

}  // namespace gridcast

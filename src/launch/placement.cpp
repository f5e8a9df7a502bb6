#include "launch/placement.hpp"

namespace gridcast::launch {

std::vector<std::size_t> place(const Shape& shape, std::size_t machines) {
  std::vector<std::size_t> machine_of(shape.size());
  for (std::size_t node = 0; node < shape.size(); ++node) {
    machine_of[node] = node * machines / shape.size();
  }
  return machine_of;
}

}  // namespace gridcast::launch

#include "bench/step.hpp"

#include <algorithm>

namespace gridcast::bench {

std::string_view type_name(Type type) {
  return kTypeNames.at(std::ranges::find(kTypes, type) - kTypes.begin());
}

void Step::set_bytes(std::size_t full_size, std::size_t scale) {
  count =
      moves_data() && full_size > 0 ? std::max<std::size_t>(1, full_size / scale / element()) : 0;
}

bool Step::rooted() const {
  return op == StepOp::broadcast || op == StepOp::scatter || op == StepOp::gather ||
         op == StepOp::reduce;
}

bool Step::combines() const {
  return op == StepOp::reduce || op == StepOp::allreduce || op == StepOp::reduce_scatter;
}

bool Step::has_blocks() const {
  return op == StepOp::scatter || op == StepOp::gather || op == StepOp::allgather ||
         op == StepOp::reduce_scatter;
}

Collective Step::collective() const {
  static_assert(static_cast<int>(StepOp::halo) == static_cast<int>(Collective::halo));
  return op == StepOp::compute ? Collective::barrier : static_cast<Collective>(op);
}

}  // namespace gridcast::bench

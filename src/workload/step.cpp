#include "workload/step.hpp"

#include <algorithm>

namespace gridcast::workload {

std::string_view type_name(Type type) {
  return kTypeNames.at(std::ranges::find(kTypes, type) - kTypes.begin());
}

std::string_view reduce_name(Op reduce) {
  return kReduceNames.at(std::ranges::find(kReductions, reduce) - kReductions.begin());
}

void WorkloadStep::set_bytes(std::size_t full_size, std::size_t scale) {
  count =
      moves_data() && full_size > 0 ? std::max<std::size_t>(1, full_size / scale / element()) : 0;
}

bool WorkloadStep::rooted() const {
  return op == StepOp::broadcast || op == StepOp::scatter || op == StepOp::gather ||
         op == StepOp::reduce;
}

bool WorkloadStep::combines() const {
  return op == StepOp::reduce || op == StepOp::allreduce || op == StepOp::reduce_scatter;
}

bool WorkloadStep::has_blocks() const {
  return op == StepOp::scatter || op == StepOp::gather || op == StepOp::allgather ||
         op == StepOp::reduce_scatter;
}

Collective WorkloadStep::collective() const {
  static_assert(static_cast<int>(StepOp::halo) == static_cast<int>(Collective::halo));
  if (op == StepOp::exchange && peers != Peers::all) return Collective::exchange;
  if (op == StepOp::exchange) return skew == 0 ? Collective::alltoall : Collective::alltoallv;
  return op == StepOp::compute ? Collective::barrier : static_cast<Collective>(op);
}

}  // namespace gridcast::workload

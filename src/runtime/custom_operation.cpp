#include "runtime/custom_operation.hpp"

#include "os/forks.hpp"
#include "os/library_thread.hpp"

namespace gridcast::runtime {

CustomOperation CustomOperation::of(const engine::CollectiveArgs& call,
                                    const engine::Operands& operands) {
  CustomOperation operation{call.communicator, call.combine, call.takes_turns,
                            operands.front().front().size / call.element};
  for (const std::vector<fabric::Payload>& list : operands) {
    std::vector<base::Bytes>& copies = operation.operands.emplace_back();
    for (const auto& payload : list)
      copies.emplace_back(payload.bytes().begin(), payload.bytes().end());
  }
  return operation;
}

base::Bytes CustomOperation::run(pid_t rank) const {
  const os::StandardArithmetic arithmetic;
  return engine::fold(operands, [&](base::Bytes left, const base::Bytes& right) {
    (*reinterpret_cast<const CombineFunction*>(combine))(left.data(), right.data(), count);
    os::end_if_forked_from(rank);
    return left;
  });
}

}  // namespace gridcast::runtime

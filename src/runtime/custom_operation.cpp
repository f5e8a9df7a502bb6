#include "runtime/custom_operation.hpp"

#include "runtime/forks.hpp"
#include "runtime/library_thread.hpp"

namespace gridcast::runtime {

CustomOperation CustomOperation::of(const engine::Issue& call, const engine::Operands& operands) {
  CustomOperation operation{call.combine, operands.front().front().size / call.element};
  for (const std::vector<fabric::Payload>& list : operands) {
    std::vector<fabric::Bytes>& copies = operation.operands.emplace_back();
    for (const auto& payload : list)
      copies.emplace_back(payload.bytes().begin(), payload.bytes().end());
  }
  return operation;
}

fabric::Bytes CustomOperation::run(pid_t rank) const {
  const StandardArithmetic arithmetic;
  return engine::fold(operands, [&](fabric::Bytes left, const fabric::Bytes& right) {
    (*reinterpret_cast<const Combine*>(combine))(left.data(), right.data(), count);
    end_if_forked_from(rank);
    return left;
  });
}

}  // namespace gridcast::runtime

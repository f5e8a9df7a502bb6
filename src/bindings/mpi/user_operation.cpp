#include "user_operation.hpp"

#include <algorithm>

namespace gridcast::mpi {
namespace {

// An element travels in one packet, and long ones would leave nothing to pipeline.
constexpr MPI_Count kLongestElement = 16 << 10;

// Packed elements, laid out and aligned as the program's function expects them.
class Unpacked {
 public:
  Unpacked(const void* packed, int count, const Datatype& type) : count_(count), type_(type) {
    MPI_Count first_byte = 0;
    MPI_Count span = 0;
    PMPI_Type_get_true_extent_x(type.handle, &first_byte, &span);
    constexpr MPI_Count kAlignment = alignof(std::max_align_t);
    const MPI_Count last_element = (count - 1) * type.extent;
    const MPI_Count lowest = (first_byte + std::min<MPI_Count>(last_element, 0)) & -kAlignment;
    // The function may copy whole structs, with the padding at their ends.
    memory_.resize(first_byte + std::max<MPI_Count>(last_element, 0) + span - lowest + kAlignment +
                   std::abs(type.extent));
    start_ = reinterpret_cast<void*>(reinterpret_cast<std::intptr_t>(memory_.data()) - lowest);
    int position = 0;
    PMPI_Unpack(packed, bytes(), &position, start_, count, type.handle, private_world());
  }

  void* start() const { return start_; }

  void pack(void* packed) const {
    int position = 0;
    PMPI_Pack(start_, count_, type_.handle, packed, bytes(), &position, private_world());
  }

 private:
  int bytes() const { return int(type_.bytes(count_)); }

  int count_;
  Datatype type_;
  std::vector<std::byte> memory_;
  void* start_ = nullptr;
};

// Gridcast could not be told of a failure, and would pass an operand on as the result. So the rank
// dies if memory runs out here.
void combine(void* into, const void* from, int count, const Datatype& type, MPI_Op op) noexcept {
  const Unpacked operand(from, count, type);
  const Unpacked result(into, count, type);
  const int code = PMPI_Reduce_local(operand.start(), result.start(), count, type.handle, op);
  if (code != MPI_SUCCESS) PMPI_Abort(MPI_COMM_WORLD, code);
  result.pack(into);
}

}  // namespace

void require_commutative(MPI_Op op) {
  if (op == MPI_OP_NULL || op == MPI_Op{} || op == MPI_REPLACE || op == MPI_NO_OP) {
    throw Declined{"no such operation on this datatype"};
  }
  int commutes = 0;
  PMPI_Op_commutative(op, &commutes);
  if (commutes == 0) throw Declined{"an operation that does not commute"};
}

Call user_reduction(Twin& twin, Collective collective, MPI_Op op, const Datatype& type) {
  if (type.size > kLongestElement) throw Declined{"a user-defined operation on long elements"};
  return {
      .collective = collective,
      .element_size = std::size_t(type.size),
      .op = Op::custom,
      .combine =
          [errands = twin.errands(), op, type](void* into, const void* from, std::size_t count) {
            errands->run([&] { combine(into, from, int(count), type, op); });
          },
      .signature = "user-defined"};
}

}  // namespace gridcast::mpi

#include "user_operation.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <limits>

#include "arithmetic.hpp"

namespace gridcast::mpi {
namespace {

// An element travels in one packet, and long ones would leave nothing to pipeline.
constexpr MPI_Count kLongestElement = 16 << 10;

// Zeroed memory, whose pages cost nothing until they are touched. A column of a matrix spans the
// whole matrix, so it is kept from one packet to the next.
class Room {
 public:
  std::intptr_t at_least(std::size_t bytes) {
    if (bytes > size_) {
      memory_.reset(std::calloc(bytes, 1));
      if (!memory_) throw std::bad_alloc();
      size_ = bytes;
    }
    return reinterpret_cast<std::intptr_t>(memory_.get());
  }

 private:
  std::unique_ptr<void, decltype(&std::free)> memory_{nullptr, &std::free};
  std::size_t size_ = 0;
};

// Lays packed elements out, and aligns them, as the program's function expects them.
void* unpack(const void* packed, int count, const Datatype& type, Room& room) {
  MPI_Count first_byte = 0;
  MPI_Count span = 0;
  GRIDCAST_HOST(Type_get_true_extent_x)(type.handle, &first_byte, &span);
  constexpr MPI_Count kAlignment = alignof(std::max_align_t);
  const MPI_Count last_element = (count - 1) * type.extent;
  const MPI_Count lowest = (first_byte + std::min<MPI_Count>(last_element, 0)) & -kAlignment;
  // The function may copy whole structs, with the padding at their ends.
  const MPI_Count bytes = first_byte + std::max<MPI_Count>(last_element, 0) + span - lowest +
                          kAlignment + std::abs(type.extent);
  auto* const start = reinterpret_cast<void*>(room.at_least(bytes) - lowest);
  int position = 0;
  GRIDCAST_HOST(Unpack)
  (packed, int(type.bytes(count)), &position, start, count, type.handle, private_self());
  return start;
}

struct Combiner {
  // Gridcast could not be told of a failure, and would pass an operand on as the result. So the
  // rank dies if memory runs out here.
  void combine(void* into, const void* from, int count) noexcept {
    void* const operand = unpack(from, count, type, operands);
    void* const result = unpack(into, count, type, results);
    const int code = GRIDCAST_HOST(Reduce_local)(operand, result, count, type.handle, op);
    if (code != MPI_SUCCESS) PMPI_Abort(MPI_COMM_WORLD, code);
    int position = 0;
    GRIDCAST_HOST(Pack)
    (result, count, type.handle, into, int(type.bytes(count)), &position, private_self());
  }

  Datatype type;
  MPI_Op op;
  Room operands = {};
  Room results = {};
};

// MPI's type signature: the predefined types in order, however they are laid out or nested. An
// element is short, so it can be spelled out.
std::string type_signature(const Datatype& type) {
  std::string signature;
  type.for_each_part([&](const Datatype& part, MPI_Count many) {
    const std::string one = many > 0 ? type_signature(part) : "";
    for (MPI_Count i = 0; i < many; ++i) signature += one;
  });
  return signature.empty() ? arithmetic_of(type) + ',' : signature;
}

// What one byte of a packed element holds.
enum class Holds : std::uint8_t { value, padding, either };

// A struct may be sent as bytes, and an x87 long double fills only a part of its room.
std::vector<Holds> bytes_of(const Datatype& type) {
  std::vector<Holds> bytes;
  type.for_each_part([&](const Datatype& part, MPI_Count many) {
    const std::vector<Holds> one = many > 0 ? bytes_of(part) : std::vector<Holds>();
    for (MPI_Count i = 0; i < many; ++i) bytes.insert(bytes.end(), one.begin(), one.end());
  });
  bytes.resize(type.size, type.size == 1 ? Holds::either : Holds::value);

  const std::array long_reals = {MPI_LONG_DOUBLE, MPI_LONG_DOUBLE_INT, MPI_C_LONG_DOUBLE_COMPLEX,
                                 MPI_CXX_LONG_DOUBLE_COMPLEX};
  constexpr std::size_t kRoom = sizeof(long double);
  constexpr std::size_t kFilled = std::numeric_limits<long double>::digits == 64 ? 10 : kRoom;
  if (std::ranges::count(long_reals, type.handle) == 0) return bytes;
  for (std::size_t at = 0; at < bytes.size() / kRoom * kRoom; ++at) {
    if (at % kRoom >= kFilled) bytes[at] = Holds::padding;
  }
  return bytes;
}

// Whether junk in padding could explain all that differs. No element is padding throughout.
bool are_alike(std::span<const std::byte> one, std::span<const std::byte> other,
               const std::vector<Holds>& element) {
  for (std::size_t start = 0; start < one.size(); start += element.size()) {
    bool share_a_byte = false;
    for (std::size_t at = 0; at < element.size(); ++at) {
      const bool is_same = one[start + at] == other[start + at];
      if (!is_same && element[at] == Holds::value) return false;
      share_a_byte = share_a_byte || is_same;
    }
    if (!share_a_byte) return false;
  }
  return true;
}

struct Functions {
  std::mutex mutex;
  std::map<MPI_Op, std::string> of_operation;  // A handle that is used again is entered again.
  const std::string nowhere = signature_of(nullptr);
};

// Never destroyed, since an exit handler may still make calls.
Functions& functions() {
  static auto* const all = new Functions;
  return *all;
}

template <class Function>
int note_function(int code, Function* function, const MPI_Op* op) noexcept {
  if (code != MPI_SUCCESS || in_forked_child()) return code;
  const std::scoped_lock lock(functions().mutex);
  functions().of_operation[*op] = signature_of(reinterpret_cast<const void*>(function));
  return code;
}

// A text that no other rank has.
std::string unknown_place() { return fmt::format("rank {}'s", world_rank()); }

std::string place_of(MPI_Op op) {
  const std::scoped_lock lock(functions().mutex);
  const auto known = functions().of_operation.find(op);
  return known != functions().of_operation.end() ? known->second : unknown_place();
}

bool has_the_first_ranks_place(Twin& twin, MPI_Op op) {
  const std::size_t own = std::hash<std::string>()(place_of(op));
  std::size_t first = own;
  twin.complete(
      Communicator::typed(Collective::broadcast, std::span(&own, 1), std::span(&first, 1)));
  return first == own;
}

}  // namespace

void require_commutative(MPI_Op op) {
  if (op == MPI_OP_NULL || op == MPI_Op{} || op == MPI_REPLACE || op == MPI_NO_OP) {
    throw Declined{"no such operation on this datatype"};
  }
  int commutes = 0;
  GRIDCAST_HOST(Op_commutative)(op, &commutes);
  if (commutes == 0) throw Declined{"an operation that does not commute"};
}

Call user_reduction(Twin& twin, Collective collective, MPI_Op op, const Datatype& type) {
  if (type.size > kLongestElement) throw Declined{"a user-defined operation on long elements"};
  const auto combiner = std::make_shared<Combiner>(Combiner{type, op});
  return {
      .collective = collective,
      .element_size = std::size_t(type.size),
      .op = Op::custom,
      .combine =
          [errands = twin.errands(), combiner](void* into, const void* from, std::size_t count) {
            errands->run([&] { combiner->combine(into, from, int(count)); });
          },
      .signature = "user-defined on " + type_signature(type)};
}

// mpi4py's functions only look the program's up in a table, so their places say little. Code
// that was made at run time has none.
std::string function_of(MPI_Op op) {
  if (is_predefined(op)) return "";
  const std::string place = place_of(op);
  const bool says_little = place.starts_with("MPI.") || place == functions().nowhere;
  return says_little ? unknown_place() : place;
}

bool reduce_on_every_rank(Twin& twin, const Call& call, MPI_Op op, const Datatype& type) {
  constexpr std::size_t kBytesAtOnce = 16 << 20;
  const std::size_t element = call.element_size;
  const std::size_t stride =
      std::max<std::size_t>(kBytesAtOnce / element / twin.size(), 1) * element;
  Combiner combiner{type, op};
  std::vector<std::byte> result(call.input.size());
  std::vector<std::byte> all;
  std::vector<std::byte> firsts;
  // Functions that are known to differ get no benefit of the doubt.
  std::vector<Holds> bytes = bytes_of(type);
  if (!has_the_first_ranks_place(twin, op))
    std::ranges::replace(bytes, Holds::either, Holds::value);
  for (std::size_t at = 0; at < result.size(); at += stride) {
    const auto mine = call.input.subspan(at, std::min(stride, result.size() - at));
    all.resize(mine.size() * twin.size());
    twin.complete(Communicator::typed(Collective::allgather, mine, all));
    for (std::size_t next = mine.size(); next < all.size(); next += mine.size()) {
      combiner.combine(&all[next], &all[next - mine.size()], int(mine.size() / element));
    }
    firsts = all;  // A broadcast writes nothing on its root.
    twin.complete(Communicator::typed(Collective::broadcast, std::span(all), std::span(firsts)));
    std::memcpy(&result[at], &firsts[all.size() - mine.size()], mine.size());
    // Each step of the reduction is compared, since a later one could hide a difference.
    try {
      twin.complete({.signature = are_alike(all, firsts, bytes) ? "alike" : "not alike"});
    } catch (const Failed&) {
      return false;
    }
  }
  std::size_t first = 0;
  for (Rank rank = 0; call.collective == Collective::reduce_scatter && rank < twin.rank(); ++rank) {
    first += call.counts.empty() ? call.output.size() : call.counts[rank] * element;
  }
  std::ranges::copy(std::span(result).subspan(first, call.output.size()), call.output.begin());
  return true;
}

}  // namespace gridcast::mpi

using gridcast::mpi::note_function;

GRIDCAST_ENTRY(Op_create)(MPI_User_function* function, int commutes, MPI_Op* op) {
  return note_function(GRIDCAST_HOST(Op_create)(function, commutes, op), function, op);
}

#ifdef OPEN_MPI
// Its C++ bindings make every operation with one function, and then give the program's own here.
extern "C" GRIDCAST_API void ompi_op_set_cxx_callback(MPI_Op op, MPI_User_function* function) {
  static auto* const next =
      reinterpret_cast<decltype(&ompi_op_set_cxx_callback)>(gridcast::mpi::host_symbol(__func__));
  next(op, function);
  note_function(MPI_SUCCESS, function, &op);
}
#endif

#if MPI_VERSION >= 4
GRIDCAST_ENTRY(Op_create_c)(MPI_User_function_c* function, int commutes, MPI_Op* op) {
  return note_function(GRIDCAST_HOST(Op_create_c)(function, commutes, op), function, op);
}
#endif

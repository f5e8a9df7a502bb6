#include "datatype.hpp"

#include <vector>

namespace gridcast::mpi {
namespace {

#if MPI_VERSION >= 4
// A type that was made with large counts answers only these.
using Length = MPI_Count;
#else
using Length = int;
#endif

struct Envelope {
  explicit Envelope(MPI_Datatype type) {
#if MPI_VERSION >= 4
    GRIDCAST_HOST(Type_get_envelope_c)
    (type, &integers, &addresses, &large_counts, &types, &combiner);
#else
    GRIDCAST_HOST(Type_get_envelope)(type, &integers, &addresses, &types, &combiner);
#endif
  }

  bool predefined() const { return types == 0; }

  Length integers = 0;
  Length addresses = 0;
  Length large_counts = 0;
  Length types = 0;
  int combiner = 0;
};

// The types that a derived type was made from.
struct Parts {
  Parts(MPI_Datatype type, const Envelope& envelope) : types(envelope.types) {
    std::vector<int> integers(envelope.integers);
    std::vector<MPI_Aint> addresses(envelope.addresses);
#if MPI_VERSION >= 4
    std::vector<MPI_Count> counts(envelope.large_counts);
    GRIDCAST_HOST(Type_get_contents_c)
    (type, envelope.integers, envelope.addresses, envelope.large_counts, envelope.types,
     integers.data(), addresses.data(), counts.data(), types.data());
    if (!counts.empty()) numbers = std::move(counts);
#else
    GRIDCAST_HOST(Type_get_contents)
    (type, envelope.integers, envelope.addresses, envelope.types, integers.data(), addresses.data(),
     types.data());
#endif
    if (numbers.empty()) numbers.assign(integers.begin(), integers.end());
  }
  Parts(const Parts&) = delete;
  ~Parts() {
    for (MPI_Datatype& type : types) {
      if (!Envelope(type).predefined()) GRIDCAST_HOST(Type_free)(&type);
    }
  }

  std::vector<MPI_Datatype> types;
  std::vector<MPI_Count> numbers;  // Of a struct: how many blocks, and then their lengths.
};

}  // namespace

std::size_t bytes_in(MPI_Count count, MPI_Datatype type) {
  if (count <= 0 || type == MPI_DATATYPE_NULL || type == MPI_Datatype{}) return 0;
  MPI_Count size = 0;
  GRIDCAST_HOST(Type_size_x)(type, &size);
  return std::size_t(count) * std::size_t(size);
}

Datatype::Datatype(MPI_Datatype type) : handle(type) {
  require(type != MPI_DATATYPE_NULL && type != MPI_Datatype{}, "a datatype is null");
  MPI_Count lower_bound = 0;
  GRIDCAST_HOST(Type_size_x)(type, &size);
  GRIDCAST_HOST(Type_get_extent_x)(type, &lower_bound, &extent);
}

std::size_t Datatype::bytes(MPI_Count count) const {
  require(count >= 0, "a count is negative");
  return count * size;
}

bool Datatype::dense() const {
  if (size != extent) return false;
  const Envelope envelope(handle);
  if (envelope.predefined()) return true;
  return (envelope.combiner == MPI_COMBINER_CONTIGUOUS || envelope.combiner == MPI_COMBINER_DUP) &&
         Datatype(Parts(handle, envelope).types.front()).dense();
}

MPI_Datatype Datatype::element() const {
  const Envelope envelope(handle);
  if (envelope.predefined()) return handle;
  const Parts parts(handle, envelope);
  MPI_Datatype first = Datatype(parts.types.front()).element();
  for (std::size_t i = 1; i < parts.types.size(); ++i) {
    if (Datatype(parts.types[i]).element() != first) return MPI_DATATYPE_NULL;
  }
  return first;
}

void Datatype::for_each_part(const std::function<void(const Datatype&, MPI_Count)>& visit) const {
  const Envelope envelope(handle);
  if (envelope.predefined()) return;
  const Parts parts(handle, envelope);
  for (std::size_t i = 0; i < parts.types.size(); ++i) {
    const Datatype part(parts.types[i]);
    if (part.size == 0) continue;
    visit(part, parts.types.size() == 1 ? size / part.size : parts.numbers[i + 1]);
  }
}

}  // namespace gridcast::mpi

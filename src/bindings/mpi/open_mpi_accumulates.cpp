// Flaws 7 and 8 of open_mpi_flaws.hpp. MPI makes such a call atomic only element by element, so it
// may be made in pieces that are short.
#include <span>

#include "datatype.hpp"
#include "open_mpi_flaws.hpp"
#include "open_mpi_layouts.hpp"

namespace gridcast::mpi {
namespace {

// The same cells as the given type's. Its lower bound is where they begin.
class TargetType {
 public:
  TargetType(int count, MPI_Datatype given) : given_(given), type_(given) {
    if (!is_open_mpi_4_over_provider() || bytes_in(count, given) == 0) return;
    MPI_Aint bound = 0;
    MPI_Aint extent = 0;
    MPI_Aint first = 0;
    MPI_Aint span = 0;
    GRIDCAST_HOST(Type_get_extent)(given, &bound, &extent);
    GRIDCAST_HOST(Type_get_true_extent)(given, &first, &span);
    if (bound == first) return;
    GRIDCAST_HOST(Type_create_resized)(given, first, extent, &type_);
    GRIDCAST_HOST(Type_commit)(&type_);
  }
  TargetType(const TargetType&) = delete;
  ~TargetType() {
    if (type_ != given_) GRIDCAST_HOST(Type_free)(&type_);
  }

  MPI_Datatype get() const { return type_; }

 private:
  MPI_Datatype given_;
  MPI_Datatype type_;
};

}  // namespace

int accumulate(const void* data, int count, MPI_Datatype type, int rank, MPI_Aint at,
               int their_count, MPI_Datatype their_type, MPI_Op op, MPI_Win window) {
  return GRIDCAST_HOST(Accumulate)(data, count, type, rank, at, their_count,
                                   TargetType(their_count, their_type).get(), op, window);
}

}  // namespace gridcast::mpi

#ifdef OPEN_MPI
namespace gridcast::mpi {
namespace {

// Of a piece's values and its datatype. The launcher has made `osc_pt2pt_buffer_size` twice that.
constexpr std::size_t kLongestPiece = 4096;

struct Array {
  int count;
  MPI_Datatype type;
};

// The offset of each element.
std::vector<MPI_Aint> places_in(Array array, std::size_t element_size) {
  std::vector<MPI_Aint> places;
  std::size_t next = 0;  // Where one begins, in the stretch at hand.
  for_each_stretch(array.count, array.type, [&](MPI_Aint offset, std::size_t bytes) {
    for (; next < bytes; next += element_size) places.push_back(offset + MPI_Aint(next));
    next -= bytes;
    return true;
  });
  return places;
}

class Piece {
 public:
  Piece(std::span<const MPI_Aint> places, MPI_Datatype element) {
    GRIDCAST_HOST(Type_create_hindexed_block)(int(places.size()), 1, places.data(), element, &type);
    GRIDCAST_HOST(Type_commit)(&type);
  }
  Piece(const Piece&) = delete;
  ~Piece() { GRIDCAST_HOST(Type_free)(&type); }

  MPI_Datatype type = MPI_DATATYPE_NULL;
};

// Wrong arguments are left to the host to complain of.
bool host_may_mistake(Array origin, Array result, Array target, int rank, MPI_Op op) {
  if (!is_open_mpi_4_over_provider() || rank == MPI_PROC_NULL) return false;
  const std::size_t bytes = bytes_in(target.count, target.type);
  return bytes > 0 && !Datatype(target.type).dense() &&
         Datatype(target.type).element() != target.type &&
         Datatype(target.type).element() != MPI_DATATYPE_NULL &&
         bytes_in(result.count, result.type) >= bytes &&
         (op == MPI_NO_OP || bytes_in(origin.count, origin.type) <= bytes);
}

// `call` takes one of each piece's origin, result and target, and the operation. Elements that the
// origin lacks are only fetched.
int call_in_pieces(Array origin, Array result, Array target, MPI_Op op, auto call) {
  MPI_Datatype element = Datatype(target.type).element();
  const std::size_t size = bytes_in(1, element);
  const std::vector<MPI_Aint> targets = places_in(target, size);
  const std::vector<MPI_Aint> results = places_in(result, size);
  const bool has_origin = op != MPI_NO_OP && bytes_in(origin.count, origin.type) > 0;
  const std::vector<MPI_Aint> origins =
      has_origin ? places_in(origin, size) : std::vector<MPI_Aint>();
  int code = MPI_SUCCESS;
  for (std::size_t at = 0, count = 0; at < targets.size() && code == MPI_SUCCESS; at += count) {
    const bool changes = at < origins.size();
    count = std::min((changes ? origins : targets).size() - at,
                     kLongestPiece / (size + sizeof(MPI_Aint)));
    const auto piece_of = [&](std::span<const MPI_Aint> places) {
      return Piece(places.subspan(at, count), element);
    };
    code = call(piece_of(changes ? origins : results).type, piece_of(results).type,
                piece_of(targets).type, changes ? op : MPI_NO_OP);
  }
  return code;
}

}  // namespace
}  // namespace gridcast::mpi

using namespace gridcast::mpi;

GRIDCAST_ENTRY(Raccumulate)
(const void* data, int count, MPI_Datatype type, int rank, MPI_Aint at, int their_count,
 MPI_Datatype their_type, MPI_Op op, MPI_Win window, MPI_Request* request) {
  return GRIDCAST_HOST(Raccumulate)(data, count, type, rank, at, their_count,
                                    TargetType(their_count, their_type).get(), op, window, request);
}

GRIDCAST_ENTRY(Get_accumulate)
(const void* data, int count, MPI_Datatype type, void* old, int old_count, MPI_Datatype old_type,
 int rank, MPI_Aint at, int their_count, MPI_Datatype their_type, MPI_Op op, MPI_Win window) try {
  const auto host = GRIDCAST_HOST(Get_accumulate);
  if (!host_may_mistake({count, type}, {old_count, old_type}, {their_count, their_type}, rank, op))
    return host(data, count, type, old, old_count, old_type, rank, at, their_count, their_type, op,
                window);
  return call_in_pieces(
      {count, type}, {old_count, old_type}, {their_count, their_type}, op,
      [&](MPI_Datatype origin, MPI_Datatype result, MPI_Datatype target, MPI_Op does) {
        return host(data, 1, origin, old, 1, result, rank, at, 1, target, does, window);
      });
} catch (const std::exception&) {
  return raise_current_exception(MPI_COMM_WORLD);
}

// One request cannot stand for several, so a call of several pieces waits for them.
GRIDCAST_ENTRY(Rget_accumulate)
(const void* data, int count, MPI_Datatype type, void* old, int old_count, MPI_Datatype old_type,
 int rank, MPI_Aint at, int their_count, MPI_Datatype their_type, MPI_Op op, MPI_Win window,
 MPI_Request* request) try {
  const auto host = GRIDCAST_HOST(Rget_accumulate);
  if (request == nullptr ||
      !host_may_mistake({count, type}, {old_count, old_type}, {their_count, their_type}, rank, op))
    return host(data, count, type, old, old_count, old_type, rank, at, their_count, their_type, op,
                window, request);
  std::vector<MPI_Request> pieces;
  const int code = call_in_pieces(
      {count, type}, {old_count, old_type}, {their_count, their_type}, op,
      [&](MPI_Datatype origin, MPI_Datatype result, MPI_Datatype target, MPI_Op does) {
        return host(data, 1, origin, old, 1, result, rank, at, 1, target, does, window,
                    &pieces.emplace_back());
      });
  if (code != MPI_SUCCESS) return code;
  *request = pieces.back();
  return GRIDCAST_HOST(Waitall)(int(pieces.size() - 1), pieces.data(), MPI_STATUSES_IGNORE);
} catch (const std::exception&) {
  return raise_current_exception(MPI_COMM_WORLD);
}
#endif

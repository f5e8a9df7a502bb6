#include "buffer.hpp"

#include <array>
#include <climits>
#include <mutex>

namespace gridcast::mpi {
namespace {

// `count` of `type` at `start`, respelled if the count would not fit an int, or if the start is
// MPI_BOTTOM, which MPICH's MPI_Pack takes for a null pointer.
class Message {
 public:
  Message(void* at, MPI_Count many, MPI_Datatype of) : start(at), count(int(many)), type(of) {
    if (many <= INT_MAX && at != MPI_BOTTOM) return;
    constexpr int kRun = 1 << 30;
    constexpr MPI_Aint kShift = 8;
    std::array types = {of, of};
    if (many >= kRun) GRIDCAST_HOST(Type_contiguous)(kRun, of, types.data());
    std::array lengths = {int(many / kRun), int(many % kRun)};
    std::array offsets = {-kShift, MPI_Aint((many - lengths[1]) * Datatype(of).extent - kShift)};
    GRIDCAST_HOST(Type_create_struct)(2, lengths.data(), offsets.data(), types.data(), &type);
    GRIDCAST_HOST(Type_commit)(&type);
    if (many >= kRun) GRIDCAST_HOST(Type_free)(types.data());
    start = reinterpret_cast<void*>(reinterpret_cast<std::intptr_t>(at) + kShift);
    count = 1;
    made_ = true;
  }
  Message(const Message&) = delete;
  ~Message() {
    if (made_) GRIDCAST_HOST(Type_free)(&type);
  }

  void* start;
  int count;
  MPI_Datatype type;

 private:
  bool made_ = false;
};

// Unlike MPI_Pack, a message to oneself has no 2 GiB limit and may end inside an element. It is the
// second choice, because MPICH 4.0 over UCX cannot receive long arrays of some structs.
int send_to_self(const Message& from, const Message& to) {
  static std::mutex one_at_a_time;
  const std::scoped_lock lock(one_at_a_time);
  constexpr int kMe = 0;
  return GRIDCAST_HOST(Sendrecv)(from.start, from.count, from.type, kMe, 0, to.start, to.count,
                                 to.type, kMe, 0, private_self(), MPI_STATUS_IGNORE);
}

int pack(const Message& from, const Message& to) {
  int position = 0;
  return GRIDCAST_HOST(Pack)(from.start, from.count, from.type, to.start, to.count, &position,
                             private_self());
}

int unpack(const Message& from, const Message& to) {
  int position = 0;
  return GRIDCAST_HOST(Unpack)(from.start, from.count, &position, to.start, to.count, to.type,
                               private_self());
}

}  // namespace

PackedBuffer::PackedBuffer(const void* start, MPI_Count count, MPI_Datatype type) {
  if (count == 0) return;
  const Datatype described(type);
  *this = PackedBuffer(start, {{0, described.bytes(count)}}, described);
}

PackedBuffer::PackedBuffer(const void* start, std::vector<Piece> pieces, const Datatype& type)
    : start_(start), type_(type), pieces_(std::move(pieces)) {
  std::erase_if(pieces_, [](const Piece& piece) { return piece.bytes == 0; });
  for (const Piece& piece : pieces_) size_ += piece.bytes;
  require(size_ == 0 || start != MPI_IN_PLACE, "MPI_IN_PLACE stands for a buffer that it cannot");
  require(size_ == 0 || start != MPI_BOTTOM || !type.dense(), "a buffer is null");
}

PackedBuffer PackedBuffer::sink(std::size_t bytes) {
  PackedBuffer sink;
  sink.size_ = bytes;
  return sink;
}

std::span<const std::byte> PackedBuffer::read() {
  const std::span<std::byte> bytes = room();
  if (packed_) copy(Way::pack);
  return bytes;
}

std::span<std::byte> PackedBuffer::room() {
  if (size_ == 0) return {};
  if (type_ && type_->dense() && adjacent()) return {address_of(pieces_.front()), size_};
  packed_ = std::make_unique_for_overwrite<std::byte[]>(size_);
  return {packed_.get(), size_};
}

void PackedBuffer::deliver() {
  if (packed_) copy(Way::unpack);
}

void PackedBuffer::copy(Way way) {
  std::byte* next = packed_.get();
  for (const Piece& piece : pieces_) {
    const auto bytes = MPI_Count(piece.bytes);
    const Message callers(address_of(piece), (bytes + type_->size - 1) / type_->size,
                          type_->handle);
    const Message packed(next, bytes, MPI_PACKED);
    const bool packable = bytes <= INT_MAX && bytes % type_->size == 0;
    const int code = way == Way::pack ? (packable ? pack : send_to_self)(callers, packed)
                                      : (packable ? unpack : send_to_self)(packed, callers);
    if (code != MPI_SUCCESS && way == Way::pack) throw std::runtime_error(host_error(code));
    if (code != MPI_SUCCESS) throw StandardError{code};
    next += bytes;
  }
}

// In integers, since the start may be MPI_BOTTOM.
std::byte* PackedBuffer::address_of(const Piece& piece) const {
  return reinterpret_cast<std::byte*>(reinterpret_cast<std::intptr_t>(start_) +
                                      piece.displacement * type_->extent);
}

bool PackedBuffer::adjacent() const {
  for (std::size_t i = 1; i < pieces_.size(); ++i) {
    if (address_of(pieces_[i]) != address_of(pieces_[i - 1]) + pieces_[i - 1].bytes) return false;
  }
  return true;
}

}  // namespace gridcast::mpi

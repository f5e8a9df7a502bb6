// A caller's buffer as the packed bytes that Gridcast moves.
//
// Matching MPI calls may use different datatypes but always have the same packed bytes, so no
// datatype can make two ranks choose differently.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "datatype.hpp"

namespace gridcast::mpi {

class PackedBuffer {
 public:
  struct Piece {
    MPI_Count displacement = 0;  // In extents of the datatype.
    std::size_t bytes = 0;       // Packed.
  };

  // One that this rank does not use.
  PackedBuffer() = default;
  PackedBuffer(const void* start, MPI_Count count, MPI_Datatype type);
  PackedBuffer(const void* start, std::vector<Piece> pieces, const Datatype& type);
  // Takes bytes that nobody wants.
  static PackedBuffer sink(std::size_t bytes);

  std::size_t size() const { return size_; }

  // Both give the caller's own memory where it is laid out as packed.
  std::span<const std::byte> read();
  std::span<std::byte> room();
  // Hands the caller what was put in room().
  void deliver();

 private:
  enum class Way { pack, unpack };
  void copy(Way way);
  std::byte* address_of(const Piece& piece) const;
  bool adjacent() const;

  const void* start_ = nullptr;
  std::optional<Datatype> type_;
  std::vector<Piece> pieces_;
  std::size_t size_ = 0;
  std::unique_ptr<std::byte[]> packed_;
};

}  // namespace gridcast::mpi

// What the drop-in needs to know of an MPI datatype.
#pragma once

#include <functional>

#include "host.hpp"

namespace gridcast::mpi {

// Packed. 0 for arguments that are wrong, which are then somebody else's to complain of.
std::size_t bytes_in(MPI_Count count, MPI_Datatype type);

struct Datatype {
  explicit Datatype(MPI_Datatype type);

  std::size_t bytes(MPI_Count count) const;
  // Whether an array of it is its packed bytes, in order. Equal size and extent would not prove it.
  bool dense() const;
  // The one predefined type that it is made of, or MPI_DATATYPE_NULL.
  MPI_Datatype element() const;

  // The types that it was made from, in order, each with how many of it. None if it is predefined.
  void for_each_part(const std::function<void(const Datatype&, MPI_Count many)>& visit) const;

  MPI_Datatype handle;
  MPI_Count size = 0;
  MPI_Count extent = 0;
};

}  // namespace gridcast::mpi

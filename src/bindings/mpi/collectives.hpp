// MPI's collectives as Gridcast's. Each takes MPI's own arguments, and throws as host.hpp says.
#pragma once

#include "twins.hpp"

namespace gridcast::mpi {

inline constexpr const char* kNoSuchCollective = "Gridcast has no such collective";

// An argument with a number for each rank, of any width. It is read only where MPI says it counts.
class PerRank {
 public:
  template <class Number>
  PerRank(const Number* numbers)  // NOLINT(google-explicit-constructor)
      : numbers_(numbers), read_([](const void* all, Rank rank) -> MPI_Count {
          return static_cast<const Number*>(all)[rank];
        }) {}

  MPI_Count operator[](Rank rank) const {
    require(numbers_ != nullptr, "an array of counts or displacements is null");
    return read_(numbers_, rank);
  }

 private:
  const void* numbers_;
  MPI_Count (*read_)(const void*, Rank);
};

void barrier(Twin& twin);
void broadcast(Twin& twin, void* data, MPI_Count count, MPI_Datatype type, int root);

void scatter(Twin& twin, const void* blocks, MPI_Count block_count, MPI_Datatype block_type,
             void* mine, MPI_Count count, MPI_Datatype type, int root);
void scatter_uneven(Twin& twin, const void* blocks, PerRank counts, PerRank displacements,
                    MPI_Datatype block_type, void* mine, MPI_Count count, MPI_Datatype type,
                    int root);

void gather(Twin& twin, const void* mine, MPI_Count count, MPI_Datatype type, void* blocks,
            MPI_Count block_count, MPI_Datatype block_type, int root);
void gather_uneven(Twin& twin, const void* mine, MPI_Count count, MPI_Datatype type, void* blocks,
                   PerRank counts, PerRank displacements, MPI_Datatype block_type, int root);

void allgather(Twin& twin, const void* mine, MPI_Count count, MPI_Datatype type, void* blocks,
               MPI_Count block_count, MPI_Datatype block_type);
void allgather_uneven(Twin& twin, const void* mine, MPI_Count count, MPI_Datatype type,
                      void* blocks, PerRank counts, PerRank displacements, MPI_Datatype block_type);

void alltoall(Twin& twin, const void* input, MPI_Count count, MPI_Datatype type, void* output,
              MPI_Count output_count, MPI_Datatype output_type);

void reduce(Twin& twin, const void* mine, void* total, MPI_Count count, MPI_Datatype type,
            MPI_Op op, int root);
void allreduce(Twin& twin, const void* mine, void* total, MPI_Count count, MPI_Datatype type,
               MPI_Op op);
void reduce_scatter(Twin& twin, const void* blocks, void* mine, MPI_Count count, MPI_Datatype type,
                    MPI_Op op);
void reduce_scatter_uneven(Twin& twin, const void* blocks, void* mine, PerRank counts,
                           MPI_Datatype type, MPI_Op op);

}  // namespace gridcast::mpi

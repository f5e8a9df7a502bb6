// The collectives that count elements. MPI 4 has each twice, for int and for large counts, so this
// is included once for each with Count, Displacement, ENTRY and OFFER defined to suit.

ENTRY(Bcast)(void* data, Count count, MPI_Datatype type, int root, MPI_Comm comm) {
  return OFFER(Bcast, broadcast)(broadcast, comm, data, count, type, root);
}

ENTRY(Scatter)
(const void* blocks, Count block_count, MPI_Datatype block_type, void* mine, Count count,
 MPI_Datatype type, int root, MPI_Comm comm) {
  return OFFER(Scatter, scatter)(scatter, comm, blocks, block_count, block_type, mine, count, type,
                                 root);
}

ENTRY(Scatterv)
(const void* blocks, const Count counts[], const Displacement displacements[],
 MPI_Datatype block_type, void* mine, Count count, MPI_Datatype type, int root, MPI_Comm comm) {
  return OFFER(Scatterv, scatter)(scatter_uneven, comm, blocks, counts, displacements, block_type,
                                  mine, count, type, root);
}

ENTRY(Gather)
(const void* mine, Count count, MPI_Datatype type, void* blocks, Count block_count,
 MPI_Datatype block_type, int root, MPI_Comm comm) {
  return OFFER(Gather, gather)(gather, comm, mine, count, type, blocks, block_count, block_type,
                               root);
}

ENTRY(Gatherv)
(const void* mine, Count count, MPI_Datatype type, void* blocks, const Count counts[],
 const Displacement displacements[], MPI_Datatype block_type, int root, MPI_Comm comm) {
  return OFFER(Gatherv, gather)(gather_uneven, comm, mine, count, type, blocks, counts,
                                displacements, block_type, root);
}

ENTRY(Allgather)
(const void* mine, Count count, MPI_Datatype type, void* blocks, Count block_count,
 MPI_Datatype block_type, MPI_Comm comm) {
  return OFFER(Allgather, allgather)(allgather, comm, mine, count, type, blocks, block_count,
                                     block_type);
}

ENTRY(Allgatherv)
(const void* mine, Count count, MPI_Datatype type, void* blocks, const Count counts[],
 const Displacement displacements[], MPI_Datatype block_type, MPI_Comm comm) {
  return OFFER(Allgatherv, allgather)(allgather_uneven, comm, mine, count, type, blocks, counts,
                                      displacements, block_type);
}

ENTRY(Reduce)
(const void* mine, void* total, Count count, MPI_Datatype type, MPI_Op op, int root,
 MPI_Comm comm) {
  return OFFER(Reduce, reduce)(reduce, comm, mine, total, count, type, op, root);
}

ENTRY(Allreduce)
(const void* mine, void* total, Count count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
  return OFFER(Allreduce, allreduce)(allreduce, comm, mine, total, count, type, op);
}

ENTRY(Reduce_scatter_block)
(const void* blocks, void* mine, Count count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
  return OFFER(Reduce_scatter_block, reduce_scatter)(reduce_scatter, comm, blocks, mine, count,
                                                     type, op);
}

ENTRY(Reduce_scatter)
(const void* blocks, void* mine, const Count counts[], MPI_Datatype type, MPI_Op op,
 MPI_Comm comm) {
  return OFFER(Reduce_scatter, reduce_scatter)(reduce_scatter_uneven, comm, blocks, mine, counts,
                                               type, op);
}

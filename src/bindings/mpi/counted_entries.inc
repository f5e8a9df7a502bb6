// The collectives that count elements. MPI 4 has each twice, for int and for large counts, so this
// is included once for each with Count, Displacement, ENTRY and the OFFERs defined to suit.

ENTRY(Bcast)(void* data, Count count, MPI_Datatype type, int root, MPI_Comm comm) {
  return OFFER(Bcast, Collective::broadcast, count, type, broadcast, data, count, type, root);
}

ENTRY(Scatter)
(const void* blocks, Count block_count, MPI_Datatype block_type, void* mine, Count count,
 MPI_Datatype type, int root, MPI_Comm comm) {
  return OFFER(Scatter, Collective::scatter, own(mine, count), type, scatter, blocks, block_count,
               block_type, mine, count, type, root);
}

ENTRY(Scatterv)
(const void* blocks, const Count counts[], const Displacement displacements[],
 MPI_Datatype block_type, void* mine, Count count, MPI_Datatype type, int root, MPI_Comm comm) {
  return OFFER(Scatterv, Collective::scatter, own(mine, count), type, scatter_uneven, blocks,
               counts, displacements, block_type, mine, count, type, root);
}

ENTRY(Gather)
(const void* mine, Count count, MPI_Datatype type, void* blocks, Count block_count,
 MPI_Datatype block_type, int root, MPI_Comm comm) {
  return OFFER(Gather, Collective::gather, own(mine, count), type, gather, mine, count, type,
               blocks, block_count, block_type, root);
}

ENTRY(Gatherv)
(const void* mine, Count count, MPI_Datatype type, void* blocks, const Count counts[],
 const Displacement displacements[], MPI_Datatype block_type, int root, MPI_Comm comm) {
  return OFFER(Gatherv, Collective::gather, own(mine, count), type, gather_uneven, mine, count,
               type, blocks, counts, displacements, block_type, root);
}

ENTRY(Allgather)
(const void* mine, Count count, MPI_Datatype type, void* blocks, Count block_count,
 MPI_Datatype block_type, MPI_Comm comm) {
  return OFFER(Allgather, Collective::allgather, total_of(block_count, comm), block_type, allgather,
               mine, count, type, blocks, block_count, block_type);
}

ENTRY(Allgatherv)
(const void* mine, Count count, MPI_Datatype type, void* blocks, const Count counts[],
 const Displacement displacements[], MPI_Datatype block_type, MPI_Comm comm) {
  return OFFER(Allgatherv, Collective::allgather, total_of(counts, comm), block_type,
               allgather_uneven, mine, count, type, blocks, counts, displacements, block_type);
}

ENTRY(Reduce)
(const void* mine, void* total, Count count, MPI_Datatype type, MPI_Op op, int root,
 MPI_Comm comm) {
  return OFFER_SUM(Reduce, Collective::reduce, count, reduce, mine, total, count, type, op, root);
}

ENTRY(Allreduce)
(const void* mine, void* total, Count count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
  return OFFER_SUM(Allreduce, Collective::allreduce, count, allreduce, mine, total, count, type,
                   op);
}

ENTRY(Reduce_scatter_block)
(const void* blocks, void* mine, Count count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
  return OFFER_SUM(Reduce_scatter_block, Collective::reduce_scatter, total_of(count, comm),
                   reduce_scatter, blocks, mine, count, type, op);
}

ENTRY(Reduce_scatter)
(const void* blocks, void* mine, const Count counts[], MPI_Datatype type, MPI_Op op,
 MPI_Comm comm) {
  return OFFER_SUM(Reduce_scatter, Collective::reduce_scatter, total_of(counts, comm),
                   reduce_scatter_uneven, blocks, mine, counts, type, op);
}

ENTRY(Alltoall)
(const void* input, Count count, MPI_Datatype type, void* output, Count output_count,
 MPI_Datatype output_type, MPI_Comm comm) {
  return OFFER(Alltoall, alltoall_if_offered(), total_of(output_count, comm), output_type, alltoall,
               input, count, type, output, output_count, output_type);
}

// The host runs these. They come here so that a twin counts them in both forms alike.

ENTRY(Alltoallv)
(const void* input, const Count counts[], const Displacement offsets[], MPI_Datatype type,
 void* output, const Count output_counts[], const Displacement output_offsets[],
 MPI_Datatype output_type, MPI_Comm comm) {
  return OFFER(Alltoallv, {}, summarized(output_counts, comm), output_type, kDecline, input, counts,
               offsets, type, output, output_counts, output_offsets, output_type);
}

ENTRY(Alltoallw)
(const void* input, const Count counts[], const Displacement offsets[], const MPI_Datatype types[],
 void* output, const Count output_counts[], const Displacement output_offsets[],
 const MPI_Datatype output_types[], MPI_Comm comm) {
  return OFFER(Alltoallw, {}, 0, MPI_BYTE, kDecline, input, counts, offsets, types, output,
               output_counts, output_offsets, output_types);
}

ENTRY(Scan)
(const void* mine, void* total, Count count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
  return OFFER(Scan, {}, count, type, kDecline, mine, total, count, type, op);
}

ENTRY(Exscan)
(const void* mine, void* total, Count count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
  return OFFER(Exscan, {}, count, type, kDecline, mine, total, count, type, op);
}

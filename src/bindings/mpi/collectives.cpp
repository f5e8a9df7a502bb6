#include "collectives.hpp"

#include <numeric>

#include "arithmetic.hpp"
#include "buffer.hpp"
#include "user_operation.hpp"

namespace gridcast::mpi {
namespace {

using Sizes = std::vector<std::size_t>;

// The argument that has a block for each rank.
class Blocks {
 public:
  // On a rank that does not use it.
  Blocks() = default;

  Blocks(const Twin& twin, const void* start, MPI_Count count, MPI_Datatype type)
      : start_(start), type_(count == 0 ? MPI_BYTE : type) {
    for (Rank rank = 0; rank < twin.size(); ++rank) {
      pieces_.push_back({rank * count, type_.bytes(count)});
    }
  }

  Blocks(const Twin& twin, const void* start, PerRank counts, PerRank displacements,
         MPI_Datatype type)
      : start_(start), type_(type) {
    for (Rank rank = 0; rank < twin.size(); ++rank) {
      pieces_.push_back({displacements[rank], type_.bytes(counts[rank])});
    }
  }

  PackedBuffer all() const { return {start_, pieces_, type_}; }
  PackedBuffer of(Rank rank) const { return {start_, {pieces_[rank]}, type_}; }

  Sizes sizes() const {
    Sizes sizes;
    for (const PackedBuffer::Piece& piece : pieces_) sizes.push_back(piece.bytes);
    return sizes;
  }

  // Whether each block has room for its size. If not, nothing changes.
  bool shrink_to(const Sizes& sizes) {
    for (Rank rank = 0; rank < std::ssize(pieces_); ++rank) {
      if (pieces_[rank].bytes < sizes[rank]) return false;
    }
    for (Rank rank = 0; rank < std::ssize(pieces_); ++rank) pieces_[rank].bytes = sizes[rank];
    return true;
  }

 private:
  const void* start_ = nullptr;
  Datatype type_{MPI_BYTE};
  std::vector<PackedBuffer::Piece> pieces_;
};

bool is_root(const Twin& twin, int root) {
  require(root >= 0 && root < twin.size(), "the root is outside the communicator");
  return twin.rank() == root;
}

void carry(Twin& twin, Call call, PackedBuffer input, PackedBuffer output) {
  call.input = input.read();
  call.output = output.room();
  twin.complete(call);
  output.deliver();
}

void carry_reduction(Twin& twin, Call call, MPI_Op op, MPI_Datatype type, PackedBuffer input,
                     PackedBuffer output) {
  call.input = input.read();
  call.output = output.room();
  try {
    twin.complete(call, call.input.empty() ? "" : function_of(op));
  } catch (const OnlyFunctionsDiffer&) {
    if (!reduce_on_every_rank(twin, call, op, Datatype(type))) throw;
  }
  output.deliver();
}

PackedBuffer own_block(const Twin& twin, const void* mine, MPI_Count count, MPI_Datatype type,
                       const Blocks& blocks) {
  return mine == MPI_IN_PLACE ? blocks.of(twin.rank()) : PackedBuffer(mine, count, type);
}

// Both hosts refuse this, though Open MPI lets a single element pass. Gridcast itself could do it,
// but the call would then fail or not by its length.
void refuse_alias(const void* input, const void* output, MPI_Count count) {
  require(input != output || input == MPI_BOTTOM || count <= 1,
          "the send and receive buffers are aliased: use MPI_IN_PLACE");
}

const void* input_of(const void* input, const void* output) {
  return input == MPI_IN_PLACE ? output : input;
}

}  // namespace

void barrier(Twin& twin) { twin.complete({}); }

void broadcast(Twin& twin, void* data, MPI_Count count, MPI_Datatype type, int root) {
  PackedBuffer input;
  PackedBuffer output;
  (is_root(twin, root) ? input : output) = PackedBuffer(data, count, type);
  carry(twin, {.collective = Collective::broadcast, .root = root}, std::move(input),
        std::move(output));
}

void scatter(Twin& twin, const void* blocks, MPI_Count block_count, MPI_Datatype block_type,
             void* mine, MPI_Count count, MPI_Datatype type, int root) {
  const bool sends = is_root(twin, root);
  const Blocks input = sends ? Blocks(twin, blocks, block_count, block_type) : Blocks();
  carry(twin, {.collective = Collective::scatter, .root = root}, input.all(),
        sends && mine == MPI_IN_PLACE ? PackedBuffer::sink(input.of(root).size())
                                      : PackedBuffer(mine, count, type));
}

// In MPI only the root knows the sizes, so they go first. A receiver whose room is too small still
// takes part, so that nobody is left waiting.
void scatter_uneven(Twin& twin, const void* blocks, PerRank counts, PerRank displacements,
                    MPI_Datatype block_type, void* mine, MPI_Count count, MPI_Datatype type,
                    int root) {
  const bool sends = is_root(twin, root);
  const bool in_place = sends && mine == MPI_IN_PLACE;
  const Blocks layout = sends ? Blocks(twin, blocks, counts, displacements, block_type) : Blocks();
  PackedBuffer input = layout.all();
  PackedBuffer output = in_place ? PackedBuffer() : PackedBuffer(mine, count, type);

  Sizes sizes = sends ? layout.sizes() : Sizes(twin.size());
  twin.complete(
      Communicator::typed(Collective::broadcast, std::span(sizes), std::span(sizes), root));

  const std::size_t size = sizes[twin.rank()];
  const bool fits = size <= output.size();
  if (size != output.size()) {
    output = fits ? PackedBuffer(mine, {{0, size}}, Datatype(type)) : PackedBuffer::sink(size);
  }
  carry(twin, {.collective = Collective::scatter, .root = root, .counts = sizes}, std::move(input),
        std::move(output));
  if (!fits && !in_place) throw StandardError{MPI_ERR_TRUNCATE};
}

void gather(Twin& twin, const void* mine, MPI_Count count, MPI_Datatype type, void* blocks,
            MPI_Count block_count, MPI_Datatype block_type, int root) {
  const bool receives = is_root(twin, root);
  require(receives || mine != MPI_IN_PLACE, "MPI_IN_PLACE is for the root alone");
  const Blocks output = receives ? Blocks(twin, blocks, block_count, block_type) : Blocks();
  carry(twin, {.collective = Collective::gather, .root = root},
        own_block(twin, mine, count, type, output), output.all());
}

// The senders' sizes count and not the root's, since both hosts let the root offer more room.
void gather_uneven(Twin& twin, const void* mine, MPI_Count count, MPI_Datatype type, void* blocks,
                   PerRank counts, PerRank displacements, MPI_Datatype block_type, int root) {
  const bool receives = is_root(twin, root);
  require(receives || mine != MPI_IN_PLACE, "MPI_IN_PLACE is for the root alone");
  Blocks layout = receives ? Blocks(twin, blocks, counts, displacements, block_type) : Blocks();
  PackedBuffer input = own_block(twin, mine, count, type, layout);

  const std::size_t size = input.size();
  Sizes sizes(twin.size());
  twin.complete(Communicator::typed(Collective::allgather, std::span(&size, 1), std::span(sizes)));

  const bool fits = layout.shrink_to(sizes);
  carry(twin, {.collective = Collective::gather, .root = root, .counts = sizes}, std::move(input),
        fits ? layout.all() : PackedBuffer::sink(std::reduce(sizes.begin(), sizes.end())));
  if (!fits) throw StandardError{MPI_ERR_TRUNCATE};
}

void allgather(Twin& twin, const void* mine, MPI_Count count, MPI_Datatype type, void* blocks,
               MPI_Count block_count, MPI_Datatype block_type) {
  const Blocks output(twin, blocks, block_count, block_type);
  carry(twin, {.collective = Collective::allgather}, own_block(twin, mine, count, type, output),
        output.all());
}

void allgather_uneven(Twin& twin, const void* mine, MPI_Count count, MPI_Datatype type,
                      void* blocks, PerRank counts, PerRank displacements,
                      MPI_Datatype block_type) {
  const Blocks output(twin, blocks, counts, displacements, block_type);
  const Sizes sizes = output.sizes();
  carry(twin, {.collective = Collective::allgather, .counts = sizes},
        own_block(twin, mine, count, type, output), output.all());
}

void alltoall(Twin& twin, const void* input, MPI_Count count, MPI_Datatype type, void* output,
              MPI_Count output_count, MPI_Datatype output_type) {
  if (!rule().is_over_provider()) throw Declined{kNoSuchCollective};
  const Blocks from_all(twin, output, output_count, output_type);
  carry(twin, {.collective = Collective::alltoall},
        input == MPI_IN_PLACE ? from_all.all() : Blocks(twin, input, count, type).all(),
        from_all.all());
}

void reduce(Twin& twin, const void* mine, void* total, MPI_Count count, MPI_Datatype type,
            MPI_Op op, int root) {
  const bool receives = is_root(twin, root);
  if (receives) refuse_alias(mine, total, count);
  Call call = reduction(twin, Collective::reduce, op, Datatype(type), count);
  call.root = root;
  carry_reduction(twin, call, op, type,
                  PackedBuffer(receives ? input_of(mine, total) : mine, count, type),
                  receives ? PackedBuffer(total, count, type) : PackedBuffer());
}

void allreduce(Twin& twin, const void* mine, void* total, MPI_Count count, MPI_Datatype type,
               MPI_Op op) {
  refuse_alias(mine, total, count);
  carry_reduction(twin, reduction(twin, Collective::allreduce, op, Datatype(type), count), op, type,
                  PackedBuffer(input_of(mine, total), count, type),
                  PackedBuffer(total, count, type));
}

void reduce_scatter(Twin& twin, const void* blocks, void* mine, MPI_Count count, MPI_Datatype type,
                    MPI_Op op) {
  carry_reduction(twin, reduction(twin, Collective::reduce_scatter, op, Datatype(type), count), op,
                  type, PackedBuffer(input_of(blocks, mine), count * twin.size(), type),
                  PackedBuffer(mine, count, type));
}

void reduce_scatter_uneven(Twin& twin, const void* blocks, void* mine, PerRank counts,
                           MPI_Datatype type, MPI_Op op) {
  const Datatype described(type);
  MPI_Count total = 0;
  for (Rank rank = 0; rank < twin.size(); ++rank) total += counts[rank];
  Call call = reduction(twin, Collective::reduce_scatter, op, described, total);
  Sizes elements;
  for (Rank rank = 0; rank < twin.size(); ++rank) {
    elements.push_back(described.bytes(counts[rank]) / call.element_size);
  }
  call.counts = elements;
  carry_reduction(twin, call, op, type, PackedBuffer(input_of(blocks, mine), total, type),
                  PackedBuffer(mine, counts[twin.rank()], type));
}

}  // namespace gridcast::mpi

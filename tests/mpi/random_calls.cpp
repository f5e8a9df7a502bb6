// A plain MPI program that makes random collectives, and writes down what each left in its buffers.
// Two runs with one seed must write the same, whoever ran the collectives.
// usage: random_calls SEED CALLS FOLDER
#include <mpi.h>

#include <algorithm>
#include <fstream>
#include <numeric>
#include <string>

#include "random_types.hpp"

namespace {

// A user-defined operation that does what `predefined` does, until this is next called.
MPI_Op wrapped(MPI_Op predefined) {
  static MPI_Op inner = MPI_OP_NULL;
  static MPI_Op outer = MPI_OP_NULL;
  inner = predefined;
  const auto apply = [](void* from, void* into, int* count, MPI_Datatype* type) {
    MPI_Reduce_local(from, into, *count, *type, inner);
  };
  if (outer == MPI_OP_NULL) MPI_Op_create(apply, 1, &outer);
  return outer;
}

class Calls {
 public:
  Calls(unsigned seed, MPI_Comm comm) : shared_(seed), comm_(comm) {
    MPI_Comm_rank(comm, &rank_);
    MPI_Comm_size(comm, &size_);
    own_.seed(seed + 7919 * (rank_ + 1));
    root_ = below(shared_, size_);
    in_place_ = below(shared_, 3) == 0;
    uneven_ = below(shared_, 2) == 0;
    const int most = std::array{1, 3, 3, 40, 40, 3000}[below(shared_, 6)];
    counts_.assign(size_, below(shared_, most));
    if (uneven_) std::ranges::generate(counts_, [&] { return below(shared_, most); });
  }

  std::string run() {
    constexpr std::array kCalls = {&Calls::barrier,   &Calls::broadcast,     &Calls::scatter,
                                   &Calls::gather,    &Calls::allgather,     &Calls::reduce,
                                   &Calls::allreduce, &Calls::reduce_scatter};
    const std::string result = (this->*kCalls[below(shared_, kCalls.size())])();
    return result + (uneven_ ? " uneven" : "") + (in_place_ ? " in place" : "");
  }

 private:
  // Every rank draws its own two layouts of one signature. Blocks lie in any order, with gaps.
  struct Buffers {
    Layout my_layout;
    Layout layout;
    int count = 0;
    std::vector<int> counts;
    std::vector<int> offsets;
    RawBytes mine;
    RawBytes blocks;

    std::string report(const char* call) const {
      return std::string(call) + " " + digest(mine) + " " + digest(blocks);
    }
  };

  Buffers buffers() {
    // MPICH 4.0 over UCX cannot receive long arrays of the last family, so it is no reference
    // there.
    const bool few = std::ranges::max(counts_) < 100;
    const std::vector<Layout>& family = families()[below(shared_, families().size() - !few)];
    Buffers made{family[below(own_, family.size())], family[below(own_, family.size())]};
    made.count = counts_[rank_] * made.my_layout.per_unit;
    made.counts.resize(size_);
    made.offsets.resize(size_);
    std::vector<int> order(size_);
    std::iota(order.begin(), order.end(), 0);
    const bool tidy = below(own_, 2) == 0;
    if (!tidy) std::ranges::shuffle(order, own_);
    int end = 0;
    for (const int rank : order) {
      made.counts[rank] = counts_[rank] * made.layout.per_unit;
      made.offsets[rank] = end;
      end += made.counts[rank] + (tidy ? 0 : below(own_, 3));
    }
    made.mine = made.my_layout.noise(own_, made.count);
    made.blocks = made.layout.noise(own_, end);
    return made;
  }

  void* unless_in_place(RawBytes& buffer, bool allowed) const {
    return in_place_ && allowed ? MPI_IN_PLACE : buffer.data();
  }

  std::string barrier() {
    MPI_Barrier(comm_);
    return "barrier";
  }

  std::string broadcast() {
    counts_.assign(size_, int{counts_[0]});
    Buffers b = buffers();
    MPI_Bcast(b.mine.data(), b.count, b.my_layout.type, root_, comm_);
    return b.report("broadcast");
  }

  std::string scatter() {
    Buffers b = buffers();
    void* mine = unless_in_place(b.mine, rank_ == root_);
    if (uneven_) {
      MPI_Scatterv(at_root(b.blocks), at_root(b.counts), at_root(b.offsets), b.layout.type, mine,
                   b.count, b.my_layout.type, root_, comm_);
    } else {
      MPI_Scatter(at_root(b.blocks), b.counts[0], b.layout.type, mine, b.count, b.my_layout.type,
                  root_, comm_);
    }
    return b.report("scatter");
  }

  std::string gather() {
    Buffers b = buffers();
    void* mine = unless_in_place(b.mine, rank_ == root_);
    if (uneven_) {
      MPI_Gatherv(mine, b.count, b.my_layout.type, at_root(b.blocks), at_root(b.counts),
                  at_root(b.offsets), b.layout.type, root_, comm_);
    } else {
      MPI_Gather(mine, b.count, b.my_layout.type, at_root(b.blocks), b.counts[0], b.layout.type,
                 root_, comm_);
    }
    return b.report("gather");
  }

  std::string allgather() {
    Buffers b = buffers();
    void* mine = unless_in_place(b.mine, true);
    if (uneven_) {
      MPI_Allgatherv(mine, b.count, b.my_layout.type, b.blocks.data(), b.counts.data(),
                     b.offsets.data(), b.layout.type, comm_);
    } else {
      MPI_Allgather(mine, b.count, b.my_layout.type, b.blocks.data(), b.counts[0], b.layout.type,
                    comm_);
    }
    return b.report("allgather");
  }

  // `call` reduces `count` numbers, and leaves `results` of them here.
  template <class Call>
  std::string reduction(const char* name, int count, int results, Call call) {
    const NumberType& number = numbers()[below(shared_, numbers().size())];
    const std::size_t op = below(shared_, number.ops.size());
    RawBytes input = number.draw(own_, count + 1);
    RawBytes output = number.draw(own_, count + 1);
    const bool is_own = below(shared_, 4) == 0;
    call(input, output, number.type, is_own ? wrapped(number.ops[op]) : number.ops[op]);
    // What lies behind the results is the library's to spoil only when the call is in place.
    return name + ((is_own ? " own op " : " op ") + std::to_string(op)) + " of " +
           name_of(number.type) + " " + number.digest(input, count + 1) + " " +
           number.digest(output, in_place_ ? results : count + 1);
  }

  std::string reduce() {
    const int count = counts_[0];
    return reduction("reduce", count, count, [&](RawBytes& in, RawBytes& out, auto type, auto op) {
      MPI_Reduce(unless_in_place(in, rank_ == root_), at_root(out), count, type, op, root_, comm_);
    });
  }

  std::string allreduce() {
    const int count = counts_[0];
    return reduction("allreduce", count, count,
                     [&](RawBytes& in, RawBytes& out, auto type, auto op) {
                       MPI_Allreduce(unless_in_place(in, true), out.data(), count, type, op, comm_);
                     });
  }

  std::string reduce_scatter() {
    const auto call = [&](RawBytes& in, RawBytes& out, auto type, auto op) {
      void* blocks = unless_in_place(in, true);
      uneven_ ? MPI_Reduce_scatter(blocks, out.data(), counts_.data(), type, op, comm_)
              : MPI_Reduce_scatter_block(blocks, out.data(), counts_[0], type, op, comm_);
    };
    return reduction("reduce_scatter", std::reduce(counts_.begin(), counts_.end()), counts_[rank_],
                     call);
  }

  template <class T>
  T* at_root(std::vector<T>& values) const {
    return rank_ == root_ ? values.data() : nullptr;
  }

  TypeRandom shared_;
  TypeRandom own_;
  MPI_Comm comm_;
  int rank_ = 0;
  int size_ = 0;
  int root_ = 0;
  bool in_place_ = false;
  bool uneven_ = false;
  std::vector<int> counts_;
};

MPI_Comm cartesian_part(MPI_Comm parent, int size, bool whole) {
  std::array<int, 2> lengths{};
  const std::array wraps = {1, 0};
  MPI_Dims_create(size, 2, lengths.data());
  MPI_Comm grid = MPI_COMM_NULL;
  MPI_Cart_create(parent, 2, lengths.data(), wraps.data(), 0, &grid);
  if (whole) return grid;
  MPI_Comm part = MPI_COMM_NULL;
  MPI_Cart_sub(grid, wraps.data(), &part);
  MPI_Comm_free(&grid);
  return part;
}

// Two are under way at once, and the ranks finish them in different orders.
MPI_Comm duplicate_without_blocking(MPI_Comm parent, int rank) {
  std::array<MPI_Comm, 2> copies{};
  std::array<MPI_Request, 2> requests{};
  for (const int i : {0, 1}) MPI_Comm_idup(parent, &copies[i], &requests[i]);
  for (const int i : {0, 1}) MPI_Wait(&requests[(rank + i) % 2], MPI_STATUS_IGNORE);
  MPI_Comm_free(copies.data());
  return copies[1];
}

// Only its members call, and they are in any order.
MPI_Comm of_a_group(MPI_Comm parent, int rank, int size, TypeRandom& shared) {
  std::vector<int> members(size);
  std::iota(members.begin(), members.end(), 0);
  std::ranges::shuffle(members, shared);
  members.resize(size - below(shared, (size + 1) / 2));
  if (std::ranges::count(members, rank) == 0) return MPI_COMM_NULL;
  MPI_Group whole = MPI_GROUP_NULL;
  MPI_Group part = MPI_GROUP_NULL;
  MPI_Comm_group(parent, &whole);
  MPI_Group_incl(whole, int(members.size()), members.data(), &part);
  MPI_Comm child = MPI_COMM_NULL;
  MPI_Comm_create_group(parent, part, 7, &child);
  MPI_Group_free(&part);
  MPI_Group_free(&whole);
  return child;
}

MPI_Comm derive(MPI_Comm parent, TypeRandom shared) {
  if (parent == MPI_COMM_NULL) return parent;
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(parent, &rank);
  MPI_Comm_size(parent, &size);
  const int way = below(shared, 9);
  if (way == 6) return duplicate_without_blocking(parent, rank);
  if (way > 6) return of_a_group(parent, rank, size, shared);
  shared.discard(2 * rank);
  const int colour = std::array{0, 0, 0, 1, 1, MPI_UNDEFINED}[below(shared, 6)];
  const int key = below(shared, size);
  MPI_Comm child = MPI_COMM_NULL;
  if (way == 0) MPI_Comm_dup(parent, &child);
  if (way == 1) MPI_Comm_split_type(parent, MPI_COMM_TYPE_SHARED, key, MPI_INFO_NULL, &child);
  if (way == 2 || way == 3) MPI_Comm_split(parent, colour, key, &child);
  if (way >= 4) child = cartesian_part(parent, size, way == 4);
  return child;
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  TypeRandom shared(std::stoi(argv[1]));
  std::ofstream record(argv[3] + ("/" + std::to_string(rank)));
  std::array<MPI_Comm, 4> comms = {MPI_COMM_WORLD, MPI_COMM_NULL, MPI_COMM_NULL, MPI_COMM_NULL};
  for (int call = 0; call < std::stoi(argv[2]); ++call) {
    if (call % 10 == 0) {
      const int slot = 1 + call / 10 % 3;
      if (comms[slot] != MPI_COMM_NULL) MPI_Comm_free(&comms[slot]);
      MPI_Comm parent = comms[below(shared, slot)];
      comms[slot] = derive(parent, TypeRandom(shared()));
    }
    MPI_Comm comm = comms[below(shared, comms.size())];
    const unsigned seed = shared();
    if (comm != MPI_COMM_NULL) record << call << ' ' << Calls(seed, comm).run() << std::endl;
  }
  MPI_Finalize();
}

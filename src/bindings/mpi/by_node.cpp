#include "by_node.hpp"

#include <bit>
#include <cstring>
#include <set>

#include "datatype.hpp"
#include "over_provider.hpp"

namespace gridcast::mpi {
namespace {

// From here on, the firsts halve the vector (Rabenseifner, "Optimization of collective reduction
// operations", 2004). Below it they trade all of it, in half as many steps.
constexpr std::size_t kShortestToHalve = 16 << 10;

struct Span {
  int begin = 0;
  int end = 0;
};

// It begins each message. A tag has too few bits to tell all communicators apart.
struct alignas(std::max_align_t) Header {
  std::uint64_t id = 0;
  std::int64_t bytes = 0;  // Of the whole vector.
  bool operator==(const Header&) const = default;
};

int tag_for(std::uint64_t id) {
  static const int highest = [] {
    int* bound = nullptr;
    int is_there = 0;
    GRIDCAST_HOST(Comm_get_attr)(MPI_COMM_WORLD, MPI_TAG_UB, static_cast<void*>(&bound), &is_there);
    return *bound;
  }();
  return static_cast<int>(id % highest);
}

void check(int code) {
  if (code != MPI_SUCCESS) throw StandardError{code};
}

}  // namespace

// One rank's vector, on its way from its own values to the total. Throws StandardError.
class ByNode::Sum {
 public:
  Sum(std::uint64_t id, const void* mine, int count, MPI_Datatype type, MPI_Op op)
      : type_(type),
        op_(op),
        extent_(Datatype(type).extent),
        all_{0, count},
        header_{id, count * extent_},
        own_(make_room()),
        theirs_(make_room()) {
    // The padding after the last pair of MPI_MAXLOC may lie outside the caller's buffer.
    MPI_Count first = 0;
    GRIDCAST_HOST(Type_get_true_extent_x)(type, &first, &bytes_);
    bytes_ += (count - 1) * extent_;
    std::memcpy(at(own_, 0), mine, bytes_);
  }

  void copy_to(void* total) { std::memcpy(total, at(own_, 0), bytes_); }

  // These two use a binomial tree, whose root has the first place.
  void reduce(const Level& level) {
    for (int step = 1; step < std::ssize(level.ranks); step *= 2) {
      if ((level.place & step) != 0) return send(level.ranks[level.place - step]);
      if (level.place + step < std::ssize(level.ranks)) add_from(level.ranks[level.place + step]);
    }
  }
  void broadcast(const Level& level) {
    const int own_step = level.place & -level.place;
    if (own_step != 0) replace_from(level.ranks[level.place - own_step]);
    const int above = own_step != 0 ? own_step : int(std::bit_ceil(level.ranks.size()));
    for (int step = above / 2; step > 0; step /= 2) {
      if (level.place + step < std::ssize(level.ranks)) send(level.ranks[level.place + step]);
    }
  }

  // The first places pair up, until as many are left as a power of two.
  void allreduce(const Level& level) {
    const int left = int(std::bit_floor(level.ranks.size()));
    const int pairs = int(level.ranks.size()) - left;
    const bool is_paired = level.place < 2 * pairs;
    if (is_paired && level.place % 2 == 1) {
      send(level.ranks[level.place - 1]);
      return replace_from(level.ranks[level.place - 1]);
    }
    if (is_paired) add_from(level.ranks[level.place + 1]);
    const int place = is_paired ? level.place / 2 : level.place - pairs;
    const auto partner = [&](int step) {
      const int other = place ^ step;
      return level.ranks[other < pairs ? 2 * other : other + pairs];
    };
    const bool halves = std::cmp_greater_equal(header_.bytes, kShortestToHalve);
    std::vector<std::pair<Span, Span>> halvings;  // What it kept, and what it gave.
    Span kept = all_;
    for (int step = 1; step < left; step *= 2) {
      const bool is_lower = (place & step) == 0;
      Span given = kept;
      if (halves) {
        const int middle = (kept.begin + kept.end) / 2;
        (is_lower ? kept.end : kept.begin) = (is_lower ? given.begin : given.end) = middle;
        halvings.emplace_back(kept, given);
      }
      trade(partner(step), given, partner(step), kept);
      add(kept, is_lower);
    }
    for (int step = left / 2; !halvings.empty(); step /= 2, halvings.pop_back()) {
      const auto [summed, lacking] = halvings.back();
      trade(partner(step), summed, partner(step), lacking);
      std::memcpy(at(own_, lacking.begin), at(theirs_, lacking.begin), size_of(lacking));
    }
    if (is_paired) send(level.ranks[level.place + 1]);
  }

 private:
  using Room = std::vector<std::byte>;

  Room make_room() const { return Room(sizeof(Header) + header_.bytes); }
  std::byte* at(Room& room, int element) const {
    return room.data() + sizeof(Header) + element * extent_;
  }
  int size_of(Span span) const { return int((span.end - span.begin) * extent_); }

  // What comes lands in `theirs_`. Either rank may be MPI_PROC_NULL. A header borrows the bytes
  // before its span.
  void trade(int to, Span sent, int from, Span wanted) {
    constexpr int kHeader = sizeof(Header);
    std::byte* const out = at(own_, sent.begin) - kHeader;
    std::byte* const in = at(theirs_, wanted.begin) - kHeader;
    Header borrowed;
    std::memcpy(&borrowed, out, kHeader);
    std::memcpy(out, &header_, kHeader);
    const int tag = tag_for(header_.id);
    check(GRIDCAST_HOST(Sendrecv)(out, kHeader + size_of(sent), MPI_BYTE, to, tag, in,
                                  kHeader + size_of(wanted), MPI_BYTE, from, tag, private_world(),
                                  MPI_STATUS_IGNORE));
    std::memcpy(out, &borrowed, kHeader);
    if (from != MPI_PROC_NULL && std::memcmp(in, &header_, kHeader) != 0) check(MPI_ERR_TRUNCATE);
  }
  void send(int to) { trade(to, all_, MPI_PROC_NULL, {}); }
  void add_from(int from) {
    trade(MPI_PROC_NULL, {}, from, all_);
    add(all_, true);
  }
  void replace_from(int from) {
    trade(MPI_PROC_NULL, {}, from, all_);
    own_.swap(theirs_);
  }

  // Both partners give the operands in one order, since even a maximum may depend on that.
  void add(Span span, bool is_lower) {
    std::byte* const own = at(own_, span.begin);
    std::byte* const theirs = at(theirs_, span.begin);
    check(GRIDCAST_HOST(Reduce_local)(is_lower ? theirs : own, is_lower ? own : theirs,
                                      span.end - span.begin, type_, op_));
    if (!is_lower) std::memcpy(own, theirs, size_of(span));
  }

  MPI_Datatype type_;
  MPI_Op op_;
  MPI_Count extent_;
  MPI_Count bytes_ = 0;
  Span all_;
  Header header_;
  Room own_;
  Room theirs_;
};

bool ByNode::suits(const RankSpread& footprint, int ranks) {
  return footprint.nodes.size() > 1 && ranks >= 2 * std::ssize(footprint.nodes);
}

ByNode::ByNode(std::uint64_t id, const std::vector<int>& members) : id_(id) {
  const int own = world_rank();
  const int per_node = rule().grid().ranks_per_node;
  const auto add = [own](Level& level, int member) {
    if (member == own) level.place = int(level.ranks.size());
    level.ranks.push_back(member);
  };
  std::set<int> nodes;
  for (const int member : members) {
    if (member / per_node == own / per_node) add(node_, member);
    if (nodes.insert(member / per_node).second) add(firsts_, member);
  }
}

int ByNode::allreduce(const void* mine, void* total, int count, MPI_Datatype type, MPI_Op op) const
    try {
  const BlockingCall blocking;
  Sum sum(id_, mine == MPI_IN_PLACE ? total : mine, count, type, op);
  sum.reduce(node_);
  if (node_.place == 0) sum.allreduce(firsts_);
  sum.broadcast(node_);
  sum.copy_to(total);
  return MPI_SUCCESS;
} catch (const StandardError& error) {
  return error.code;
} catch (const std::bad_alloc&) {
  die_of_current_exception();
}

int ByNode::barrier() const {
  int nothing = 0;
  return allreduce(MPI_IN_PLACE, &nothing, 1, MPI_INT, MPI_MAX);
}

}  // namespace gridcast::mpi

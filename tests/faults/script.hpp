// The random program that every rank follows. It is a pure function of a seed, so a rank that comes
// back finds its place from the sequence numbers alone.
#pragma once

#include <string>

#include "gridcast/gridcast.hpp"

namespace gridcast::faults {

// What makes a call wrong by itself.
enum class CallFlaw : std::uint8_t { none, type, counts, wrapper };

// With the ranks, it fixes a call's arguments and every byte of input.
struct Recipe {
  std::uint64_t seed = 0;
  Collective collective = Collective::barrier;
  Type type = Type::byte;
  Op op = Op::sum;
  std::size_t bytes = 0;  // Of the whole vector, roughly.
  bool uneven = false;
  std::uint32_t root = 0;  // Modulo the communicator's size.
  CallFlaw flaw = CallFlaw::none;
  std::size_t unaltered_bytes = 0;  // `bytes`, as the ranks that are not odd have it.
};

enum class Task : std::uint8_t { call, split, subgroup, vote_on_stopping, batch };
enum class Partition : std::uint8_t { rows, columns, duplicate, node_colours, rank_colours };
enum class Twist : std::uint8_t { none, mismatch, deadline, refusal };

enum class Twists : std::uint8_t { none, some };
// `many` makes subgroups too, and keeps calls open on several communicators at once.
enum class Communicators : std::uint8_t { few, many };
// With `most`, that many of the calls are exchanges and all-to-alls.
enum class Exchanges : std::uint8_t { none, most };

// With `most`, that many of the calls are batches instead.
enum class Batches : std::uint8_t { none, most };
// What the odd ranks do to a batch, at one of its places.
enum class BatchTwist : std::uint8_t { none, end, abandon, split, never_begin };

struct ClientStep {
  Task task = Task::call;
  std::size_t communicator = 0;  // 0 is the world, and the rest last for one phase.
  Sequence position = 0;
  std::uint64_t draw = 0;  // For whatever else must be the same on all ranks.

  Recipe recipe;
  Twist twist = Twist::none;
  bool waits = true;  // For this call and all that are open.

  std::vector<ClientStep>
      inside;  // Of a batch. Some may be on other communicators, or be batches there.
  BatchTwist batch_twist = BatchTwist::none;

  std::size_t creates = 0;
  Partition partition{};
  std::string name;
};

class ClientScript {
 public:
  static constexpr std::size_t kCommunicators = 6;  // At most, with the world.

  ClientScript(std::uint64_t seed, std::size_t most_bytes, Twists twists = Twists::some,
               Communicators communicators = Communicators::few,
               Exchanges exchanges = Exchanges::none, Batches batches = Batches::none);

  // From now on, ranks trade messages before some calls, and as they give communicators up.
  void add_messages() { has_messages_ = true; }
  bool has_messages() const { return has_messages_; }
  std::size_t most_bytes() const { return most_bytes_; }

  // The world's calls in each phase are equally many, and the last is the vote.
  std::vector<ClientStep> phase(std::size_t number) const;
  // What the odd ranks call in a Twist::mismatch.
  Recipe altered(const Recipe& recipe, std::uint64_t draw) const;

 private:
  Recipe recipe(std::uint64_t number, std::size_t most_bytes) const;
  ClientStep call(std::uint64_t draw, std::size_t communicator, bool whole_nodes) const;
  ClientStep call_or_batch(std::uint64_t draw, std::size_t communicator, bool whole_nodes) const;
  void add_inner_calls(ClientStep& batch, std::size_t communicator, bool whole_nodes) const;

  std::uint64_t seed_;
  std::size_t most_bytes_;
  Communicators communicators_;
  Exchanges exchanges_;
  Batches batches_;
  bool has_messages_ = false;
  std::size_t world_calls_;
  std::size_t splits_;
  std::size_t percent_nonblocking_;
  std::size_t percent_twisted_;
};

bool reduces(Collective collective);
bool has_root(Collective collective);
bool has_peers(Collective collective);

}  // namespace gridcast::faults

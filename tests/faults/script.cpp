#include "script.hpp"

#include <algorithm>
#include <bit>

#include "sim/random.hpp"

namespace gridcast::faults {
namespace {

using sim::Random;
using sim::scramble;

// Half of all calls come from this few, so that their bits can be compared over time.
constexpr std::size_t kRepeatedRecipes = 6;

constexpr std::array kCollectives = {
    Collective::broadcast, Collective::scatter,   Collective::gather,    Collective::allgather,
    Collective::reduce,    Collective::allreduce, Collective::allreduce, Collective::reduce_scatter,
    Collective::barrier,   Collective::halo};
constexpr std::array kExchanges = {Collective::exchange, Collective::exchange, Collective::exchange,
                                   Collective::alltoall, Collective::alltoallv};
constexpr std::array kTypes = {Type::byte, Type::i32, Type::i64, Type::u32, Type::u64,
                               Type::f32,  Type::f32, Type::f64, Type::f64};
constexpr std::array kOps = {Op::sum, Op::sum, Op::sum, Op::prod, Op::min, Op::max};

ClientStep split(Random& random, std::size_t phase, std::size_t creates) {
  const bool nested = creates > 1 && random.percent(20);
  return {.task = Task::split,
          .communicator = nested ? creates - 1 : 0,
          .draw = random.next(),
          .creates = creates,
          .partition = static_cast<Partition>(random.between(nested ? 2 : 0, 4)),
          .name = std::to_string(phase) + static_cast<char>('a' + creates - 1)};
}

// The first is the duplicate that subgroups need as their parent.
ClientStep split_or_subgroup(Random& random, std::size_t phase, std::size_t creates) {
  ClientStep step = split(random, phase, creates);
  if (creates == 1) step.partition = Partition::duplicate;
  if (creates == 1 || random.percent(40)) return step;
  step.task = Task::subgroup;
  step.communicator = 1;
  step.partition = Partition::rank_colours;
  return step;
}

}  // namespace

bool reduces(Collective collective) {
  return collective == Collective::reduce || collective == Collective::allreduce ||
         collective == Collective::reduce_scatter;
}

bool has_root(Collective collective) {
  return collective == Collective::broadcast || collective == Collective::scatter ||
         collective == Collective::gather || collective == Collective::reduce;
}

bool has_peers(Collective collective) { return std::ranges::count(kExchanges, collective) > 0; }

ClientScript::ClientScript(std::uint64_t seed, std::size_t most_bytes, Twists twists,
                           Communicators communicators, Exchanges exchanges, Batches batches)
    : seed_(seed),
      most_bytes_(most_bytes),
      communicators_(communicators),
      exchanges_(exchanges),
      batches_(batches) {
  Random random(seed);
  const bool has_many = communicators == Communicators::many;
  splits_ = random.below(3) + (has_many ? kCommunicators - 3 : 0);
  world_calls_ = splits_ + random.between(2, has_many ? 3 : 6);
  percent_nonblocking_ = random.pick(has_many ? std::array{50, 80, 95} : std::array{0, 30, 80});
  percent_twisted_ = twists == Twists::none ? 0 : random.pick(std::array{0, 5, 20});
}

Recipe ClientScript::recipe(std::uint64_t number, std::size_t most_bytes) const {
  Random random(scramble(seed_, number));
  Recipe recipe{.seed = random.next(),
                .collective = random.pick(kCollectives),
                .type = random.pick(kTypes),
                .op = random.pick(kOps),
                .uneven = random.percent(50),
                .root = static_cast<std::uint32_t>(random.next())};
  if (recipe.type == Type::byte) recipe.op = Op::custom;
  const std::size_t halvings = random.below(random.percent(50) ? 4 : std::bit_width(most_bytes));
  recipe.unaltered_bytes = recipe.bytes = random.below(most_bytes >> halvings);
  if (exchanges_ == Exchanges::most && random.percent(70))
    recipe.collective = random.pick(kExchanges);
  return recipe;
}

Recipe ClientScript::altered(const Recipe& recipe, std::uint64_t draw) const {
  Random random(draw);
  const Recipe other = this->recipe(random.next(), most_bytes_);
  Recipe odd = recipe;
  switch (random.below(4)) {
    case 0:
      odd.bytes = other.bytes;
      break;
    case 1:
      odd.root = other.root;
      break;
    case 2:
      odd.op = other.op;
      odd.type = other.type;
      break;
    default:
      if (other.collective != Collective::halo) odd.collective = other.collective;
  }
  return odd;
}

ClientStep ClientScript::call(std::uint64_t draw, std::size_t communicator,
                              bool whole_nodes) const {
  Random random(draw);
  ClientStep step{
      .communicator = communicator,
      .draw = random.next(),
      .recipe =
          recipe(random.percent(50) ? random.below(kRepeatedRecipes) : random.next(), most_bytes_),
      .waits = !random.percent(percent_nonblocking_)};
  if (step.recipe.collective == Collective::halo && !whole_nodes) {
    step.recipe.collective = Collective::allgather;
  }
  if (random.percent(percent_twisted_)) {
    step.twist = random.percent(50) ? Twist::mismatch : Twist::deadline;
  } else if (random.percent(percent_twisted_ / 2)) {
    step.twist = Twist::refusal;
  }
  return step;
}

// A long batch repeats one short call, so that some ranks get as far ahead as they may.
ClientStep ClientScript::call_or_batch(std::uint64_t draw, std::size_t communicator,
                                       bool whole_nodes) const {
  constexpr std::size_t kLongBatch = 300;
  constexpr std::size_t kShortCall = 200;
  ClientStep step = call(draw, communicator, whole_nodes);
  Random random(scramble(draw, 1));
  if (batches_ == Batches::none || random.percent(20)) return step;
  step.task = Task::batch;
  const bool is_long = random.below(200) == 0;
  for (std::size_t calls = is_long ? kLongBatch : random.below(7); calls > 0; --calls) {
    ClientStep next = call(is_long ? draw : random.next(), communicator, whole_nodes);
    if (is_long || random.percent(30)) {
      next.recipe = recipe(next.draw, kShortCall);
      if (next.recipe.collective == Collective::halo && !whole_nodes)
        next.recipe.collective = Collective::broadcast;
    }
    if (is_long && calls != draw % kLongBatch) next.twist = Twist::none;
    step.inside.push_back(std::move(next));
  }
  if (random.percent(percent_twisted_))
    step.batch_twist = static_cast<BatchTwist>(random.between(1, 4));
  return step;
}

void ClientScript::add_inner_calls(ClientStep& batch, std::size_t communicator,
                                   bool whole_nodes) const {
  Random random(scramble(batch.draw, communicator, 3));
  for (int calls = random.between(-2, 3); calls > 0; --calls) {
    ClientStep inner = random.percent(25) ? call_or_batch(random.next(), communicator, whole_nodes)
                                          : call(random.next(), communicator, whole_nodes);
    if (inner.batch_twist != BatchTwist::none) inner.batch_twist = BatchTwist::abandon;
    const auto place = static_cast<std::ptrdiff_t>(random.below(batch.inside.size() + 1));
    batch.inside.insert(batch.inside.begin() + place, std::move(inner));
  }
}

std::vector<ClientStep> ClientScript::phase(std::size_t number) const {
  Random random(scramble(seed_, number, 1));
  std::vector<ClientStep> steps;
  std::array<Sequence, kCommunicators> positions{number * world_calls_};
  std::array<bool, kCommunicators> whole_nodes{true};
  std::array<std::size_t, kCommunicators> parents{};
  const auto add = [&](ClientStep step) {
    // A subgroup takes no number of its parent's, and the first of its own.
    step.position = positions.at(step.task == Task::subgroup ? step.creates : step.communicator)++;
    steps.push_back(std::move(step));
  };

  for (std::size_t made = 1; made <= splits_; ++made) {
    const bool has_many = communicators_ == Communicators::many;
    add(has_many ? split_or_subgroup(random, number, made) : split(random, number, made));
    parents.at(made) = steps.back().communicator;
    whole_nodes.at(made) = whole_nodes.at(steps.back().communicator) &&
                           steps.back().partition != Partition::rank_colours;
    if (has_many && random.percent(50))
      add(call_or_batch(random.next(), made, whole_nodes.at(made)));
  }
  while (positions[0] + 1 < (number + 1) * world_calls_) {
    const std::size_t on = random.below(splits_ + 1);
    ClientStep step = call_or_batch(random.next(), on, whole_nodes.at(on));
    for (std::size_t inner = 1; step.task == Task::batch && inner <= splits_; ++inner) {
      if (on == 0 || parents.at(inner) == on) add_inner_calls(step, inner, whole_nodes.at(inner));
    }
    add(std::move(step));
  }
  add({.task = Task::vote_on_stopping, .draw = random.next()});
  return steps;
}

}  // namespace gridcast::faults

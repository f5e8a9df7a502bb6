#include "client.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>

#include "recorder.hpp"
#include "trade.hpp"

namespace gridcast::faults {
namespace {

using sim::scramble;
using namespace std::chrono_literals;

constexpr auto kDeadline = 40ms;

// A communicator of which no member survived numbers its calls from a new multiple of this.
constexpr Sequence kFreshStart = Sequence{1} << 32U;

struct Seat {
  int colour = 0;
  int key = 0;
};

Seat seat(const ClientStep& split, const Communicator& parent, Rank rank) {
  const Position position = parent.position(rank);
  if (split.partition == Partition::rows) return {position.row};
  if (split.partition == Partition::columns) return {position.column};
  if (split.partition == Partition::duplicate) return {};
  const int together =
      split.partition == Partition::node_colours ? parent.grid().ranks_per_node : 1;
  sim::Random random(scramble(split.draw, parent.world_rank(rank) / together));
  const int colour = random.percent(10) ? -1 : random.between(0, static_cast<int>(split.draw % 3));
  return {colour, static_cast<int>(scramble(split.draw, rank, 1) % 4)};
}

bool is_by_colour(const ClientStep& split) { return split.partition > Partition::duplicate; }

bool is_right(const std::optional<Communicator>& child, const ClientStep& split,
              const Communicator& parent, const std::vector<Rank>& members) {
  const int colour = seat(split, parent, parent.rank()).colour;
  if (!child || colour < 0) return !child && colour < 0;
  std::vector<std::pair<int, Rank>> expected;
  for (Rank rank = 0; rank < parent.size(); ++rank) {
    if (is_by_colour(split) && !std::ranges::binary_search(members, rank)) continue;
    const Seat other = seat(split, parent, rank);
    if (other.colour == colour) expected.emplace_back(other.key, rank);
  }
  std::ranges::sort(expected);
  if (child->size() != std::ssize(expected)) return false;
  Rank rank = 0;
  return std::ranges::all_of(expected, [&](const auto& place) {
    return child->world_rank(rank++) == parent.world_rank(place.second);
  });
}

Split ask_to_split(const ClientStep& step, Communicator& parent) {
  if (step.partition == Partition::rows) return parent.split_rows(step.name);
  if (step.partition == Partition::columns) return parent.split_columns(step.name);
  if (step.partition == Partition::duplicate) return parent.duplicate(step.name);
  const Seat own = seat(step, parent, parent.rank());
  return parent.split(step.name, own.colour, own.key);
}

// All but a few of the parent's members, which may borrow links; a row; or a few, in any order.
// A spare cannot know who the members were before it came. But then every rank comes back, so all
// draw from the whole roster.
std::vector<Rank> ranks_of_subgroup(const ClientStep& step, const Channel& of, bool has_spares) {
  const Communicator& parent = of.communicator;
  sim::Random random(step.draw);
  std::vector<Rank> ranks = of.agreed_members;
  if (has_spares) {
    ranks.resize(parent.size());
    std::iota(ranks.begin(), ranks.end(), 0);
  }
  const Rank kept = random.pick(ranks);
  const std::size_t kind = random.below(4);
  std::erase_if(ranks, [&](Rank rank) {
    if (kind == 0) return parent.position(rank).row != parent.position(kept).row;
    return rank != kept && random.percent(kind == 1 ? 70 : 12);
  });
  if (random.percent(50)) std::swap(ranks.front(), ranks[random.below(ranks.size())]);
  return ranks;
}

// From one admission until the vote to stop, or an eviction.
class Life {
 public:
  Life(const ClientScript& script, ClientEnvironment& surroundings, const Communicator& world,
       int rejoins, const std::string& former_life)
      : script_(script),
        surroundings_(surroundings),
        recorder_(surroundings, world.rank(), rejoins, former_life) {
    channels_[0] = recorder_.opened(world);
    trader_.is_new = world.rejoined();
  }

  const std::string& word() const { return recorder_.life(); }

  // Returns whether the job is over. A rank that came back skips all that was decided without it.
  bool run() {
    for (std::size_t phase = 0; !stopping_ && !recorder_.evicted(); ++phase) {
      const std::vector<ClientStep> steps = script_.phase(phase);
      for (const ClientStep& step : steps) {
        if (!recorder_.evicted()) take(step);
      }
      recorder_.wait_for_all();
      recorder_.release_buffers();
      for (std::size_t place = 1; place < channels_.size(); ++place) {
        if (channels_[place]) part(*channels_[place], scramble(steps.back().draw, place));
        channels_[place].reset();
      }
    }
    if (stopping_) part(world(), 0);
    record_counts();
    if (stopping_) recorder_.called(world(), "call=leave");
    channels_[0].reset();
    return stopping_;
  }

  void end() { recorder_.write("ended"); }

 private:
  Channel& world() { return channels_[0].value(); }

  void take(const ClientStep& step) {
    std::optional<Channel>& on = channels_.at(step.communicator);
    if (step.task == Task::split || step.task == Task::subgroup) {
      const std::string above = step.communicator == 0 ? "" : paths_[step.communicator] + '/';
      paths_[step.creates] = above + step.name;
      // A rank that came back sooner may have found the child through a parent that is now closed.
      if (!on) adopt(step, world().communicator.reopen(paths_[step.creates]));
    }
    if (!on) return;
    // A subgroup that starts afresh has no call 0 that opened it, and the script counts on one.
    const Sequence next = on->communicator.next_sequence();
    if (next >= kFreshStart && next % kFreshStart == 0 && step.position == 1) {
      recorder_.call(*on, Recipe(), true, false);
      if (recorder_.evicted()) return;
    }
    const bool decided = on->communicator.next_sequence() % kFreshStart > step.position;
    if (step.task == Task::subgroup) {
      subgroup(step, *on);
    } else if (step.task == Task::split) {
      decided ? reopen(step, *on) : split(step, *on);
    } else if (!decided) {
      call_amid_messages(step, *on);
    }
  }

  // Messages may stay open during the call. All members know each other as of the call before.
  void call_amid_messages(const ClientStep& step, Channel& on) {
    sim::Random random(scramble(step.draw, step.position));
    std::optional<MessageTrade> trade;
    if (script_.has_messages() && random.percent(50)) {
      recorder_.wait_for_all();
      trade.emplace(trader_, on.communicator, on.name, random.next());
    }
    if (trade && random.percent(50)) {
      (void)trade->finish().error();
      trade.reset();
    }
    if (step.task == Task::batch) {
      batch(step, on);
    } else {
      step.task == Task::call ? call(step, on) : vote();
    }
    if (trade) (void)trade->finish().error();
  }

  void part(Channel& from, std::uint64_t draw) {
    if (!script_.has_messages()) return;
    if (draw % 2 == 0 && !recorder_.evicted()) {
      (void)MessageTrade(trader_, from.communicator, from.name, draw, MessageTrade::Kind::parting)
          .finish()
          .error();
    }
    recorder_.write("parted", "comm=" + from.name);
  }

  static bool is_odd(const ClientStep& step, const Communicator& on) {
    return step.draw % 2 == 0 ? scramble(step.draw, on.rank()) % 3 == 0
                              : static_cast<Rank>(step.draw / 2 % on.size()) == on.rank();
  }

  // Ranks dawdle, so that they are at different places when something happens. Some skip the rest
  // once they know of a failure.
  void call_inside(const ClientStep& batch, BatchTwist twist, Channel& on) {
    const std::size_t calls = batch.inside.size();
    const std::size_t earlier_failures = recorder_.failures_inside();
    const bool skips = recorder_.random().percent(50);
    std::map<std::size_t, Channel> others;
    for (const ClientStep& step :
         std::span(batch.inside)
             .first(twist == BatchTwist::none ? calls : scramble(batch.draw, 2) % (calls + 1))) {
      if (recorder_.random().below(200 + 2 * calls) == 0)
        surroundings_.sleep(recorder_.random().up_to(30ms));
      if (recorder_.evicted() || (skips && recorder_.failures_inside() > earlier_failures)) return;
      if (step.communicator == batch.communicator) {
        call(step, on);
      } else if (const std::optional<Channel>& other = channels_.at(step.communicator)) {
        const Channel first{.communicator = other->communicator,
                            .name = on.name,
                            .place = 0,
                            .inner = other->name,
                            .outer_sequence = on.sequence()};
        Channel& inner = others.try_emplace(step.communicator, first).first->second;
        step.task == Task::batch ? this->batch(step, inner) : call(step, inner);
      }
    }
  }

  void batch(const ClientStep& step, Channel& on) {
    const BatchTwist twist = is_odd(step, on.communicator) ? step.batch_twist : BatchTwist::none;
    if (twist == BatchTwist::never_begin) return recorder_.call(on, step.recipe, true, false);
    const bool is_inner = on.place.has_value();
    Batch open = on.communicator.begin_batch();
    if (!is_inner) on.place = 0;
    call_inside(step, twist, on);
    if (twist == BatchTwist::split) {
      recorder_.wait_for_all();
      recorder_.called(on, "call=split wrong=inside");
      recorder_.returned(on, on.communicator.duplicate("inside").outcome, "");
      ++*on.place;
    }
    const bool abandons = twist == BatchTwist::abandon;
    recorder_.called(on, abandons ? "call=batch wrong=abandoned" : "call=batch");
    const Outcome outcome = abandons ? open.abandon() : open.end();
    if (!is_inner) on.place.reset();
    recorder_.wait_for_all();
    recorder_.returned(on, outcome, "");
    if (is_inner) ++on.place.value();
  }

  void call(const ClientStep& step, Channel& on) {
    const std::uint64_t draw = scramble(step.draw, on.communicator.rank());
    const bool odd = is_odd(step, on.communicator);
    const bool has_deadline = step.twist == Twist::deadline && draw % 4 != 0;
    if (step.twist == Twist::deadline && odd) {
      surroundings_.sleep(recorder_.random().up_to(3 * kDeadline));
    }
    const bool differs = step.twist == Twist::mismatch && odd;
    Recipe recipe = differs ? script_.altered(step.recipe, step.draw + draw % 2) : step.recipe;
    const bool all_are_wrong = step.draw % 5 == 0;
    if (step.twist == Twist::refusal && (odd || all_are_wrong)) {
      recipe.flaw =
          std::array{CallFlaw::type, CallFlaw::counts, CallFlaw::wrapper}.at(draw / 3 % 3);
    }
    if (has_deadline) on.communicator.set_deadline(kDeadline);
    recorder_.call(on, recipe, step.waits, has_deadline);
    on.communicator.set_deadline(std::nullopt);
  }

  void split(const ClientStep& step, Channel& parent) {
    recorder_.wait_for_all();
    // A parent that started afresh may have had this child already, and names must stay unique.
    if (parent.communicator.next_sequence() >= kFreshStart) {
      recorder_.call(parent, Recipe(), true, false);
      if (!recorder_.evicted()) parent.agreed_members = parent.communicator.members();
      return reopen(step, parent);
    }
    recorder_.called(parent, "call=split args=" + step.name);
    Split result = ask_to_split(step, parent.communicator);
    const Outcome& outcome = result.outcome;
    // A rank that came back is now in step, and must name the same subgroups as the others.
    if (!needs_rejoin(outcome.error())) parent.agreed_members = parent.communicator.members();
    if (!outcome) {
      return recorder_.returned(parent, outcome, result.communicator ? " output=other" : "");
    }
    const bool right = is_right(result.communicator, step, parent.communicator, outcome.members());
    recorder_.returned(parent, outcome, right ? " output=exact" : " output=other");
    if (result.communicator) channels_.at(step.creates) = recorder_.opened(*result.communicator);
  }

  // A member that failed while another succeeded would leave that one hanging. A rank that has come
  // back must fail until it has made a call on the parent. After that it may find that the others
  // opened the subgroup with its earlier self. If it fails, it finds one that they still hold.
  void subgroup(const ClientStep& step, Channel& parent) {
    const std::vector<Rank> ranks =
        ranks_of_subgroup(step, parent, surroundings_.process().has_value());
    const bool came_back = world().communicator.rejoined();
    const bool may_be_in_step = parent.reopened_at != parent.communicator.next_sequence();
    if (std::ranges::count(ranks, parent.communicator.rank()) > 0) {
      surroundings_.sleep(recorder_.random().up_to(recorder_.random().percent(10) ? 20ms : 100us));
      const Split result = parent.communicator.subgroup(step.name, ranks);
      const Error error = result.outcome.error();
      if (needs_rejoin(error)) return;  // The next call is told so too.
      const bool is_right = error == Error::membership_changed ||
                            (error == Error::none && may_be_in_step) ||
                            (error == Error::refused && came_back && may_be_in_step);
      if (!is_right)
        throw std::logic_error(fmt::format("subgroup {} gave {}", step.name, name(error)));
      if (result.communicator) channels_.at(step.creates) = recorder_.opened(*result.communicator);
    }
    if (came_back) reopen(step, parent);
  }

  void reopen(const ClientStep& step, Channel& parent) {
    adopt(step, parent.communicator.reopen(step.name));
  }

  void adopt(const ClientStep& step, const std::optional<Communicator>& reopened) {
    if (!reopened) return;
    channels_.at(step.creates) = recorder_.opened(*reopened);
    channels_.at(step.creates)->reopened_at = reopened->next_sequence();
  }

  void vote() {
    recorder_.wait_for_all();
    record_counts();
    Communicator& all = world().communicator;
    std::array<int, 1> votes = {surroundings_.votes_to_stop(all) ? 1 : 0};
    recorder_.called(world(), "call=allreduce args=vote");
    const Outcome outcome = all.allreduce(std::span(votes), std::span(votes), Op::min);
    recorder_.returned(world(), outcome, outcome ? fmt::format(" bits={}", votes[0]) : "");
    if (outcome) trader_.is_new = false;
    stopping_ = outcome && votes[0] == 1;
    if (outcome && !stopping_) surroundings_.rest();
  }

  void record_counts() {
    std::uint64_t conflicts = 0;
    const Statistics counted = world().communicator.statistics();
    for (const auto& link : counted.links) conflicts += link.conflicts;
    recorder_.write("counted", fmt::format("conflicts={} reruns={}", conflicts, counted.reruns));
  }

  const ClientScript& script_;
  ClientEnvironment& surroundings_;
  Recorder recorder_;
  Trader trader_{std::bind_front(&Recorder::write, &recorder_),
                 std::bind_front(&ClientEnvironment::sleep, &surroundings_),
                 sim::Random(scramble(sim::Random(recorder_.random()).next(), 1)),
                 script_.most_bytes()};
  std::array<std::optional<Channel>, ClientScript::kCommunicators> channels_;
  std::map<std::size_t, std::string> paths_;  // Of the channels, below the world.
  bool stopping_ = false;
};

}  // namespace

ClientEnding run_client(const ClientScript& script, ClientEnvironment& surroundings) {
  int rejoins = 0;
  std::string former_life;
  try {
    for (std::optional<Communicator> world = surroundings.join();; world = world->rejoin()) {
      Life life(script, surroundings, *world, rejoins++, former_life);
      former_life = life.word();
      if (life.run()) world.reset();
      life.end();
      if (!world) return ClientEnding::left;
    }
  } catch (const JoinError& error) {
    surroundings.write(fmt::format("refused: {}", error.what()));
    return ClientEnding::refused;
  }
}

}  // namespace gridcast::faults

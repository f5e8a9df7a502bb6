// usage: never_reopened SCENE. Ranks come back, and make new communicators instead of reopening
// the old. Prints how many more the nodes hold after 40 rounds of that than after 10.
#include <iostream>

#include "sim/simulation.hpp"

namespace {

using namespace gridcast;
using namespace std::chrono_literals;

constexpr int kEarly = 10;
constexpr int kRounds = 40;
constexpr int kNodes = 6;
constexpr Rank kLast = kNodes - 1;

void require(bool holds, const std::string& what) {
  if (!holds) throw std::logic_error(what);
}

void meet(Communicator& world) {
  for (Outcome all = world.barrier(); !all || std::ssize(all.members()) < kNodes;) {
    all = world.barrier();
  }
}

void lose(Communicator& world, Rank first, sim::Process& process, Duration away = 1s) {
  meet(world);
  if (world.rank() >= first) world.abandon();
  process.sleep(away);
  if (world.rank() >= first) world = world.rejoin();
  process.sleep(1s);
  meet(world);
}

void play_round(const std::string& scene, int round, Communicator& world, sim::Process& process) {
  const std::string suffix = scene == "own_names" ? std::to_string(round) : "";
  const Rank first_lost = scene == "two_nodes" ? kLast - 1 : kLast;
  Communicator parent = world.duplicate("parent" + suffix).communicator.value();
  const int colour = world.rank() >= first_lost ? 1 : 0;
  Communicator child = parent.split("child" + suffix, colour).communicator.value();
  const Split grandchild = scene == "nested" ? child.duplicate("grandchild") : Split{};
  // One that is back at once leaves the others no time to finish closing the earlier parents.
  lose(world, first_lost, process, scene == "at_once" ? 0s : 1s);
}

Error error_of(Communicator part) {
  Error error = part.barrier().error();
  while (error == Error::membership_changed) error = part.barrier().error();
  return error;
}

// The last rank comes back, takes part in one more split, and only then looks for what it had.
void look_late(const std::string& scene, Communicator& world, sim::Process& process) {
  const bool is_last = world.rank() == kLast;
  const int own = is_last ? 0 : -1;
  const int with_another = world.rank() >= kLast - 1 ? 0 : -1;
  std::vector<std::optional<Communicator>> held;
  for (const bool is_later : {false, true}) {
    Communicator parent = world.duplicate("parent").communicator.value();
    if (scene == "latest") {
      held.push_back(parent.split("part", is_later ? with_another : own).communicator);
    } else if (scene == "held") {
      held.push_back(world.split("part", with_another).communicator);
    } else if (scene == "other_ranks") {
      held.push_back(world.split("part", is_later ? own : with_another).communicator);
    } else {
      Communicator kept = world.duplicate(is_later ? "later" : "earlier").communicator.value();
      held.push_back(kept.split("part", own).communicator);
      held.emplace_back(kept);
    }
    // The later parent is closed only once the rank is back.
    if (is_later) lose(world, scene == "other_ranks" ? kLast - 1 : kLast, process);
  }
  for (int again = 0; again < 2; ++again) {
    meet(world);
    process.sleep(1s);
    require(world.duplicate("more").communicator.has_value(), "a split failed");
  }
  process.sleep(1s);
  if (scene == "latest" && is_last) {
    require(world.reopen("parent/part").value().size() == 2, "the older was given");
  } else if (scene == "held" && world.rank() >= kLast - 1) {
    if (!is_last) require(error_of(held[0].value()) == Error::mismatch, "the older goes on");
    require(error_of(world.reopen("part").value()) == Error::none, "the later is gone");
  } else if (scene == "other_ranks" && world.rank() >= kLast - 1) {
    require(world.reopen("part").has_value() == is_last, "the name is not the later split's");
  } else if (scene == "unclosed_parent" && is_last) {
    for (const char* const name : {"earlier", "later"}) {
      require(world.reopen(name).value().reopen("part").has_value(), "a child is gone");
    }
  }
  meet(world);
}

// The last rank's communicator has no parent left, and a child of its own name.
void look_below_a_namesake(Communicator& world, sim::Process& process) {
  const Communicator outer =
      *world.duplicate("setup").communicator->split("work", world.rank()).communicator;
  const Split inner = Communicator(outer).duplicate("work");
  const Split halo = Communicator(outer).duplicate("halo");
  meet(world);
  process.sleep(1s);
  lose(world, kLast, process);
  require(world.duplicate("more").communicator.has_value(), "a split failed");
  if (world.rank() == kLast) {
    Communicator again = world.reopen("setup/work").value();
    require(again.reopen("work") && again.reopen("halo"), "a child is gone");
  }
  meet(world);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string scene = arguments[1];
  const bool has_rounds = scene == "alone" || scene == "at_once" || scene == "nested" ||
                          scene == "two_nodes" || scene == "own_names";
  std::ptrdiff_t growth = 0;
  sim::Simulation simulation({.first_map = Map({2, 3, true})}, [&](sim::Process& process) {
    Communicator world = process.join();
    if (scene == "own_namesake") return look_below_a_namesake(world, process);
    if (!has_rounds) return look_late(scene, world, process);
    for (int round = 1; round <= kRounds; ++round) {
      play_round(scene, round, world, process);
      if (round != kEarly && round != kRounds) continue;
      meet(world);
      process.sleep(1s);
      const std::ptrdiff_t held =
          std::ssize(simulation.status(node_id(world.rank()))->communicators);
      growth += round == kEarly ? -held : held;
      meet(world);
    }
  });
  if (const std::optional<std::string> complaint = simulation.run()) {
    std::cout << *complaint << '\n';
    return 2;
  }
  std::cout << growth << '\n';
}

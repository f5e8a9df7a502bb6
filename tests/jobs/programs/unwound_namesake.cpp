// usage: unwound_namesake SCENE, on 3x3. The last ranks destroy their handles, as a failing program
// does, and are lost before their next call. They say what reopen() then gives them.
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using gridcast::Communicator;
using namespace std::chrono_literals;

constexpr int kRanks = 9;
constexpr int kLast = kRanks - 1;

void await(const std::string& file) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(10ms);
}

void meet(Communicator& world, int members) {
  while (!world.barrier() || std::ssize(world.members()) != members) continue;
}

// Those from `first` on come back one by one, once all of them are gone.
void lose(Communicator& world, int first, std::vector<Communicator>& held, const std::string& tag) {
  const int rank = world.rank();
  meet(world, kRanks);
  if (rank < first) {
    meet(world, first);
    std::ofstream{tag + std::to_string(first - 1)};
    await(tag + std::to_string(kLast));
  } else {
    held.clear();
    std::this_thread::sleep_for(100ms);  // The other nodes hear of that.
    world.abandon();
    await(tag + std::to_string(rank - 1));
    world = world.rejoin();
    std::ofstream{tag + std::to_string(rank)};
  }
  meet(world, kRanks);
}

// The last rank comes back after its partner has unwound their communicator, and before it is lost.
void come_back_beside_a_failing_rank(Communicator& world) {
  const Communicator older = world.duplicate("part").communicator.value();
  auto pair = world.split("part", world.rank() >= kLast - 1 ? 0 : -1).communicator;
  meet(world, kRanks);
  if (world.rank() == kLast) {
    await("unwound");
    world.abandon();
    world = world.rejoin();
    pair = world.reopen("part");
    std::cout << "size " << pair.value().size() << std::endl;
    std::ofstream{"reopened"};
  } else if (world.rank() == kLast - 1) {
    pair.reset();
    (void)world.statistics();  // Its node has then heard.
    std::ofstream{"unwound"};
    await("reopened");
    world.abandon();
    world = world.rejoin();
    std::ofstream{"back"};
  }
  await("back");
  meet(world, kRanks);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string scene = arguments[1];
  Communicator world = gridcast::join();
  if (scene == "still_failing") {
    come_back_beside_a_failing_rank(world);
    return 0;
  }
  const int first = scene == "in_turn" ? kLast - 1 : kLast;
  const int colour = world.rank() >= first ? 1 : 0;
  std::vector<Communicator> held;
  const auto keep = [&](gridcast::Split split) {
    return held.emplace_back(split.communicator.value());
  };
  if (scene == "pile") {
    for (int round = 0; round < 6; ++round) {
      held.clear();
      keep(keep(world.split("part", colour)).duplicate("child"));
      lose(world, first, held, "round-" + std::to_string(round) + "-");
    }
    if (colour == 0) return 0;
    int count = 0;
    while (world.reopen("part")) ++count;
    while (world.reopen("child")) ++count;
    std::cout << "kept " << count << std::endl;
    return 0;
  }
  if (scene == "orphan") {
    // The world must not stand in for the second parent, which was alive until the failure.
    keep(world.duplicate("closed").communicator->duplicate("part"));
    keep(keep(world.split("unwound", colour)).duplicate("part"));
  } else {
    keep(world.duplicate("part"));
    keep(world.split("part", colour));
  }
  lose(world, first, held, "back-");
  if (colour == 1) held.push_back(world.reopen("part").value());
  if (colour == 1) std::cout << "size " + std::to_string(held.back().size()) + "\n" << std::flush;
  meet(world, kRanks);
}

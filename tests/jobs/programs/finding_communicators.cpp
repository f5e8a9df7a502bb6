// usage: finding_communicators MODE. Each mode is a function below. Its files are in the working
// folder.
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using gridcast::Communicator;

void await(const std::string& file) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(5ms);
}

void make(const std::string& file) { std::ofstream{file}; }

// Rank 1 calls only once one of rank 0's two threads has its answer, so the other is still waiting.
void two_threads(Communicator& world) {
  static constexpr std::array kRanks = {0, 1};
  const Communicator all = world.duplicate("all").communicator.value();
  const auto open = [](Communicator parent) {
    const gridcast::Split split = parent.subgroup("part", kRanks);
    make("answered");
    std::cout << "got " + std::string(name(split.outcome.error())) + "\n" << std::flush;
  };
  if (world.rank() == 0) {
    const std::jthread first(open, all);
    const std::jthread second(open, all);
  } else if (world.rank() == 1) {
    await("answered");
    open(all);
  }
}

void open_and_say(Communicator parent, int name) {
  const gridcast::Split split = parent.subgroup(std::to_string(name), std::array{0, 1});
  std::cout << "got " + std::string(gridcast::name(split.outcome.error())) + "\n" << std::flush;
}

Communicator announced_parent(Communicator& world) {
  Communicator all = world.duplicate("all").communicator.value();
  std::cout << "ready" << std::endl;
  return all;
}

// The thread ends only after the call has begun to wait.
void other_names(Communicator& world) {
  const Communicator all = announced_parent(world);
  const std::jthread brief([] { std::this_thread::sleep_for(1500ms); });
  open_and_say(all, world.rank());
}

// It is a correct program if there is ever a file named "go", and otherwise a mistaken one.
void other_names_beside_a_thread(Communicator& world) {
  const Communicator all = announced_parent(world);
  const std::jthread other([&] {
    await("go");
    open_and_say(all, 1 - all.rank());
  });
  open_and_say(all, world.rank());
}

// The others make no call between destroying the parent and the restarted rank's reopen().
void closed_parent(Communicator& world) {
  std::optional<Communicator> child;
  if (world.rejoined()) {
    child = world.reopen("parent/child");
    std::cout << (child ? "found" : "lost") << std::endl;
    make("looked");
    if (!child) gridcast::abort(3);
  } else {
    child = world.duplicate("parent").communicator.value().duplicate("child").communicator;
    (void)world.statistics();  // The node has then heard all that this rank has said.
    make("let-go-" + std::to_string(world.rank()));
    if (world.rank() == 3) {
      await("let-go-0");
      std::raise(SIGKILL);
    }
    await("looked");
  }
  while (!child->barrier()) continue;
}

// Both members of a communicator die, and come back once the others have gone on without them.
void all_members_restart(Communicator& world) {
  if (world.rejoined()) {
    std::cout << (world.reopen("part") ? "found" : "lost") << std::endl;
  } else {
    const gridcast::Split part = world.split("part", world.rank() < 2 ? 0 : -1);
    if (!part.outcome || !world.barrier()) gridcast::abort(2);
    std::cout << "ready" << std::endl;
    await("never");
  }
}

// A rank that has come back asks twice for a subgroup that its earlier self had opened.
void ask_twice_after_a_return(Communicator& world) {
  const std::vector<gridcast::Rank> team{0, 1};
  Communicator all = world.duplicate("all").communicator.value();
  std::optional<Communicator> group;
  if (world.rank() < 2) group = all.subgroup("team", team).communicator;
  while (!world.barrier()) continue;
  if (world.rank() == 1) {
    world.abandon();
    world = world.rejoin();
    all = world.reopen("all").value();
    for (int i = 0; i < 2; ++i) {
      const gridcast::Outcome outcome = all.subgroup("team", team).outcome;
      std::cout << name(outcome.error()) << " came " << outcome.came().size() << std::endl;
    }
    std::ofstream{"asked"};
  }
  await("asked");
  while (!world.barrier()) continue;
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string, void (*)(Communicator&)> modes = {
      {"two_threads", two_threads},
      {"other_names", other_names},
      {"other_names_beside_a_thread", other_names_beside_a_thread},
      {"ask_twice", ask_twice_after_a_return},
      {"closed_parent", closed_parent},
      {"all_members_restart", all_members_restart}};
  Communicator world = gridcast::join();
  modes.at(arguments[1])(world);
}

// The ranks of ../pieces/names.py. They split the world under a few names, again and again, and say
// what reopen() gives, until the file `stop` exists.
#include <array>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <map>
#include <thread>

namespace {

using gridcast::Communicator;

// The latest of `kept` and `also` is always held. Of `dropped` and `left` only the first is, and
// each later one is at once destroyed, or left.
constexpr std::array kNames = {"kept", "dropped", "also", "left"};

class Splitter {
 public:
  void run() {
    reopen_all();
    for (std::array<int, 1> stop{}; stop[0] < world_.size();) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      if (world_.successes() % 2 == 0) {
        split(static_cast<int>(world_.successes() / 2));
        continue;
      }
      const std::array<int, 1> mine{std::filesystem::exists("stop") ? 1 : 0};
      if (world_.allreduce(mine, stop, gridcast::Op::sum)) reopen_all();
    }
  }

 private:
  void split(int turn) {
    const std::string name = kNames[turn % kNames.size()];
    const int rank = world_.rank();
    auto [outcome, part] =
        world_.split(name, (turn / 4 + rank * (turn % 7)) % 5 / 2 - (rank + turn) % 11 / 10 * 3,
                     rank * (turn + 1) % 13);
    if (!outcome) return;
    std::cout << "split " << turn << ' ' << name << ':';
    for (const int member : outcome.members()) std::cout << ' ' << member;
    std::cout << std::endl;
    if (!part) return;
    if (turn % 2 == 0 || turn < 4) {
      held_.insert_or_assign(name + std::to_string(turn % 12), *part);
    } else if (name == "left") {
      part->leave();
      std::cout << "left " << turn << " left:" << std::endl;
    }
  }

  void reopen_all() {
    for (const std::string name : kNames) {
      const std::optional<Communicator> found = world_.reopen(name);
      std::cout << "reopen " << world_.successes() << ' ' << name << ':';
      for (int rank = 0; found && rank < found->size(); ++rank) {
        std::cout << ' ' << found->world_rank(rank);
      }
      std::cout << std::endl;
      if (found && (name == "kept" || name == "also")) held_.insert_or_assign(name, *found);
    }
  }

  Communicator world_ = gridcast::join();
  std::map<std::string, Communicator> held_;
};

}  // namespace

int main() { Splitter().run(); }

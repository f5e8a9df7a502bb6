// A rank for tests, which does as its standard input says and answers each line with one line:
//   sum COUNT | custom COUNT | broadcast BYTES  ->  "right", "wrong", or the outcome's message
//   barrier 0                                   ->  likewise
//   start 0                                     ->  "started", and the rank never looks again
//   fork 0                                      ->  "forked", once a child has returned from main
//   straggle MILLISECONDS                       ->  "straggling"; a thread calls that late in exit
//   round-up 0                                  ->  "right" if the program's rounding is not used
// With a folder as its argument, it joins through an exchange made of files there.
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cfenv>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <numeric>
#include <thread>

#include "gridcast/gridcast.hpp"

namespace {

using gridcast::Communicator;

std::string verdict(const gridcast::Outcome& outcome, bool right) {
  if (!outcome) return outcome.message();
  return right ? "right" : "wrong";
}

std::string sum(Communicator& world, std::size_t count, const gridcast::Reduction& operation) {
  std::vector<std::int64_t> mine(count);
  std::vector<std::int64_t> total(count);
  for (std::size_t at = 0; at < count; ++at) mine[at] = (at + 1) * (world.rank() + 1);
  const auto outcome = world.allreduce(std::span(mine), std::span(total), operation);
  const std::vector<int>& members = outcome.members();
  const std::size_t weight = std::accumulate(members.begin(), members.end(), members.size());
  bool right = true;
  for (std::size_t at = 0; at < count; ++at) right &= std::size_t(total[at]) == (at + 1) * weight;
  return verdict(outcome, right);
}

std::string broadcast(Communicator& world, std::size_t bytes) {
  std::vector<std::uint64_t> data(bytes / sizeof(std::uint64_t));
  if (world.rank() == 0) std::iota(data.begin(), data.end(), 1);
  const auto outcome = world.broadcast(std::span(data), 0);
  bool right = true;
  for (std::size_t at = 0; at < data.size(); ++at) right &= data[at] == at + 1;
  return verdict(outcome, right);
}

// Rounding upward would make the sum greater than 1.
std::string tiny_sum(Communicator& world) {
  std::array value = {world.rank() == 0 ? 1.0 : 1e-30};
  std::fesetround(FE_UPWARD);
  const auto outcome = world.allreduce(std::span(value), std::span(value), gridcast::Op::sum);
  return verdict(outcome, value[0] == 1.0 && std::fegetround() == FE_UPWARD);
}

std::vector<std::string> exchange_files(const std::string& prefix, const std::string& mine) {
  const std::string own = prefix + std::getenv("GRIDCAST_RANK");
  std::ofstream(own + ".draft") << mine;
  std::filesystem::rename(own + ".draft", own);
  std::vector<std::string> all(std::stoi(std::getenv("EXCHANGE_RANKS")));
  for (std::size_t rank = 0; rank < all.size(); ++rank) {
    while (!std::getline(std::ifstream(prefix + std::to_string(rank)), all[rank])) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }
  return all;
}

void straggle(Communicator world, std::chrono::milliseconds delay) {
  static std::atomic<bool> exiting = false;
  std::atexit([] { exiting = true; });
  std::thread([world = std::move(world), delay]() mutable {
    while (!exiting) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    std::this_thread::sleep_for(delay);
    std::ignore = world.barrier();
  }).detach();
}

}  // namespace

int main(int argc, char** argv) try {
  gridcast::JoinOptions options;
  if (argc > 1) {
    options.exchange = [prefix = std::string(argv[1]) + "/"](const std::string& mine) mutable {
      return exchange_files(prefix += "round-", mine);
    };
  }
  Communicator world = gridcast::join(options);
  std::cout << (world.rejoined() ? "rejoined" : "joined") << std::endl;
  std::optional<gridcast::Request> neglected;
  std::string verb;
  for (std::size_t size = 0; std::cin >> verb >> size; std::cout << std::endl) {
    if (verb == "sum") std::cout << sum(world, size, gridcast::Op::sum);
    if (verb == "custom") std::cout << sum(world, size, gridcast::custom<long>(std::plus()));
    if (verb == "broadcast") std::cout << broadcast(world, size);
    if (verb == "barrier") std::cout << verdict(world.barrier(), true);
    if (verb == "round-up") std::cout << tiny_sum(world);
    if (verb == "start") {
      neglected = world.start({});
      std::cout << "started";
    }
    if (verb == "straggle") {
      straggle(world, std::chrono::milliseconds(size));
      std::cout << "straggling";
    }
    if (verb == "fork") {
      if (fork() == 0) return 0;
      wait(nullptr);
      std::cout << "forked";
    }
  }
  return 0;
} catch (const gridcast::JoinError& error) {
  std::cout << "refused: " << error.what() << std::endl;
  return 2;
}

// A rank for tests, which does as its standard input says and answers each line with one line:
//   sum COUNT | custom COUNT | broadcast BYTES  ->  "right", "wrong", or the outcome's message
// With a folder as its argument, it joins through an exchange made of files there.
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
  std::string verb;
  for (std::size_t size = 0; std::cin >> verb >> size;) {
    const auto add = gridcast::custom<std::int64_t>(std::plus());
    std::cout << (verb == "broadcast" ? broadcast(world, size)
                                      : sum(world, size, verb == "sum" ? gridcast::Op::sum : add))
              << std::endl;
  }
  return 0;
} catch (const gridcast::JoinError& error) {
  std::cout << "refused: " << error.what() << std::endl;
  return 2;
}

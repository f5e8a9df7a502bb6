// What no sum among a node's ranks can beat on this machine, as JSON lines. Each rank is a thread
// on a core of its own.
//
// usage: node-roofline RANKS BYTES...
//
// A long sum must read each rank's input and write each rank's output, so its bound is the time of
// all ranks' copying the one to the other at once. In a sum of up to 64 bytes, every rank must hear
// from every other: its bound is one cache line from each.
#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <string>
#include <thread>
#include <vector>

#include "base/streaming_copy.hpp"

namespace {

using Clock = std::chrono::steady_clock;

struct alignas(128) Flag {
  std::atomic<long> round = 0;
};

void meet(std::vector<Flag>& flags, std::size_t rank) {
  const long round = flags[rank].round.load(std::memory_order_relaxed) + 1;
  flags[rank].round.store(round, std::memory_order_release);
  while (std::ranges::count_if(flags, [&](const Flag& flag) { return flag.round < round; }) > 0) {
  }
}

// The median, with whichever kind of store is faster.
double seconds_for(std::vector<Flag>& flags, std::size_t rank, std::size_t bytes) {
  cpu_set_t core{};
  CPU_SET(rank % std::thread::hardware_concurrency(), &core);
  ::pthread_setaffinity_np(::pthread_self(), sizeof core, &core);
  const int calls = bytes <= 64 ? 1000 : 1;
  std::vector<std::byte> input(bytes);
  std::vector<std::byte> output(bytes);
  double best = 1e9;
  for (const bool streams : {false, true}) {
    std::vector<double> times;
    for (int round = 0; round < 15; ++round) {
      std::ranges::fill(input, static_cast<std::byte>(round));
      meet(flags, rank);
      const Clock::time_point began = Clock::now();
      for (int call = 0; call < calls; ++call) {
        streams ? gridcast::base::streaming_copy(input, output.data())
                : void(std::memcpy(output.data(), input.data(), bytes));
        meet(flags, rank);
      }
      times.push_back(std::chrono::duration<double>(Clock::now() - began).count() / calls);
    }
    std::ranges::sort(times);
    best = std::min(best, times[times.size() / 2]);
  }
  return best;
}

}  // namespace

int main(int count, char** arguments) try {
  const std::size_t ranks = count > 2 ? std::stoul(arguments[1]) : 0;
  if (ranks == 0 || ranks > std::thread::hardware_concurrency())
    throw std::invalid_argument("ranks");
  for (int word = 2; word < count; ++word) {
    const auto bytes = static_cast<std::size_t>(std::max(std::stod(arguments[word]), 1.0));
    std::vector<Flag> flags(ranks);
    std::vector<std::jthread> others;
    for (std::size_t rank = 1; rank < ranks; ++rank)
      others.emplace_back([&, rank] { seconds_for(flags, rank, bytes); });
    std::printf("{\"ranks\": %zu, \"bytes\": %zu, \"seconds\": %.4g}\n", ranks, bytes,
                seconds_for(flags, 0, bytes));
  }
} catch (const std::exception&) {
  std::fputs("usage: node-roofline RANKS BYTES..., with a core for each rank\n", stderr);
  return 2;
}

// Every collective from C++. benchmarks/from-each-language says what these programs print.
#include <cstdio>
#include <functional>

#include "gridcast/gridcast.hpp"

int main(int /*argc*/, char** argv) try {
  using gridcast::Op;
  using Clock = std::chrono::steady_clock;
  gridcast::Communicator world = gridcast::join();
  const std::size_t block = std::stoul(argv[1]);
  const int calls = std::stoi(argv[2]);
  const int rounds = std::stoi(argv[3]);
  const std::size_t whole = block * world.size();
  std::vector<double> input(std::max(whole, 4 * block));
  std::vector<double> output(input.size());
  for (std::size_t i = 0; i < input.size(); ++i)
    input[i] = (world.rank() + 1) * static_cast<double>(1 + i % 5);
  const auto in = [&](std::size_t count) { return std::span(input).first(count); };
  const auto out = [&](std::size_t count) { return std::span(output).first(count); };
  const int last = world.size() - 1;
  const std::vector<std::pair<const char*, std::function<gridcast::Outcome()>>> collectives = {
      {"barrier", [&] { return world.barrier(); }},
      {"broadcast",
       [&] { return world.broadcast(world.rank() == last ? in(whole) : out(whole), last); }},
      {"scatter", [&] { return world.scatter(in(whole), out(block), last); }},
      {"gather", [&] { return world.gather(in(block), out(whole), 0); }},
      {"allgather", [&] { return world.allgather(in(block), out(whole)); }},
      {"reduce", [&] { return world.reduce(in(whole), out(whole), Op::sum, 0); }},
      {"allreduce", [&] { return world.allreduce(in(whole), out(whole), Op::sum); }},
      {"reduce_scatter", [&] { return world.reduce_scatter(in(whole), out(block), Op::sum); }},
      {"alltoall", [&] { return world.alltoall(in(whole), out(whole)); }},
      {"halo", [&] { return world.halo(in(4 * block), out(4 * block)); }}};
  for (const auto& [name, call] : collectives) {
    std::ranges::fill(output, 0);
    for (int round = 0; round < rounds; ++round) {
      if (!world.barrier()) return 1;
      const Clock::time_point start = Clock::now();
      for (int i = 0; i < calls; ++i) {
        if (!call()) return 1;
      }
      const std::chrono::duration<double> took = Clock::now() - start;
      double checksum = 0;
      for (std::size_t i = 0; i < output.size(); ++i)
        checksum += output[i] * static_cast<double>(1 + i % 7);
      std::printf("%s %d %d %g %.0f\n", name, round, world.rank(), took.count(), checksum);
      std::fflush(stdout);
    }
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}

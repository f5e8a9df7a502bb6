// A simulated job of long sums, for stories about what a fault costs: maps, reruns and bytes sent
// again. Its floats have bits that depend on the order of combining.
#pragma once

#include <numeric>

#include "scenario.hpp"

namespace gridcast::faults {

struct SumJob {
  Shape shape{4, 4};
  LinkSpeed speed{.bytes_per_second = 12.5e6};
  std::optional<LinkSpeed> real_speed;
  bool emulated = true;
  Forwarding forwarding = default_forwarding(emulated);
  std::size_t elements = 1 << 19;  // A third of a second, at that speed.
  std::uint64_t sums = 1;
  bool in_place = false;
  std::uint64_t seed = 0;
  Timeouts timeouts;
  Placement placement;
};

class LongSums {
 public:
  struct Sum {
    Duration ended{};
    Error error = Error::none;
    std::size_t members = 0;
    std::size_t digest = 0;
  };
  using Program = std::function<void(Communicator&, sim::Process&)>;

  explicit LongSums(const SumJob& job)
      : simulation({.first_map = Map(job.shape),
                    .emulated = job.emulated,
                    .forwarding = job.forwarding,
                    .speed = job.speed,
                    .real_speed = job.real_speed,
                    .timeouts = job.timeouts,
                    .placement = job.placement,
                    .seed = job.seed,
                    .delay = job.seed == 0 ? 0us : 50us},
                   [this](sim::Process& process) {
                     Communicator world = process.join();
                     program_(world, process);
                     statistics[world.rank()] = world.statistics();
                   }),
        job_(job) {
    simulation.observe([this](NodeId node, const Event& event) {
      if (event.kind == EventKind::installed && !maps.contains(event.epoch)) {
        rates.push_back(status(static_cast<int>(node)).rates.describe());
      }
      if (event.kind == EventKind::installed) maps.emplace(event.epoch, now());
      if (event.kind == EventKind::link_distrusted) ++convictions;
    });
  }

  Duration now() const { return simulation.now() - sim::kStart; }
  void at(Duration time, std::function<void()> action) {
    simulation.after(time, std::move(action));
  }
  engine::Status status(int node) const {
    return simulation.status(node_id(node)).value_or(engine::Status());
  }

  void sum(Communicator& over) {
    const Rank rank = over.world_rank(over.rank());
    std::vector<float> mine(job_.elements);
    for (std::size_t at = 0; at < mine.size(); ++at) {
      mine[at] = 1.0F / static_cast<float>(1 + (at + rank * 37UL) % 1009);
    }
    std::vector<float> separate(job_.in_place ? 0 : mine.size());
    const std::span total(job_.in_place ? mine : separate);
    const Outcome outcome = over.allreduce(std::span(mine), total, Op::sum);
    const std::string_view bits(reinterpret_cast<const char*>(total.data()), total.size_bytes());
    sums[rank].push_back(
        {now(), outcome.error(), outcome.members().size(), std::hash<std::string_view>()(bits)});
  }

  void run(Program program) {
    program_ = std::move(program);
    EXPECT_EQ(simulation.run(), std::nullopt);
    for (const auto& [rank, counted] : statistics) {
      for (const Statistics::Link& link : counted.links) EXPECT_EQ(link.conflicts, 0U);
    }
  }
  void run() {
    run([this](Communicator& world, sim::Process& /*process*/) {
      while (world.successes() < job_.sums) sum(world);
    });
  }

  // Every sum succeeded with the same bits, which it gives, and none began twice.
  std::size_t expect_only_delays() const {
    const std::size_t digest = sums.begin()->second.front().digest;
    for (const auto& [rank, all] : sums) {
      for (const Sum& sum : all) {
        EXPECT_EQ(sum.error, Error::none) << "on rank " << rank;
        EXPECT_EQ(sum.digest, digest) << "on rank " << rank;
      }
      EXPECT_EQ(statistics.at(rank).reruns, 0U) << "on rank " << rank;
    }
    return digest;
  }
  Duration end() const { return sums.begin()->second.back().ended; }
  std::uint64_t resent_bytes() const {
    std::uint64_t bytes = 0;
    for (const auto& [rank, counted] : statistics) bytes += counted.resent_bytes;
    return bytes;
  }

  std::map<Rank, std::vector<Sum>> sums;
  std::map<Rank, Statistics> statistics;  // As each rank ended.
  std::map<Epoch, Duration> maps;         // When each was first installed.
  std::vector<std::string> rates;         // Of each, in words.
  int convictions = 0;                    // Of a link as slow or lossy, by either end.
  sim::Simulation simulation;

 private:
  SumJob job_;
  Program program_;
};

// What the job gives and takes without a fault.
struct Calm {
  explicit Calm(const SumJob& job) {
    LongSums calm(job);
    calm.run();
    digest = calm.expect_only_delays();
    time = calm.end();
    statistics = calm.statistics;
  }

  std::size_t digest = 0;
  Duration time{};
  std::map<Rank, Statistics> statistics;
};

}  // namespace gridcast::faults

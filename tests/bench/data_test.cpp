// Workloads with a user's own fields, and what compression makes of them.
#include <unistd.h>

#include <cmath>
#include <fstream>

#include "bench/rank/inputs.hpp"
#include "rehearsal.hpp"

namespace gridcast::bench {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr const char* kGrid = "shape = '3x3', bandwidth = '100Mbit/s'";

// It has a sea in doubles and one in floats, half of which is land.
class Data : public testing::Test {
 protected:
  void SetUp() override {
    fs::create_directories(folder_);
    write<double>("sea.f64", NAN);
    write<float>("sea.f32", 1e20F);
  }
  void TearDown() override { fs::remove_all(folder_); }

  template <class T>
  void write(const char* name, T land) const {
    std::ofstream file(folder_ / name, std::ios::binary);
    for (int i = 0; i < 50'000; ++i) {
      const T value = i / 200 % 2 == 0 ? land : static_cast<T>(std::sin(i / 900.0));
      file.write(reinterpret_cast<const char*>(&value), sizeof value);
    }
  }

  BenchConfig job(std::string_view steps, const std::string& more = "") const {
    BenchConfig config{.workload = workload::parse_workload(workload_text(kGrid, steps) + more,
                                                            folder_ / "test.toml")};
    config.script = workload::write_script(config.workload);
    return config;
  }

  static double share_sent(const Result& result) {
    return static_cast<double>(result.counters.sent_bytes) /
           static_cast<double>(result.counters.plain_bytes);
  }

  fs::path folder_ = fs::temp_directory_path() / fmt::format("gridcast-data-{}", ::getpid());
};

TEST_F(Data, ShrinksInEveryCollectiveAndChangesNoDigest) {
  for (const char* step :
       {"op = 'broadcast'", "op = 'scatter', type = 'f32'", "op = 'gather', skew = 1.0",
        "op = 'allgather'", "op = 'reduce', type = 'f32'", "op = 'allreduce', in_place = true",
        "op = 'reduce_scatter', own_part = true", "op = 'halo'", "op = 'exchange'"}) {
    BenchConfig config = job(fmt::format("{{{}, bytes = '400kB', data = 'sea.f64'}}", step));
    const Result coded = run_simulated(config, {});
    config.workload.compresses = false;
    const Result raw = run_simulated(config, {});
    EXPECT_TRUE(coded.promises_held() && raw.promises_held()) << step;
    EXPECT_EQ(digests(coded.timesteps.at(1)), digests(raw.timesteps.at(1))) << step;
    EXPECT_NE(digests(coded.timesteps[0]), digests(coded.timesteps[1])) << step;
    EXPECT_LT(share_sent(coded), 0.55) << step;
    EXPECT_EQ(share_sent(raw), 1) << step;
    EXPECT_LT(coded.timesteps[1].seconds, 0.75 * raw.timesteps[1].seconds) << step;
  }
}

TEST_F(Data, GivesPayloadsThatAreTooLargeToHoldTheShareOfRealOnes) {
  for (const char* step : {"'broadcast'", "'allreduce'", "'allreduce', own_part = true"}) {
    const BenchConfig config =
        job(fmt::format("{{op = {}, bytes = '2MB', data = 'sea.f32'}}", step));
    const Result told = run_simulated(config, {.memory = 0});
    EXPECT_TRUE(told.promises_held()) << step;
    EXPECT_NEAR(share_sent(told), share_sent(run_simulated(config, {})), 0.02) << step;
  }
}

TEST_F(Data, ShortensSavesAndComesBackInARestore) {
  BenchConfig config =
      job("{op = 'barrier'}", "checkpoint = {bytes = '1MB', every = 1, data = 'sea.f64'}\n");
  const Result coded = run_simulated(config, {});
  config.workload.faults.push_back({1,
                                    std::chrono::milliseconds(10),
                                    {.kind = launch::FaultKind::restart, .nodes = {node_id(4)}}});
  config.script = workload::write_script(config.workload);
  const Result struck = run_simulated(config, {});
  config.workload.compresses = false;
  const Result raw = run_simulated(config, {});
  EXPECT_TRUE(coded.promises_held() && struck.promises_held());
  EXPECT_GT(struck.timesteps.at(1).lost_seconds, 0);
  EXPECT_LT(coded.timesteps.at(0).save_seconds, 0.6 * raw.timesteps.at(0).save_seconds);
}

TEST_F(Data, IsNeededForAWorkloadToBeCompressed) {
  EXPECT_EQ(share_sent(run_simulated(job("{op = 'allreduce', bytes = '400kB'}"), {})), 1);
}

TEST_F(Data, HoldsACompressedTimestepToTheBoundOfTheBytesThatWereSent) {
  Result result = run_simulated(job("{op = 'broadcast', bytes = '4MB', data = 'sea.f64'}"), {});
  TimestepResult& timestep = result.timesteps.at(0);
  EXPECT_LT(timestep.seconds, 0.6 * timestep.bound_seconds());
  EXPECT_LT(timestep.seconds, 1.2 * timestep.sent_bound_seconds);
  EXPECT_EQ(result.steps_under_their_bound(), 0);
  timestep.seconds = 0.99 * timestep.sent_bound_seconds;
  EXPECT_EQ(result.steps_under_their_bound(), 1);
}

TEST_F(Data, ShowsALostOrDoubledTermOfASum) {
  for (const std::size_t own_part_of : {0, 4000}) {
    const Inputs inputs{.type = Type::f64,
                        .size = 3,
                        .field = &workload::Field::of(folder_ / "sea.f64"),
                        .is_summed = true,
                        .own_part_of = own_part_of};
    const auto is_taken = [&](std::initializer_list<Rank> terms) {
      std::vector<double> sum(4000);
      std::vector<double> term(sum.size());
      for (const Rank rank : terms) {
        inputs.fill(std::as_writable_bytes(std::span(term)), rank);
        std::ranges::transform(sum, term, sum.begin(), std::plus());
      }
      return inputs.held_by(std::as_bytes(std::span(sum)), std::array<Rank, 3>{0, 1, 2});
    };
    EXPECT_TRUE(is_taken({2, 0, 1}));
    EXPECT_FALSE(is_taken({0, 1}));
    EXPECT_FALSE(is_taken({0, 1, 1}));
    EXPECT_FALSE(is_taken({0, 1, 2, 2}));
  }
}

TEST_F(Data, IsRefusedWithTheReasonIfItCannotServe) {
  std::ofstream(folder_ / "short.f64") << "abc";
  const std::pair<const char*, const char*> cases[] = {
      {"op = 'broadcast', data = 'absent.f64'", "cannot be read"},
      {"op = 'broadcast', data = 'sea.nc'", "must end in .f64 or .f32"},
      {"op = 'broadcast', data = 'short.f64'", "has 3 bytes"},
      {"op = 'broadcast', data = 'sea.f64', type = 'i64'", "f64 or f32"},
      {"op = 'allreduce', data = 'sea.f64', reduce = 'max'", "moves or sums"},
      {"op = 'gather', data = 'sea.f64', own_part = true", "a sum with `data`"}};
  for (const auto& [step, reason] : cases) {
    const std::string text = fmt::format("{{{}, bytes = '1kB'}}", step);
    EXPECT_THAT([&] { job(text); },
                testing::ThrowsMessage<std::invalid_argument>(HasSubstr(reason)));
  }
}

}  // namespace
}  // namespace gridcast::bench

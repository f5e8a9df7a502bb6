// replay-client SEED TIMESTEPS [mortal]: a rank of a ReplayScript, which prints its history and its
// result. Its pauses are a tenth of the script's, and a second at most. A mortal one may choose a
// named point at which its node is to die.
#include <fmt/format.h>

#include <cstdio>
#include <random>
#include <thread>

#include "replay_program.hpp"
#include "sim/random.hpp"

namespace {

using namespace gridcast;

class RealStage final : public faults::ReplayProgram::Stage {
 public:
  void write(const std::string& line) override {
    std::puts(line.c_str());
    std::fflush(stdout);
  }
  void sleep(Duration duration) override {
    std::this_thread::sleep_for(std::min<Duration>(duration / 10, std::chrono::seconds(1)));
  }
  void complain(const std::string& complaint) override { write("complaint: " + complaint); }
  void on_result(Rank rank, std::uint64_t digest, std::uint64_t restores) override {
    write(fmt::format("result rank={} digest={} restores={}", rank, digest, restores));
  }
};

JoinOptions with_a_death(std::uint64_t seed) {
  sim::Random random(seed);
  if (random.percent(60)) return {};
  const std::string point =
      random.percent(15)
          ? fmt::format("{}:{}", random.pick(std::array{"held", "freed", "took_ranks", "accepted"}),
                        random.between(1, 3))
          : fmt::format("{}:{}",
                        random.pick(std::array{"started", "delivered", "prepared", "committed"}),
                        random.between(1, random.percent(15) ? 8 : 600));
  return {.settings = {{"strike", "kill:" + point}}};
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 3 && count != 4) {
    std::fputs("usage: replay-client SEED TIMESTEPS [mortal]\n", stderr);
    return 2;
  }
  const long life = std::random_device()();
  Communicator world = join(count == 4 ? with_a_death(life) : JoinOptions());
  const faults::ReplayScript script(std::stoull(arguments[1]), world.size(),
                                    std::stoi(arguments[2]));
  RealStage stage;
  const Outcome outcome = faults::ReplayProgram(script, world, stage, life).run();
  if (!outcome && !needs_rejoin(outcome.error())) stage.complain(outcome.message());
  return outcome ? 0 : 1;
}

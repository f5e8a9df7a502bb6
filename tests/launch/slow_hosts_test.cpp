// A user's program on machines that are network namespaces, one of which the kernel slows down.
#include "shell.hpp"

namespace gridcast::launch {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class SlowHost : public Shell {
 protected:
  void SetUp() override {
    if (run("unshare -rnmpf --mount-proc sh -c 'ip link add name hub type bridge && "
            "tc qdisc add dev hub root tbf rate 1mbit burst 32k limit 1m'")
            .code != 0) {
      GTEST_SKIP() << "this needs network namespaces";
    }
  }

  // `arguments` are those of tools/slow-host. The finding must be the only warning of the first two
  // slow timesteps, and then the only weak spot in `status`.
  void expect_named(const std::string& way, const std::string& arguments,
                    const std::string& finding) const {
    const std::string output =
        run(fmt::format("WAY={} GRIDCAST=gridcast {}/tools/slow-host {} --bandwidth 40Mbit/s -- "
                        "{}/tests/steady_model 300000 | tee all",
                        way, GRIDCAST_SOURCE, arguments, GRIDCAST_BUILD))
            .output;
    SCOPED_TRACE(output);
    const std::string with_cost = finding + "; that costs [1-9][0-9]{2}%: [^\n]*\n";
    EXPECT_THAT(run("sed '/timestep 2 /q' all | grep warning").output,
                testing::MatchesRegex("[^\n]*: " + with_cost));
    EXPECT_THAT(output, ContainsRegex("\nWeak spots  " + with_cost + "To blame"));
    EXPECT_THAT(output, testing::Not(HasSubstr("with link")));
  }
};

TEST_F(SlowHost, WithOneNodeIsNamedForItsPortAndNotForFourLinks) {
  expect_named(
      "both", "9 3x3 40mbit 12mbit --emulate off",
      R"(the port of node 2 at \(0,2\) of host2 carries [123][05]% of its rate \([0-9.]+ MB/s\))");
}

// Its neighbours have a backlog too, and must not name themselves.
constexpr auto kMachine =
    R"(the network of the machine that runs node 8 at \(2,0\) of host2 is full at 1\.?[0-9]* MB/s)";

TEST_F(SlowHost, WithARowThatTakesInLittleIsNamedForItsNetwork) {
  expect_named("in", "4 4x4 80mbit 12mbit --emulate off", kMachine);
}

TEST_F(SlowHost, WithAnEmulatedRowThatSendsLittleIsNamedForItsNetwork) {
  expect_named("out", "4 4x4 80mbit 12mbit", kMachine);
}

}  // namespace
}  // namespace gridcast::launch

#include "launch/host/gossip_log.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <asio/post.hpp>
#include <random>

#include "launch/cluster/switchboard.hpp"

namespace gridcast::launch {
namespace {

// Launchers in one process, whose ticks are the test's own.
class Bulletins : public testing::Test {
 protected:
  static constexpr std::size_t kMachines = 13;

  struct Launcher {
    JobLayout layout;
    asio::io_context io;
    std::vector<std::string> lines;
    std::optional<Switchboard> network;
    std::optional<GossipLog> gossip_log;
    bool frozen = false;
  };

  Bulletins() {
    const unsigned draw = std::random_device()();
    JobSpec job{.map = Map({kMachines, 1}),
                .cluster = {.hosts = fmt::format("127.254.{}.[1-{}]", 1 + draw % 254, kMachines),
                            .first_port = static_cast<int>(10000 + draw / 254 % 9000)}};
    for (std::size_t machine = 0; machine < kMachines; ++machine) {
      job.cluster.machine = std::to_string(machine);
      Launcher& launcher = *launchers_.emplace_back(new Launcher{JobLayout(job)});
      const auto address_of = [&launcher](auto at) { return launcher.layout.machines[at].address; };
      const auto deliver = [&launcher] {
        launcher.gossip_log->deliver([&](auto, auto line) { launcher.lines.emplace_back(line); });
      };
      launcher.network.emplace(launcher.io, key_, address_of, false);
      launcher.gossip_log.emplace(*launcher.network, launcher.layout, machine + 1, "",
                                  [&launcher, deliver] { asio::post(launcher.io, deliver); });
      launcher.network->listen(launcher.layout.listening_address(),
                               std::bind_front(&GossipLog::answer, &*launcher.gossip_log));
      launcher.gossip_log->stand({.identity = {.job = 1}});
    }
    tick(8);
  }

  // Until a few rounds have passed with nothing to do.
  void settle() {
    for (int quiet = 0; quiet < 5;) {
      std::size_t work = 0;
      for (const auto& launcher : launchers_) {
        launcher->io.restart();
        if (!launcher->frozen) work += launcher->io.poll();
      }
      quiet = work == 0 ? quiet + 1 : 0;
      if (work == 0) ::usleep(200);
    }
  }

  void tick(int times) {
    for (; times > 0; --times) {
      for (const auto& launcher : launchers_) {
        if (!launcher->frozen) launcher->gossip_log->tick(Time::clock::now());
      }
      settle();
    }
  }

  std::size_t holders(std::size_t lines) const {
    return std::ranges::count_if(launchers_, [=](auto& it) { return it->lines.size() == lines; });
  }

  GossipLog& gossip_log(std::size_t machine) { return *launchers_[machine]->gossip_log; }

  config::Key key_{std::as_bytes(std::span("a key for the bulletins' tests"))};
  std::vector<std::unique_ptr<Launcher>> launchers_;
};

TEST_F(Bulletins, SendALineToEachLauncherOnce) {
  for (std::size_t machine = 0; machine < kMachines; ++machine) gossip_log(machine).publish("line");
  while (holders(kMachines) < kMachines) settle();
  tick(30);
  for (std::size_t machine = 0; machine < kMachines; ++machine) {
    EXPECT_EQ(gossip_log(machine).repeats(), 0) << machine;
  }
}

TEST_F(Bulletins, BringALineToThoseBelowAFrozenLauncherEvenIfItsPublisherIsLost) {
  launchers_[1]->frozen = true;
  gossip_log(0).publish("line");
  settle();
  launchers_[0]->frozen = true;
  ASSERT_LT(holders(1), kMachines - 1);
  tick(90);
  EXPECT_EQ(holders(1), kMachines - 1);
}

TEST_F(Bulletins, ShowNoStandingBeforeTheLinesThatCameFirst) {
  launchers_[1]->frozen = true;
  gossip_log(0).publish("line");
  gossip_log(0).stand({.identity = {.job = 1}, .idle = true});
  for (int ticks = 0; ticks < 20; ++ticks) {
    tick(1);
    for (const auto& launcher : launchers_) {
      EXPECT_TRUE(!launcher->gossip_log->statuses()[0].idle || launcher->lines.size() == 1);
    }
  }
  EXPECT_TRUE(gossip_log(3).statuses()[0].idle);
}

}  // namespace
}  // namespace gridcast::launch

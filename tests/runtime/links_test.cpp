#include "runtime/links.hpp"

#include <gmock/gmock.h>

#include "hand_started_job.hpp"
#include "runtime/inlet.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;

// Links need these, and nothing here makes them speak.
struct Bystanders final : engine::Host, Switchboard::Listener {
  void transmit(Direction /*to*/, fabric::Packet /*packet*/, Time /*needed_by*/) override {}
  void observe(const membership::Event& /*event*/) override {}
  void notify(engine::Slot /*slot*/, engine::Notice /*notice*/) override {}
  engine::Memory& memory() override { return bytes; }
  void line_opened(Direction /*side*/, LineNumber /*number*/, Line /*line*/) override {}
  void neighbour_gone(Direction /*side*/) override {}
  void line_trouble(Direction /*side*/, std::string /*why*/, bool /*hopeless*/) override {}
  void rank_attached(engine::Slot /*slot*/, pid_t /*process*/, Descriptor /*socket*/) override {}
  void rank_refused(std::string /*why*/) override {}
  void out_of_descriptors() override {}
  AdminReply serve(const AdminRequest& /*request*/) override { return {}; }

  engine::LocalMemory bytes;
};

TEST(Links, HeartbeatsToAStoppedNeighbourDoNotPileUp) {
  Job job = Job::from_files(read_settings({}));
  Bystanders bystanders;
  Poller poller;
  Switchboard switchboard(job, poller, bystanders);
  engine::Node node({.first_map = Map({1, 2})}, bystanders, clock_now());
  Links links(job.settings, poller, switchboard);
  std::array<int, 2> ends{};
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  const Descriptor far_end(ends[1]);
  Line line{
      .socket = Descriptor(ends[0]), .own = InletFiles::make(), .neighbours = InletFiles::make()};
  InletReader neighbour(line.neighbours);
  links.open(node, Direction::east, LineNumber::none, std::move(line));

  const auto wake_neighbour = [&] {
    std::vector<fabric::Packet> packets;
    for (std::size_t before = SIZE_MAX; std::exchange(before, packets.size()) != packets.size();) {
      links.settle(kNever);
      EXPECT_TRUE(neighbour.read(packets));
    }
    return packets;
  };
  constexpr int kBeatsInADay = 24h / 200ms;
  for (int beat = 0; beat < kBeatsInADay; ++beat) links.send(Direction::east, {}, Time());
  links.send(Direction::east, {.kind = fabric::Kind::agreement}, Time());
  const std::vector<fabric::Packet> held = wake_neighbour();
  EXPECT_LT(held.size(), 10'000U);
  EXPECT_EQ(held.back().kind, fabric::Kind::agreement);
  links.send(Direction::east, {}, Time());
  EXPECT_THAT(wake_neighbour(), testing::SizeIs(1));
}

TEST(Links, OneThatResetsEvery20MsDoesNotStopAJobOn8x8) {
  HandStartedJob job("8x8", {{"latency", "1ms"}});
  job.start_the_rest();
  job.ask(27, Impairment{.link = {node_id(27), node_id(28)}, .flap = 20ms});
  for (int sum = 0; sum < 20; ++sum) EXPECT_THAT(job.all_do("sum 1000"), testing::Each("right"));
  EXPECT_THAT(job.ask(0).status.value_or(engine::Status()).cuts,
              testing::Contains(Link(node_id(27), node_id(28))));
}

}  // namespace
}  // namespace gridcast::runtime

#include "runtime/links.hpp"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>

#include "hand_started_job.hpp"
#include "transport/link_threads.hpp"
#include "transport/shm_ring.hpp"

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;

// Links need these, and nothing here makes them speak.
struct Bystanders final : engine::Host, bootstrap::Connector::Listener {
  void transmit(Direction /*to*/, fabric::Packet /*packet*/, Time /*needed_by*/) override {}
  void observe(const Event& /*event*/) override {}
  void notify(engine::Slot /*slot*/, engine::Notice /*notice*/) override {}
  engine::Memory& memory() override { return bytes; }
  void warn(std::string_view /*text*/) override {}
  void plan_aside(std::function<void()> /*work*/, std::function<void()> /*hand_over*/) override {}
  void line_opened(Direction /*side*/, bootstrap::ConnectionId /*number*/,
                   transport::PeerSocket /*line*/) override {}
  void stream_opened(Direction /*side*/, bootstrap::ConnectionId /*beside*/,
                     transport::AnySideStream /*stream*/) override {}
  void neighbour_gone(Direction /*side*/) override {}
  void neighbour_said_farewell(Direction, const fabric::Label&) override {}
  void neighbour_refuses(Direction /*side*/, std::string /*why*/) override {}
  void neighbour_reachable(Direction /*side*/) override {}
  void line_trouble(Direction /*side*/, std::string /*why*/, bool /*hopeless*/) override {}
  void rank_attached(engine::Slot /*slot*/, pid_t /*process*/, os::Descriptor /*socket*/) override {
  }
  void stray_call(std::string /*why*/) override {}
  void was_replaced(Epoch /*by*/) override {}
  void rank_refused(std::string /*why*/) override {}
  void out_of_descriptors() override {}
  bootstrap::AdminReply serve(const bootstrap::AdminRequest& /*request*/) override { return {}; }

  engine::LocalMemory bytes;
};

struct StoppedNeighbour {
  StoppedNeighbour() {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
    far_end = os::Descriptor(ends[1]);
    transport::PeerSocket line{.socket = os::Descriptor(ends[0]),
                               .own = transport::ShmRingFiles::make(),
                               .neighbours = transport::ShmRingFiles::make()};
    reader.emplace(line.neighbours);
    links.open(node, Direction::east, bootstrap::ConnectionId::none, std::move(line));
  }

  void send(const fabric::Packet& packet) { links.send(Direction::east, packet, Time()); }
  std::vector<fabric::Packet> wake() {
    std::vector<fabric::Packet> packets;
    for (std::size_t before = SIZE_MAX; std::exchange(before, packets.size()) != packets.size();) {
      links.settle(kNever);
      EXPECT_TRUE(reader->read(packets));
    }
    return packets;
  }

  bootstrap::JobConfig job = bootstrap::JobConfig::from_files(config::read_settings({}));
  Bystanders bystanders;
  os::Poller poller;
  transport::LinkThreads threads{poller};
  bootstrap::Connector connector{job, poller, threads, bystanders};
  engine::Node node{{.first_map = Map({1, 2})}, bystanders, os::clock_now()};
  Links links{job.settings, poller, connector};
  os::Descriptor far_end;
  std::optional<transport::ShmRingReader> reader;
};

TEST(Links, HeartbeatsToAStoppedNeighbourDoNotPileUp) {
  StoppedNeighbour neighbour;
  constexpr int kBeatsInADay = 24h / 200ms;
  for (int beat = 0; beat < kBeatsInADay; ++beat) neighbour.send({});
  neighbour.send({.kind = fabric::Kind::agreement});
  const std::vector<fabric::Packet> held = neighbour.wake();
  EXPECT_LT(held.size(), 10'000U);
  EXPECT_EQ(held.back().kind, fabric::Kind::agreement);
  neighbour.send({});
  EXPECT_THAT(neighbour.wake(), testing::SizeIs(1));
}

TEST(Links, KeepThePingBehindAPortsPadding) {
  StoppedNeighbour neighbour;
  const fabric::Packet padding{.kind = fabric::Kind::padding};
  constexpr std::size_t kInARound = 8192;
  for (std::size_t sent = 0; sent < kInARound; ++sent) neighbour.send(padding);
  neighbour.send({.kind = fabric::Kind::probe});
  const std::vector<fabric::Packet> held = neighbour.wake();
  EXPECT_EQ(held.size(), kInARound + 1);
  EXPECT_EQ(held.back().kind, fabric::Kind::probe);

  for (int sent = 0; sent < 100'000; ++sent) neighbour.send(padding);
  EXPECT_LT(neighbour.wake().size(), 25'000U);
}

// Of all the process's threads so far.
Duration wait_for_a_core(const StartedRank& process) {
  Duration sum{};
  for (const auto& thread :
       std::filesystem::directory_iterator("/proc/" + std::to_string(process.pid()) + "/task")) {
    Duration::rep running = 0;
    Duration::rep waiting = 0;
    std::ifstream(thread.path() / "schedstat") >> running >> waiting;
    sum += Duration(waiting);
  }
  return sum;
}

TEST(Links, OneThatResetsEvery20MsDoesNotStopAJobOn8x8) {
  HandStartedJob job("8x8", {{"latency", "1ms"}});
  job.start_the_rest();
  const auto waits_of_ends = [&] {
    return wait_for_a_core(job.ranks.at(27)) + wait_for_a_core(job.ranks.at(28));
  };
  const Duration before = waits_of_ends();
  job.ask(27, config::Impairment{.link = {node_id(27), node_id(28)}, .flap = 20ms});
  for (int sum = 0; sum < 20; ++sum) EXPECT_THAT(job.all_do("sum 1000"), testing::Each("right"));
  // Starved nodes may get nothing across between two resets, and are then right to cut the link.
  // Not so if they have not even waited for the length of one. Some kernels count no waits.
  const bool may_be_cut = before == Duration() || waits_of_ends() - before > 20ms;
  const engine::Status status = job.ask(0).status.value_or(engine::Status());
  const Link link(node_id(27), node_id(28));
  EXPECT_TRUE(status.rates.of(link) < Share::full ||
              (may_be_cut && std::ranges::count(status.cuts, link) == 1));
}

// Has the kernel drop all that comes to the process's present connections with that address.
// Returns how many there were, or nothing if this process may not borrow another's sockets.
std::optional<int> deafen(const StartedRank& process, const config::HostPort& peer) {
  const os::Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, process.pid(), 0)));
  const auto borrow = [&](int file) {
    return os::Descriptor(static_cast<int>(syscall(SYS_pidfd_getfd, handle.get(), file, 0)));
  };
  if (!borrow(STDIN_FILENO)) return std::nullopt;
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  int connections = 0;
  for (int file = 0; file < 256; ++file) {
    const os::Descriptor socket = borrow(file);
    sockaddr_in far{};
    socklen_t size = sizeof(far);
    getpeername(socket.get(), reinterpret_cast<sockaddr*>(&far), &size);
    if (far.sin_family != AF_INET || far.sin_addr.s_addr != inet_addr(peer.host.c_str())) continue;
    EXPECT_EQ(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);
    ++connections;
  }
  return connections;
}

TEST(Links, AConnectionThatStallsIsReplacedWithNoNewMap) {
  HandStartedJob job("3x3",
                     {{"transport", "tcp"}, {"link-timeout", "1s"}, {"suspicion-timeout", "20s"}});
  job.start_the_rest();
  const std::optional<int> stalled = deafen(job.ranks.at(0), job.addresses[1].main);
  if (!stalled) GTEST_SKIP() << "this process may not borrow its children's sockets";
  ASSERT_EQ(stalled, 1);
  for (int sum = 0; sum < 3; ++sum) EXPECT_THAT(job.all_do("sum 200000"), testing::Each("right"));
  EXPECT_EQ(job.ask(0).status.value_or(engine::Status()).epoch, Epoch{1});
}

}  // namespace
}  // namespace gridcast::runtime

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <random>

#include "bootstrap/job_config.hpp"
#include "hand_started_job.hpp"
#include "plain_sockets.hpp"
#include "relay.hpp"

namespace gridcast::runtime {
namespace {

using testing::Each;
using testing::HasSubstr;

// Passes on what has come, and gives it.
std::string relay(const os::Descriptor& from, const os::Descriptor& to) {
  std::string bytes(4096, '\0');
  bytes.resize(std::max<ssize_t>(0, recv(from.get(), bytes.data(), bytes.size(), MSG_DONTWAIT)));
  say(to, bytes);
  return bytes;
}

// Takes a unix socket's name. Root also listens there, as another user.
os::Descriptor squat(const std::string& name) {
  os::Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path, name.size());
  const socklen_t size = offsetof(sockaddr_un, sun_path) + name.size();
  EXPECT_EQ(bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), size), 0);
  std::jthread([&] {
    constexpr uid_t kNobody = 65534;
    // Unlike seteuid(), the system call changes this thread alone.
    if (geteuid() == 0 && syscall(SYS_setresuid, -1, kNobody, -1) == 0) listen(socket.get(), 16);
  }).join();
  return socket;
}

TEST(Strangers, GarbageChangesNothing) {
  HandStartedJob job("2x2", {{"transport", "tcp"}});
  job.start_the_rest();
  std::mt19937 random(1);
  for (int round = 0; round < 400; ++round) {
    std::string garbage(random() % 6000, '\0');
    for (char& byte : garbage) byte = static_cast<char>(random());
    // Half get past the opening, and half of those have a length that could be.
    const std::string opening = "gridcst3" + std::string(32, 'n');
    if (round % 2 == 0) garbage.insert(0, opening + std::string("\x10\0\0\0", round % 4 * 2));
    say(dial(job.addresses[random() % 4].main), garbage);
    if (round % 50 == 0) {
      EXPECT_THAT(job.all_do("sum 1000"), Each("right"));
    }
  }
  EXPECT_THAT(job.finish(), Each(0));
}

TEST(Strangers, SilentCrowdCannotKeepANeighbourOut) {
  HandStartedJob job("1x2", {{"transport", "tcp"}});
  job.start(1);
  job.await(1, [](const bootstrap::AdminReply& reply) { return reply.status.has_value(); });
  std::vector<os::Descriptor> crowd(600);
  for (os::Descriptor& stranger : crowd) stranger = dial(job.addresses[1].main);
  EXPECT_THAT(job.start_the_rest(), Each("joined"));
  EXPECT_THAT(job.all_do("sum 1000"), Each("right"));
}

TEST(Strangers, NodeWithAnotherKeyIsToldSo) {
  HandStartedJob job("1x2");
  job.start(1);
  job.await(1, [](const bootstrap::AdminReply& reply) { return reply.status.has_value(); });
  const std::string other = job.folder.write("other", "not the key of this job");
  EXPECT_THAT(job.start(0, {{"key-file", other}, {"start-timeout", "2s"}}).hear(),
              HasSubstr("it holds another key"));
  EXPECT_EQ(job.start(0).hear(), "joined");
}

TEST(Strangers, CannotGiveOrdersWithoutTheKeyOrByReplay) {
  HandStartedJob job("2x2", {{"suspicion-timeout", "3600s"}});
  job.start_the_rest();
  const std::array cut = {
      bootstrap::AdminQuestion{node_id(0), bootstrap::SilentCut{node_id(0), node_id(1)}}};
  const std::chrono::seconds patience(30);
  const config::Key wrong = config::Key::read(job.folder.write("other", "not the key of this job"));
  EXPECT_EQ(bootstrap::ask_nodes(job.addresses, wrong, cut, patience).front().problem,
            "it holds another key");

  std::vector<config::NodeAddress> tapped = {{{"127.0.0.1", 0}}};
  const os::Descriptor tap = bootstrap::listen_on(tapped.front().main);
  std::atomic<bool> answered = false;
  const std::jthread admin([&] {
    EXPECT_TRUE(bootstrap::ask_nodes(tapped, job.key(), cut, patience).front().status);
    answered = true;
  });
  const os::Descriptor caller(accept(tap.get(), nullptr, nullptr));
  const os::Descriptor callee = dial(job.addresses[0].main);
  std::string overheard;
  while (!answered) {
    overheard += relay(caller, callee);
    relay(callee, caller);
  }
  job.ask(0, bootstrap::SilentCut{node_id(0), node_id(1), false});

  const os::Descriptor replay = dial(job.addresses[0].main);
  say(replay, overheard);
  std::array<char, 4096> answer{};
  constexpr int kOpeningAndBlankSeal = 40 + 36;
  EXPECT_EQ(recv(replay.get(), answer.data(), answer.size(), MSG_WAITALL), kOpeningAndBlankSeal);
}

TEST(Strangers, CannotBlockARestartByTakingItsSocketsName) {
  HandStartedJob job("1x3", {{"ranks-per-node", "2"}});
  job.start_the_rest();
  std::vector<os::Descriptor> squatters;
  for (int restarts = 0; restarts < 2; ++restarts) {
    const std::set<std::string> names = job.ranks.at(2).socket_names();
    ASSERT_EQ(names.size(), 2);  // For its ranks, and for `status`.
    job.ranks.erase(2);
    job.ranks.erase(3);
    for (const std::string& name : names) squatters.push_back(squat(name));
    EXPECT_THAT(job.all_do("sum 10"), Each(HasSubstr("left")));
    job.start(3);
    ASSERT_EQ(job.start(2).hear(), "rejoined");
    ASSERT_EQ(job.ranks.at(3).hear(), "rejoined");
    // Admission places the newcomers after the collective that their return fails.
    for (const Rank rank : {0, 1, 4, 5}) job.ranks.at(rank).tell("sum 10");
    for (const Rank rank : {0, 1, 4, 5}) EXPECT_THAT(job.ranks.at(rank).hear(), HasSubstr("came"));
    EXPECT_THAT(job.all_do("sum 1000"), Each("right"));
  }
}

TEST(Strangers, CannotJoinTwoJobsThatShareAKey) {
  HandStartedJob first("1x2", {{"transport", "tcp"}, {"start-timeout", "5s"}});
  HandStartedJob second("1x2", {{"transport", "tcp"}, {"start-timeout", "5s"}});
  second.start(1, {{"key-file", first.folder.path() / "key"}});
  const Relay relay(first.addresses[1].main, second.addresses[1].main, [] {
    return [](std::string& waiting, const std::string&) { return std::exchange(waiting, {}); };
  });
  EXPECT_THAT(first.start(0).hear(), HasSubstr("`job-name` must be the same"));
}

TEST(Strangers, NodeListensOnlyOnItsOwnAddress) {
  HandStartedJob job("1x1");
  job.start_the_rest();
  EXPECT_TRUE(dial(job.addresses[0].main));
  EXPECT_FALSE(dial({"127.0.0.1", job.addresses[0].main.port}));
}

}  // namespace
}  // namespace gridcast::runtime

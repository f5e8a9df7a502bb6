// Scenes with sends and receives, for messages_test.py. Each needs at least three ranks, checks
// itself, and has every rank that lives say "passed".
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <numeric>
#include <random>
#include <thread>

#include "scenes.hpp"

namespace {

using namespace scenes;

// Each rank sends every rank, itself too, the same list of sizes, which it then takes by wildcards.
void all_to_all(Communicator& group, std::uint32_t round, std::size_t longest) {
  std::mt19937 random(round);
  std::vector<std::size_t> sizes = {0, 1};
  while (sizes.size() < 12) sizes.push_back(random() % longest >> random() % 14);
  std::vector<Request> sends;
  for (std::uint32_t at = 0; at < sizes.size(); ++at) {
    const Words data = words(sizes[at], round + at + group.rank());
    for (Rank to = 0; to < group.size(); ++to) sends.push_back(group.start_send(data, to, round));
  }
  std::vector<std::uint32_t> next(group.size());
  Words room(longest);
  for (std::size_t count = 0; count < sends.size(); ++count) {
    const Outcome got = expect(round % 2 == 0 ? group.receive(room, any_rank, round)
                                              : group.start_receive(room, any_rank, round).wait());
    const std::uint32_t at = next.at(got.peer())++;
    check(got.bytes() == 4 * sizes.at(at));
    check(std::ranges::equal(words(sizes[at], round + at + got.peer()),
                             std::span(room).first(sizes[at])));
  }
  for (Request& request : sends) expect(request.wait());
}

void order(Communicator& world) {
  for (std::uint32_t round = 0; round < 4; ++round) all_to_all(world, round, kLong);
  auto reversed = world.split("reversed", 0, -world.rank()).communicator.value();
  all_to_all(reversed, 4, kLong);
}

void threads(Communicator& world) {
  std::vector<Communicator> groups;
  for (const char* name : {"a", "b", "c"}) groups.push_back(*world.duplicate(name).communicator);
  std::vector<std::jthread> all;
  all.reserve(groups.size());
  for (Communicator& group : groups) {
    all.emplace_back([&group] {
      for (std::uint32_t round = 0; round < 6; ++round) {
        all_to_all(group, round, kLong / 4);
        expect(group.barrier());
      }
    });
  }
}

// Until the file `stop` appears, with sums between.
void traffic(Communicator& world) {
  for (std::uint32_t round = 0;; ++round) {
    all_to_all(world, round, kLong / 4);
    std::array stops = {static_cast<int>(std::filesystem::exists("stop"))};
    expect(world.allreduce(stops, stops, gridcast::Op::max));
    if (stops[0] != 0) return;
    if (world.rank() == 0) say("round " + std::to_string(round) + '.');
  }
}

void tags(Communicator& world) {
  const Rank last = world.size() - 1;
  constexpr gridcast::Tag kWide = 0xf000'0000'0000'0001;
  if (world.rank() == last) {
    const Words data = words(kLong, 1);
    Request first = world.start_send(data, 0, 1);
    send(world, 3, 2, 0, kWide);
    send(world, 3, 3, 0, 7);
    expect(world.send({.to = 0, .tag = 8, .note = 99}));
    expect(first.wait());
  } else if (world.rank() == 0) {
    const Outcome probed = expect(world.probe(any_rank, any_tag));
    check(probed.peer() == last && probed.tag() == 1 && probed.bytes() == 4 * kLong);
    check(expect(world.receive({.from = last, .tags = 8})).note() == 99);
    check(world.try_probe(last, 7).has_value() && !world.try_probe(last, 6));
    check(receive(world, 3, 2, last, {kWide - 1, 0xff}) == kWide);
    receive(world, kLong, 1, any_rank, any_tag);
    receive(world, 3, 3, last, any_tag);
  }
}

void cancels(Communicator& world) {
  const Rank last = world.size() - 1;
  Words room(4, 5);
  if (world.rank() == 0) {
    Request cancelled = world.start_receive(room, last);
    check(!cancelled.test() && cancelled.cancel());
    expect(cancelled.wait(), Error::refused);
    Request unawaited = world.start_receive(room, last);
    check(unawaited.cancel());
    Request destroyed = world.start_receive(room, any_rank);
    check(!destroyed.test());
  }
  expect(world.barrier());
  if (world.rank() == last) {
    Request held = world.start_send({.to = 0, .tag = 1, .waits_for_match = true});
    send(world, 2, 1, 0);
    check(!held.wait_for(50ms) && !held.cancel());
    expect(world.barrier());
    expect(held.wait());
    return;
  }
  expect(world.barrier());
  if (world.rank() != 0) return;
  receive(world, 2, 1, last);
  receive(world, 0, 0, last, 1);
  check(room == Words(4, 5));
}

void mistakes(Communicator& world) {
  const Rank last = world.size() - 1;
  Words room(4, 5);
  expect(world.send(room, world.size()), Error::refused);
  expect(world.send(room, any_rank), Error::refused);
  expect(world.receive(room, -2), Error::refused);
  for (const std::size_t count : {std::size_t{5}, kLong}) {
    if (world.rank() == last) send(world, count, 1, 0);
    if (world.rank() != 0) continue;
    check(expect(world.receive(room, last), Error::refused).bytes() == 4 * count);
    check(room == Words(4, 5));
  }
  Request open = world.start_receive(room, last, 3);
  expect(world.send(room, 0), Error::refused);
  expect(world.allreduce(room, room, gridcast::Op::sum), Error::refused);
  check(open.cancel());
  expect(open.wait(), Error::refused);
  const auto in_batch = [&] {
    if (world.rank() == 1) expect(world.send(room, 0), Error::refused);
  };
  check(expect(world.batch(in_batch), Error::refused).culprits() == std::vector{1});
  all_to_all(world, 0, 100);
}

// The long send must end before its rank can call the barrier.
void beside_a_collective(Communicator& world) {
  const Rank last = world.size() - 1;
  Words room(kLong);
  std::optional<Request> open;
  if (world.rank() == 0) open = world.start_receive(room, last);
  if (world.rank() == last) send(world, kLong, 1, 0);
  expect(world.barrier());
  if (open) check(expect(open->wait()) && room == words(kLong, 1));
}

void leavers(Communicator& world) {
  Words room(kLong);
  std::optional<Communicator> group = world.duplicate("group").communicator;
  for (Communicator* const each : {&*group, &world}) {
    if (world.rank() != 0) {
      send(*each, 2, world.rank(), 0);
      each->leave();
      continue;
    }
    expect(each->send(room, 1), Error::mismatch);
    expect(each->receive(room, 2, 1), Error::mismatch);
    for (Rank from = 1; from < world.size(); ++from) receive(*each, 2, from, from);
    send(*each, 2, 0, 0);
    receive(*each, 2, 0, any_rank);
    check(expect(each->receive(room, 1), Error::mismatch).culprits() == std::vector{1});
    expect(each->receive(room, any_rank), Error::mismatch);
    say("all have left.");
  }
}

// The last node dies while rank 0 waits for it, with a message of rank 1's unreceived.
void death(Communicator& world) {
  const Rank last = world.size() - 1;
  Words room(kLong);
  if (world.rank() == 1) send(world, 2, 1, 0);
  expect(world.barrier());
  if (world.rank() == last) std::raise(SIGKILL);
  const Outcome failed = world.rank() == 1 ? world.send(room, 0, 1) : world.receive(room, last);
  check(expect(failed, Error::membership_changed).left().back() == last);
  expect(world.send(std::span(room).first(1), 0), Error::membership_changed);
  expect(world.barrier(), Error::membership_changed);
  expect(world.receive(room, last), Error::mismatch);
  if (world.rank() == 1) send(world, kLong, 2, 0, 2);
  if (world.rank() == 0) receive(world, kLong, 2, 1, any_tag);
  expect(world.barrier());
}

// Returns once this rank has heard of the last node's death, by a message's failure.
void kill_last(Communicator& world) {
  const Rank last = world.size() - 1;
  Words room(1);
  expect(world.barrier());
  if (world.rank() == last) std::raise(SIGKILL);
  expect(world.receive(room, last), Error::membership_changed);
}

// Rank 0 has the change from a call in a batch, which it then drops.
void dropped_batch(Communicator& world) {
  kill_last(world);
  {
    gridcast::Batch batch = world.begin_batch();
    expect(world.barrier(), Error::membership_changed);
    if (world.rank() != 0) expect(batch.end(), Error::membership_changed);
  }
  if (world.rank() == 0) send(world, 2, 1, 1);
  if (world.rank() == 1) receive(world, 2, 1, 0);
  expect(world.barrier());
}

// Rank 0 drops the request that would have told it of the change. Rank 1 has gone on by then.
void dropped_request(Communicator& world, bool is_next_a_batch) {
  kill_last(world);
  {
    Request request = world.start({});
    if (world.rank() != 0) expect(request.wait(), Error::membership_changed);
    if (world.rank() == 1) {
      send(world, 2, 1, 0);
      std::ofstream("sent") << "one";
    }
    await_file("sent");
    static_cast<void>(world.statistics());  // The node has answered the request by then.
  }
  Words room(2);
  if (world.rank() != 0) expect(world.receive(room, 0), Error::membership_changed);
  expect(is_next_a_batch ? world.batch([] {}) : world.barrier(), Error::membership_changed);
  if (world.rank() == 1) send(world, 2, 2, 0);
  if (world.rank() == 0) receive(world, 2, 2, 1);
  expect(world.barrier());
}

// Rank 0 overlooks the change in a batch, so the next batch's end tells all of it again.
void overlooked_change(Communicator& world) {
  kill_last(world);
  {
    gridcast::Batch batch = world.begin_batch();
    static_cast<void>(world.barrier());
    if (world.rank() != 0) expect(batch.end(), Error::membership_changed);
  }
  if (world.rank() == 1) send(world, 2, 1, 0);
  expect(world.batch([&] { static_cast<void>(world.barrier()); }), Error::membership_changed);
  if (world.rank() == 1) send(world, 2, 2, 0);
  if (world.rank() == 0) receive(world, 2, 2, 1);
  expect(world.barrier());
}

// Rank 0 gives communicators up with messages unreceived, which have taken all their credit.
void given_up(Communicator& world) {
  constexpr std::size_t kLongestShort = 8000;
  for (const bool comes_late : {false, true, false, true}) {
    std::optional<Communicator> group = world.duplicate("group").communicator;
    if (world.rank() == 0 && comes_late) group->leave();
    expect(world.barrier());
    if (world.rank() != 0) {
      const Words data = words(kLongestShort, 1);
      expect(group->send(data, 0));
      send(world, 0, 0, 0);
    }
    for (Rank from = 1; world.rank() == 0 && from < world.size(); ++from)
      receive(world, 0, 0, from);
    group.reset();
    // The credit is ahead of this.
    for (Rank to = 1; world.rank() == 0 && to < world.size(); ++to) send(world, 0, 0, to);
    if (world.rank() != 0) receive(world, 0, 0, 0);
  }
}

// A save closes a communicator that rank 1 has left, while rank 0 waits in it for rank 2.
void closed_by_a_save(Communicator& world) {
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  Communicator group = world.duplicate("group").communicator.value();
  Words room(1);
  std::optional<Request> open;
  if (world.rank() == 0) open = group.start_receive(room, 2);
  if (world.rank() == 1) group.leave();
  expect(world.save(state));
  expect(world.save(state));
  if (open) expect(open->wait(), Error::refused);
  expect(world.barrier());
}

// Likewise, but the last rank has begun a long send to rank 0 since it started that save.
void closed_under_a_send(Communicator& world) {
  const Rank last = world.size() - 1;
  int step = 0;
  Communicator group = world.duplicate("group").communicator.value();
  const gridcast::RankState state{{"step", step}};
  expect(world.save(state));
  const Words data(kLong);
  std::optional<Request> open;
  if (world.rank() == 1) group.leave();
  if (world.rank() == 0) await_file("sent");
  Request save = world.start_save(state);
  if (world.rank() == last) {
    open = group.start_send(data, 0);
    std::ofstream("sent") << "one";
  }
  expect(save.wait());
  // Rank 0's answer may come before the news of the closing.
  const Error error = open ? open->wait().error() : Error::refused;
  check(error == Error::refused || error == Error::mismatch);
  expect(world.save(state));
  if (world.rank() == 0) std::filesystem::remove("sent");
}

// What a rank has given up comes back in a restore, and carries messages again.
void given_up_until_a_restore(Communicator& world) {
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  std::optional<Communicator> group = world.duplicate("group").communicator;
  expect(world.save(state));
  all_to_all(*group, 0, 100);
  group->leave();
  expect(world.restore(state));
  group = world.reopen("group");
  all_to_all(group.value(), 1, 100);
}

// The last rank takes a long send back, which evicts its node. All then trade again.
void eviction(Communicator& world) {
  const Rank last = world.size() - 1;
  const bool stays = world.rank() + world.grid().ranks_per_node < world.size();
  Words room(kLong);
  all_to_all(world, 0, 100);
  expect(world.barrier());
  if (!stays) send(world, 0, 0, last);
  for (int mate = 0; world.rank() == last && mate < world.grid().ranks_per_node; ++mate)
    receive(world, 0, 0, any_rank);
  if (world.rank() == last) world.start_send(room, 0, 1).abandon();
  if (stays) {
    expect(world.receive(room, last, 2), Error::membership_changed);
    while (!world.barrier() || std::ssize(world.members()) < world.size()) {
    }
  } else {
    expect(world.receive(room, 0, 2), Error::evicted);
    Communicator old = std::exchange(world, world.rejoin());
    expect(old.send(room, 0), Error::evicted);
    while (!world.barrier()) {
    }
  }
  if (world.rank() == 0) check(!world.try_probe(last, 1));
  for (std::uint32_t round = 2; round < 4; ++round) all_to_all(world, round, kLong);
}

// More short messages than a ring or the credit has room for, which are then taken last first.
void backlog(Communicator& world) {
  constexpr std::uint32_t kCount = 3000;
  const Rank last = world.size() - 1;
  std::vector<Request> sends;
  for (std::uint32_t at = 0; world.rank() == last && at < kCount; ++at) {
    const Words data = words(at % 90, at);
    sends.push_back(world.start_send(data, 0, at));
  }
  if (world.rank() == last) std::ofstream("sent") << "all";
  await_file("sent");
  for (std::uint32_t at = kCount; world.rank() == 0 && at-- > 0;)
    receive(world, at % 90, at, any_rank, at);
  for (Request& request : sends) expect(request.wait());
  expect(world.barrier());
  if (world.rank() == last) std::filesystem::remove("sent");
}

void saves(Communicator& world) {
  const Rank last = world.size() - 1;
  int step = 0;
  const gridcast::RankState state{{"step", step}};
  expect(world.save(state));
  if (world.rank() == last) send(world, 2, 1, 0);
  expect(world.save(state), Error::refused);
  expect(world.begin_timestep(state), Error::refused);
  expect(world.flush());
  if (world.rank() == 0) receive(world, 2, 1, last);
  expect(world.begin_timestep(state));

  // The counts add up, since one message crosses each way.
  if (world.rank() == 1) send(world, 2, 2, 0);
  if (world.rank() == 0) receive(world, 2, 3, last);
  Request save = world.start_save(state);
  if (world.rank() == last) send(world, 2, 3, 0);
  expect(save.wait(), Error::refused);

  Words room(1);
  std::optional<Request> open;
  if (world.rank() == 0) open = world.start_receive(room, last);
  expect(world.begin_timestep(state), Error::refused);
  expect(world.restore(state), Error::refused);
  // It is open until it has given its outcome, even if its message has come.
  if (world.rank() == last) send(world, 1, 5, 0), send(world, 0, 0, 0, 1);
  if (world.rank() == 0) receive(world, 0, 0, last, 1);
  expect(world.restore(state), Error::refused);
  if (open) expect(open->wait());
  expect(world.restore(state));
  if (world.rank() == 1) send(world, 2, 4, 0);
  if (world.rank() == 0) receive(world, 2, 4, 1);
  expect(world.save(state));
}

// The last rank sends in the first timestep, and dies in a later one that is declared replayable.
void before_a_replay(Communicator& world) {
  const Rank last = world.size() - 1;
  int step = 0;
  const auto state = [&] { return gridcast::RankState{{"step", step}}; };
  const auto work = [&] {
    if (world.rank() == 0) say("from " + std::to_string(step) + '.');
    Outcome outcome;
    for (; outcome && step < 12; ++step) {
      outcome = world.begin_timestep(state(), gridcast::replayable);
      const bool trades = outcome && (step == 0 || step == 5 || step == 11);
      if (trades && world.rank() == last) send(world, 2, step, 0);
      if (trades && world.rank() == 0) receive(world, 2, step, last);
      if (outcome) outcome = world.barrier();
      if (step == 6 && world.rank() == last && !world.rejoined()) std::raise(SIGKILL);
    }
    return outcome ? world.save(state()) : outcome;
  };
  const auto begin = [] {};
  expect(world.survive(state, begin, work));
}

long peak_kilobytes() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss;
}

// Rank 0 is in the library, so it takes whatever comes, but it receives only once the flood stalls.
void flood(Communicator& world, std::uint32_t count) {
  const Rank last = world.size() - 1;
  all_to_all(world, 0, 100);
  expect(world.barrier());  // Or its wildcards could take the flood.
  const long before = peak_kilobytes();
  if (world.rank() == 0) {
    Words room(1);
    check(!world.start_receive(room, last, 1).wait_for(500ms));
    send(world, 1, 1, 1);
  }
  if (world.rank() == 1) receive(world, 1, 1, 0);
  for (std::uint32_t at = 0; at < count; ++at) {
    if (world.rank() == last) send(world, 60, at, 0);
    if (world.rank() == 0) receive(world, 60, at, last);
  }
  expect(world.barrier());
  say("grew by " + std::to_string(peak_kilobytes() - before) + " KiB.");
}

long kilobytes_of(const std::string& key) {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != key;) continue;
  long kilobytes = 0;
  status >> kilobytes;
  return kilobytes;
}

// Rank 1 has no memory for a request's copy, whether the message comes before it or after.
void no_memory(Communicator& world) {
  constexpr std::size_t kCount = 32 << 20;
  Words data = words(world.rank() < 2 ? kCount : 0, world.rank() == 0 ? 1 : 0);
  std::optional<Request> request;
  if (world.rank() == 1) {
    const rlim_t most = kilobytes_of("VmSize:") * 1024 + 2 * kCount;
    const rlimit limit{most, RLIM_INFINITY};
    check(::setrlimit(RLIMIT_AS, &limit) == 0);
    request = world.start_receive(data, 0);
  }
  expect(world.barrier());
  if (world.rank() == 0) expect(world.send(data, 1));
  if (world.rank() != 1) return;
  expect(request.value().wait_for(60s).value(), Error::refused);
  expect(world.start_receive(data, 0).wait_for(60s).value(), Error::refused);
  check(world.try_probe(0).has_value());
  expect(world.receive(data, 0));
  check(data.back() == 7919 + kCount - 1);
}

// The sender lets go of its buffer at once, which the message must keep.
void allocated(Communicator& world) {
  constexpr std::size_t kBytes = 64 << 20;
  for (const Rank to : {1, world.size() - 1}) {
    std::optional field = world.allocate<char>(kBytes);
    std::ranges::fill(*field, world.rank() == 0 ? 1 : 0);
    std::ofstream("/proc/self/clear_refs") << 5;  // It resets the peak.
    const long before = kilobytes_of("VmHWM:");
    std::optional<Request> request;
    if (world.rank() == 0) request = world.start_send(*field, to), field.reset();
    if (world.rank() == to) request = world.start_receive(*field, 0);
    if (request) expect(request->wait_for(60s).value());
    if (world.rank() == to) check(std::ranges::count(*field, 1) == kBytes);
    if (request) check(kilobytes_of("VmHWM:") - before < long{kBytes / 2048});
    expect(world.barrier());
  }
}

// Each rank ends its listeners' waits, and nothing else wakes them.
void listeners(Communicator& world) {
  std::array<Words, 2> rooms = {Words(1), Words(1)};
  std::array requests = {world.start_receive(rooms[0], world.rank()),
                         world.start_receive(rooms[1], world.rank())};
  std::vector<std::thread> threads;
  for (Request& request : requests) {
    threads.emplace_back([&request] { expect(request.wait(), Error::refused); });
    std::this_thread::sleep_for(700ms);
  }
  for (const int at : {1, 0}) check(requests.at(at).cancel()), threads[at].join();
  touch("ended-" + std::to_string(world.rank()));
  for (const Rank rank : world.members()) await_file(("ended-" + std::to_string(rank)).c_str());
  expect(world.barrier());
  std::filesystem::remove("ended-" + std::to_string(world.rank()));
}

// Rank 1's listener is in a receive when the file `go` comes.
void abandons(Communicator& world) {
  expect(world.barrier());
  if (world.rank() != 1) await_file("never");
  Words room(1);
  std::thread listener([&] { expect(world.receive(room, 2), Error::evicted); });
  std::this_thread::sleep_for(700ms);
  say("listens.");
  await_file("go");
  world.abandon();
  listener.join();
  say("the listener has ended.");
}

// All pass a token round, until rank 1 keeps it for as long as there is no file `go`.
void token(Communicator& world) {
  const Rank next = (world.rank() + 1) % world.size();
  const Rank before = (world.rank() + world.size() - 1) % world.size();
  Words room(1);
  Outcome outcome;
  for (int round = 0; outcome && round < 4; ++round) {
    if (world.rank() == 0) outcome = world.send(room, next);
    if (outcome) outcome = world.receive(room, before);
    if (world.rank() == 1 && round == 2) say("holds."), await_file("go");
    if (outcome && world.rank() != 0) outcome = world.send(room, next);
  }
  if (!outcome) say(outcome.message());
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, std::function<void(Communicator&)>> scenes = {
      {"order", order},
      {"threads", threads},
      {"traffic", traffic},
      {"tags", tags},
      {"cancels", cancels},
      {"mistakes", mistakes},
      {"beside_a_collective", beside_a_collective},
      {"leavers", leavers},
      {"death", death},
      {"dropped_batch", dropped_batch},
      {"dropped_request", [](Communicator& world) { dropped_request(world, false); }},
      {"dropped_request_and_batch", [](Communicator& world) { dropped_request(world, true); }},
      {"overlooked_change", overlooked_change},
      {"given_up", given_up},
      {"closed_by_a_save", closed_by_a_save},
      {"closed_under_a_send", closed_under_a_send},
      {"given_up_until_a_restore", given_up_until_a_restore},
      {"saves", saves},
      {"before_a_replay", before_a_replay},
      {"eviction", eviction},
      {"backlog", backlog},
      {"token", token},
      {"no_memory", no_memory},
      {"allocated", allocated},
      {"listeners", listeners},
      {"abandons", abandons},
      {"flood", [&](Communicator& world) { flood(world, std::stoul(argv[argc - 1])); }},
  };
  Communicator world = gridcast::join();
  scenes.at(argv[1])(world);
  say("passed.");
}

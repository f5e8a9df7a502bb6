// Scenes in which a death overtakes messages, requests and batches, for ended_lives_test.py. They
// need three nodes, of which the last dies. Every rank that lives says "passed".
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <map>

#include "scenes.hpp"

namespace {

using namespace scenes;

bool is_victim(const Communicator& world) { return world.rank() == world.size() - 1; }
bool dies_too(const Communicator& world) {
  return world.rank() >= world.size() - world.grid().ranks_per_node;
}

// The barrier has succeeded on all by then. The others return with nothing heard of it.
void kill_last_node(Communicator& world) {
  expect(world.barrier());
  touch("ready-" + std::to_string(world.rank()));
  for (Rank rank = 0; is_victim(world) && rank < world.size(); ++rank)
    await_file(("ready-" + std::to_string(rank)).c_str());
  if (is_victim(world)) std::raise(SIGKILL);
  while (dies_too(world)) ::pause();
}

// Rank 0 waits for the death in the library, and the others outside it.
void await_death(Communicator& world, Error error) {
  if (world.rank() == 0) {
    expect(world.probe(1, 99), error);
    touch("heard");
    return;
  }
  await_file("heard");
  std::this_thread::sleep_for(1s);
}

void late_send(Communicator& world) {
  kill_last_node(world);
  await_death(world, Error::membership_changed);
  const Words word = words(1, 1);
  if (world.rank() == 1) expect(world.send(word, 0), Error::membership_changed);
  expect(world.barrier(), Error::membership_changed);
  if (world.rank() == 1) send(world, 1, 2, 0);
  if (world.rank() == 0) receive(world, 1, 2, 1);
}

// Rank 1's requests, all of which have got as far as they can without being asked.
struct Untaken {
  std::array<Words, 4> rooms = {Words(1), Words(1), Words(kLong), Words(kLong)};
  Words word = words(1, 1);
  std::vector<Request> requests;

  void trade(Communicator& world) {
    for (std::size_t at = 0; at < rooms.size(); ++at) {
      if (world.rank() == 0) send(world, rooms[at].size(), 1, 1, at);
      if (world.rank() != 1) continue;
      requests.push_back(world.start_receive({.room = std::as_writable_bytes(std::span(rooms[at])),
                                              .from = 0,
                                              .tags = at,
                                              .zero_copy = at % 2 == 1}));
    }
    if (world.rank() == 1) requests.push_back(world.start_send(word, 0, 7));
  }

  // Their buffers serve new receives, and no late wait writes there.
  void check_failed(Communicator& world, Error error) {
    for (std::size_t at = 0; at < rooms.size(); ++at) {
      if (world.rank() == 0) send(world, rooms[at].size(), 2, 1, at);
      if (world.rank() != 1) continue;
      check(rooms[at] == Words(rooms[at].size()));
      expect(world.receive(rooms[at], 0, at));
      if (at < requests.size()) expect(requests[at].wait(), error);
      check(rooms[at] == words(rooms[at].size(), 2));
    }
    requests.clear();
  }
};

void taken_after_a_change(Communicator& world, bool has_heard) {
  Untaken untaken;
  untaken.trade(world);
  kill_last_node(world);
  if (!has_heard) await_death(world, Error::membership_changed);
  if (!has_heard && world.rank() == 1)
    expect(untaken.requests.front().wait(), Error::membership_changed);
  expect(world.barrier(), Error::membership_changed);
  untaken.check_failed(world, Error::membership_changed);
  expect(world.finish());
}

// Of the two sums, one succeeds before the death, and the other fails by it.
void taken_after_a_restore(Communicator& world) {
  Untaken untaken;
  std::array<Words, 2> totals = {Words{5}, Words{6}};
  const gridcast::RankState state{{"first", totals[0]}, {"second", totals[1]}};
  std::vector<Request> sums;
  const auto start_sum = [&](Words& total) {
    sums.push_back(world.start(Communicator::typed(gridcast::Collective::allreduce, total, total)));
  };
  if (!world.rejoined()) {
    expect(world.restore(state), Error::no_checkpoint);
    expect(world.start_over(state));
    untaken.trade(world);
    start_sum(totals[0]);
    kill_last_node(world);
    start_sum(totals[1]);
    expect(world.barrier(), Error::restore_needed);
  }
  expect(world.restore(state));
  expect(world.begin_timestep(state));
  untaken.check_failed(world, Error::restore_needed);
  for (Request& sum : sums) expect(sum.wait(), Error::restore_needed);
  check(totals[0][0] == 5 && totals[1][0] == 6);
  expect(world.finish());
}

// Rank 0 keeps one receive open for rank 1's report, and gives survive() any failure of it.
void standing_receive(Communicator& world) {
  std::uint32_t total = 0;
  Words report(1);
  std::optional<Request> coming;
  bool has_had_a_death = world.rejoined();
  const auto work = [&] {
    if (world.rank() == 0 && !coming) coming = world.start_receive(report, 1);
    const Words value{has_had_a_death ? 100U : 1U};
    Outcome outcome = world.rank() == 1 ? world.send(value, 0) : Outcome();
    if (!std::exchange(has_had_a_death, true)) kill_last_node(world);
    if (outcome) outcome = world.barrier();
    if (!outcome || world.rank() != 0) return outcome;
    outcome = std::exchange(coming, std::nullopt).value().wait();
    if (outcome) total += report[0];
    return outcome;
  };
  expect(world.survive([&] { return gridcast::RankState{{"total", total}}; }, [] {}, work));
  check(total == (world.rank() == 0 ? 100 : 0));
}

void finish_with_one_unreceived(Communicator& world) {
  if (world.rank() == 1) send(world, 1, 3, 0, 5);
  check(expect(world.finish(), Error::refused).reason().find("not been received") !=
        std::string::npos);
  if (world.rank() == 0) receive(world, 1, 3, 1, 5);
  expect(world.finish());
}

// A message that the death drops counts for nothing, nor does one that outlives it.
void finish_after_a_death(Communicator& world) {
  Communicator pair = world.split("pairs", world.rank() / 2).communicator.value();
  if (world.rank() == 1) send(world, 1, 1, 0), send(pair, 1, 2, 0);
  kill_last_node(world);
  expect(world.barrier(), Error::membership_changed);
  if (world.rank() == 0) receive(pair, 1, 2, 1);
  finish_with_one_unreceived(world);
}

void finish_forgets(Communicator& world) {
  Communicator pair = world.split("pairs", world.rank() / 2).communicator.value();
  if (world.rank() == 1) send(pair, 1, 2, 0);
  kill_last_node(world);
  expect(world.barrier(), Error::membership_changed);
  expect(world.finish(), Error::refused);
}

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Rank 1 is on rank 0's node, and receives nothing.
void many_open_sends(Communicator& world) {
  const Words word(1);
  std::vector<Request> sends;
  if (world.rank() == 1) await_file("heard");
  while (world.rank() == 0 && sends.size() < 100'000) sends.push_back(world.start_send(word, 1));
  if (world.rank() == 0) touch("sent");
  if (is_victim(world)) await_file("sent"), std::raise(SIGKILL);
  const double before = cpu_seconds();
  if (world.rank() == 0) expect(sends.back().wait(), Error::membership_changed);
  check(cpu_seconds() - before < 5);
  if (world.rank() == 0) touch("heard");
  while (dies_too(world)) ::pause();
  expect(world.barrier(), Error::membership_changed);
}

// The death fails a request whose operation runs until the next batch's inner sum has had time.
void inner_members(Communicator& world) {
  Communicator inner = world.duplicate("inner").communicator.value();
  const auto slow_sum = gridcast::custom<int>([](int one, int other) {
    touch("combines");
    await_file("sums");
    std::this_thread::sleep_for(2s);
    return one + other;
  });
  const std::array one{1};
  std::array total{0};
  std::array count{0};
  Request request = world.start(
      Communicator::typed(gridcast::Collective::allreduce, one, total, 0, {}, slow_sum));
  if (is_victim(world)) await_file("combines"), std::raise(SIGKILL);
  Outcome counted;
  expect(world.batch([&] {
    touch("sums");
    counted = expect(inner.allreduce(one, count, gridcast::Op::sum));
  }));
  check(count[0] == world.size() - 1 && std::ssize(counted.members()) == count[0]);
  expect(request.wait(), Error::membership_changed);
}

// After the death, only the ranks in one place of each node have a call on the result that fails.
void absent_blocks(Communicator& world, int place) {
  const std::vector<std::size_t> counts = {1, 2, 3, 1, 2000, 1};
  const auto result = world.shared_result<std::uint32_t>("blocks", 2008);
  const auto gather = [&](std::uint32_t value) {
    const Words mine(counts.at(world.rank()), value);
    return world.allgather(mine, result, counts);
  };
  expect(gather(1));
  kill_last_node(world);
  const bool has_failed = world.rank() % 2 == place;
  expect(has_failed ? gather(2) : world.barrier(), Error::membership_changed);
  for (const std::uint32_t value : {3, 4}) {
    expect(gather(value));
    Words wanted(7, value);
    wanted.resize(result.size(), has_failed ? 0 : 1);
    check(std::ranges::equal(result, wanted));
  }
}

// The victim leaves a batch by an exception, and takes its time to die of that, if it does.
void leaves_a_batch(Communicator& world, bool dies) {
  Outcome outcome;
  try {
    outcome = world.batch([&] {
      (void)world.barrier().error();
      if (is_victim(world)) throw std::runtime_error("a file is missing");
      (void)world.barrier().error();
    });
    expect(outcome, dies ? Error::membership_changed : Error::refused);
  } catch (const std::runtime_error&) {
    std::this_thread::sleep_for(1s);
    if (dies) std::exit(3);
  }
  expect(world.barrier());
}

void dies_beside_a_listener(Communicator& world) {
  if (is_victim(world)) {
    std::thread([orders = world]() mutable { (void)orders.probe(0).error(); }).detach();
    std::this_thread::sleep_for(700ms);
  }
  leaves_a_batch(world, true);
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::map<std::string, std::function<void(Communicator&)>> all = {
      {"late_send", late_send},
      {"taken_unheard", [](Communicator& world) { taken_after_a_change(world, false); }},
      {"taken_after_a_change", [](Communicator& world) { taken_after_a_change(world, true); }},
      {"taken_after_a_restore", taken_after_a_restore},
      {"standing_receive", standing_receive},
      {"finish", finish_with_one_unreceived},
      {"finish_after_a_death", finish_after_a_death},
      {"finish_forgets", finish_forgets},
      {"dies_beside_a_listener", dies_beside_a_listener},
      {"many_open_sends", many_open_sends},
      {"inner_members", inner_members},
      {"absent_blocks_0", [](Communicator& world) { absent_blocks(world, 0); }},
      {"absent_blocks_1", [](Communicator& world) { absent_blocks(world, 1); }},
      {"dies_in_a_batch", [](Communicator& world) { leaves_a_batch(world, true); }},
      {"goes_on_from_a_batch", [](Communicator& world) { leaves_a_batch(world, false); }},
  };
  Communicator world = gridcast::join();
  all.at(argv[1])(world);
  say("passed.");
}

// usage: unwound_namesake SCENE, on 3x3. The last ranks destroy their handles, as a failing program
// does, and are lost before their next call. They say what reopen() then gives them.
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <functional>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <map>
#include <thread>
#include <utility>

namespace {

using gridcast::Communicator;
using namespace std::chrono_literals;

constexpr int kRanks = 9;
constexpr int kLast = kRanks - 1;

void await(const std::string& file) {
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(10ms);
}

// For a thread whose call has taken its number. One that only lacks a core does not sleep.
void await_its_wait(pid_t thread) {
  std::this_thread::sleep_for(2s);
  for (int in_a_row = 0; in_a_row < 10; std::this_thread::sleep_for(10ms)) {
    std::string line;
    std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread) + "/stat"), line);
    in_a_row = line.find(") S ") != std::string::npos ? in_a_row + 1 : 0;
  }
}

void meet(Communicator& world, int members) {
  while (!world.barrier() || std::ssize(world.members()) != members) continue;
}

void destroy(std::optional<Communicator>& communicator, bool by_exception) {
  try {
    const auto last = std::exchange(communicator, std::nullopt);
    if (by_exception) throw std::runtime_error("failing");
  } catch (const std::runtime_error&) {  // The caller goes on to be lost.
  }
}

void come_back(Communicator& world) {
  world.abandon();
  world = world.rejoin();
}

void say_size(const std::optional<Communicator>& communicator) {
  std::cout << "size " + std::to_string(communicator.value().size()) + "\n" << std::flush;
}

// Those from `first` on come back one by one, once all of them are gone.
void lose(Communicator& world, int first, std::vector<Communicator>& held, const std::string& tag) {
  const int rank = world.rank();
  meet(world, kRanks);
  if (rank < first) {
    meet(world, first);
    std::ofstream{tag + std::to_string(first - 1)};
    await(tag + std::to_string(kLast));
  } else {
    held.clear();
    std::this_thread::sleep_for(100ms);  // The other nodes hear of that.
    world.abandon();
    await(tag + std::to_string(rank - 1));
    world = world.rejoin();
    std::ofstream{tag + std::to_string(rank)};
  }
  meet(world, kRanks);
}

// The last rank comes back after its partner has unwound their communicator, and before it is lost.
void come_back_beside_a_failing_rank(Communicator& world, bool by_exception) {
  const Communicator older = world.duplicate("part").communicator.value();
  auto pair = world.split("part", world.rank() >= kLast - 1 ? 0 : -1).communicator;
  meet(world, kRanks);
  if (world.rank() == kLast) {
    await("unwound");
    world.abandon();
    world = world.rejoin();
    pair = world.reopen("part");
    std::cout << "size " << pair.value().size() << std::endl;
    std::ofstream{"reopened"};
  } else if (world.rank() == kLast - 1) {
    destroy(pair, by_exception);
    (void)world.statistics();  // Its node has then heard.
    std::ofstream{"unwound"};
    await("reopened");
    world.abandon();
    world = world.rejoin();
    std::ofstream{"back"};
  }
  await("back");
  meet(world, kRanks);
}

void fail_alone(Communicator& world, bool by_exception, bool has_call_open) {
  const Communicator older = world.duplicate("part").communicator.value();
  auto own = world.split("part", world.rank()).communicator;
  meet(world, kRanks);
  if (world.rank() == kLast) {
    std::optional<gridcast::Request> request;
    if (has_call_open) request = world.start({.collective = gridcast::Collective::barrier});
    destroy(own, by_exception);
    (void)world.statistics();
    std::this_thread::sleep_for(100ms);  // The other nodes hear of that.
    come_back(world);
    own = world.reopen("part");
    say_size(own);
    std::ofstream{"back"};
  }
  await("back");
  meet(world, kRanks);
}

void call_while_unwinding(Communicator& world) {
  struct LastCall {
    Communicator& on;
    ~LastCall() { (void)on.barrier().error(); }
  };
  const Communicator older = world.duplicate("part").communicator.value();
  auto log = world.split("log", world.rank()).communicator;
  auto own = world.split("part", world.rank()).communicator;
  meet(world, kRanks);
  if (world.rank() == kLast) {
    try {
      const LastCall call{log.value()};
      const auto last = std::exchange(own, std::nullopt);
      throw std::runtime_error("failing");
    } catch (const std::runtime_error&) {
      come_back(world);
    }
    own = world.reopen("part");
    say_size(own);
    std::ofstream{"back"};
  }
  await("back");
  meet(world, kRanks);
}

// The first rank's call can end only once the last has closed `part`, and is ahead of the one that
// the last waits for.
void go_on_to_wait(Communicator& world, bool by_exception) {
  auto part = world.split("part", world.rank() % kLast == 0 ? 0 : -1).communicator;
  if (world.rank() == 0) std::cout << name(part->barrier().error()) << std::endl;
  gridcast::Request request = world.start({.collective = gridcast::Collective::barrier});
  destroy(part, by_exception);
  if (!request.wait()) gridcast::abort(2);
}

// Of three members, the last is admitted while the second is failing. Both reopen it, and only then
// is the first lost, which alone has an older namesake.
void outlive_a_failing_rank(Communicator& world) {
  const int member = world.rank() - (kLast - 2);
  const auto older = world.split("part", member <= 0 ? 0 : -1).communicator;
  auto later = world.split("part", member >= 0 ? 0 : -1).communicator;
  meet(world, kRanks);
  if (member == 1) {
    later.reset();
    (void)world.statistics();
    std::ofstream{"turn-2"};
  }
  if (member >= 0) {
    await("turn-" + std::to_string(member));
    come_back(world);
    later = world.reopen("part");
    say_size(later);
    (void)world.statistics();
    std::ofstream{"turn-" + std::to_string(member - 1)};
  }
  await("turn--1");
  meet(world, kRanks);
}

// The last rank reopens what it had unwound, and gives that a child with the name of a true orphan.
void use_what_was_unwound(Communicator& world) {
  std::vector<Communicator> held;
  const auto orphan = world.duplicate("closed").communicator->duplicate("part").communicator;
  held.push_back(world.split("own", world.rank()).communicator.value());
  lose(world, kLast, held, "first-");
  if (held.empty()) held.push_back(world.reopen("own").value());
  const auto child = held.front().duplicate("part").communicator;
  std::vector<Communicator> none;
  lose(world, kLast, none, "second-");
  if (world.rank() == kLast) say_size(held.emplace_back(world.reopen("closed/part").value()));
  meet(world, kRanks);
}

// An exception unwinds a child, and its handler's `return` the parent. There is a true orphan too.
void fail_in_two_steps(Communicator& world) {
  auto orphan = world.duplicate("closed").communicator->duplicate("part").communicator;
  auto own = world.split("own", world.rank()).communicator;
  auto child = own->duplicate("part").communicator;
  meet(world, kRanks);
  if (world.rank() == kLast) {
    destroy(child, true);
    destroy(own, false);
    (void)world.statistics();
    std::this_thread::sleep_for(100ms);  // The other nodes hear of that.
    come_back(world);
    orphan = world.reopen("closed/part");
    say_size(orphan);
    say_size(world.reopen("own/part"));
    std::ofstream{"back"};
  }
  await("back");
  meet(world, kRanks);
}

// As in go_on_to_wait(), but the wait has already begun on another thread.
void catch_beside_a_wait(Communicator& world, bool is_unwound) {
  auto other = world.duplicate("other").communicator;
  auto part = world.split("part", world.rank() % kLast == 0 ? 0 : -1).communicator;
  if (world.rank() == 0) std::cout << name(part->barrier().error()) << std::endl;
  const auto before = world.next_sequence();
  const std::jthread worker([&] {
    while (world.next_sequence() == before) std::this_thread::sleep_for(10ms);
    await_its_wait(::getpid());
    if (!is_unwound) destroy(other, true);
    destroy(part, is_unwound);
    std::cout << "caught" << std::endl;
  });
  if (!world.barrier()) gridcast::abort(2);
}

void fail_beside_a_wait(Communicator& world, bool by_exception) {
  const Communicator older = world.duplicate("part").communicator.value();
  auto own = world.split("part", world.rank()).communicator;
  meet(world, kRanks);
  if (world.rank() == kLast) {
    const auto before = world.next_sequence();
    std::atomic<pid_t> waiters_id = 0;
    std::thread waiter([&] {
      waiters_id = ::gettid();
      (void)world.barrier().error();
    });
    while (world.next_sequence() == before) std::this_thread::sleep_for(10ms);
    await_its_wait(waiters_id);
    destroy(own, by_exception);
    (void)world.statistics();
    std::this_thread::sleep_for(100ms);  // The other nodes hear of that.
    world.abandon();
    waiter.join();
    world = world.rejoin();
    own = world.reopen("part");
    say_size(own);
    std::ofstream{"back"};
  }
  await("back");
  meet(world, kRanks);
}

// Between the exception and the rank's end, another thread polls a request, or makes a call.
void fail_beside_a_busy_thread(Communicator& world, bool polls) {
  const Communicator older = world.duplicate("part").communicator.value();
  auto log = world.split("log", world.rank()).communicator;
  auto own = world.split("part", world.rank()).communicator;
  meet(world, kRanks);
  if (world.rank() == kLast) {
    std::optional<gridcast::Request> request;
    if (polls) request = world.start({.collective = gridcast::Collective::barrier});
    destroy(own, true);
    std::thread([&] {
      if (polls ? request->test().has_value() : !log->barrier()) gridcast::abort(2);
    }).join();
    (void)world.statistics();
    std::this_thread::sleep_for(100ms);  // The other nodes hear of that.
    come_back(world);
    own = world.reopen("part");
    say_size(own);
    std::ofstream{"back"};
  }
  await("back");
  meet(world, kRanks);
}

// All ranks are done with `temporary`, by an exception or after one. One comes back before the
// others' next call.
void come_back_after_a_catch(Communicator& world, bool is_parent, bool is_unwound = true) {
  auto other = world.duplicate("other").communicator;
  auto temporary = is_parent ? world.duplicate("setup").communicator : std::nullopt;
  auto part = temporary.value_or(world).duplicate("part").communicator;
  if (!is_parent) temporary = world.split("part", world.rank() % 2).communicator;
  meet(world, kRanks);
  if (!is_unwound) destroy(other, true);
  destroy(temporary, is_unwound);
  (void)world.statistics();
  std::ofstream{"caught-" + std::to_string(world.rank())};
  if (world.rank() == kLast) {
    for (int rank = 0; rank < kRanks; ++rank) await("caught-" + std::to_string(rank));
    come_back(world);
    part = world.reopen(is_parent ? "setup/part" : "part");
    say_size(part);
    std::ofstream{"back"};
  }
  await("back");
  gridcast::Error error = part->barrier().error();
  while (error == gridcast::Error::membership_changed) error = part->barrier().error();
  std::cout << "got " + std::string(name(error)) + "\n" << std::flush;
  meet(world, kRanks);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string scene = arguments[1];
  // As under another launcher, a forked process does not wait to hear its exit status.
  if (scene == "throws_in_a_fork" && ::fork() != 0) {
    int status = 1;
    ::wait(&status);
    return status == 0 ? 0 : 1;
  }
  Communicator world = gridcast::join();
  const std::map<std::string, std::function<void()>> scenes = {
      {"still_failing", [&] { come_back_beside_a_failing_rank(world, false); }},
      {"still_throwing", [&] { come_back_beside_a_failing_rank(world, true); }},
      {"calls_as_it_unwinds", [&] { call_while_unwinding(world); }},
      {"throws_in_a_fork", [&] { fail_alone(world, true, false); }},
      {"throws_with_a_call", [&] { fail_alone(world, true, true); }},
      {"returns_with_a_call", [&] { fail_alone(world, false, true); }},
      {"catches_and_waits", [&] { go_on_to_wait(world, true); }},
      {"destroys_and_waits", [&] { go_on_to_wait(world, false); }},
      {"two_steps", [&] { fail_in_two_steps(world); }},
      {"catches_beside_a_wait", [&] { catch_beside_a_wait(world, true); }},
      {"closes_after_a_catch_beside_a_wait", [&] { catch_beside_a_wait(world, false); }},
      {"caught_namesake", [&] { come_back_after_a_catch(world, false); }},
      {"caught_parent", [&] { come_back_after_a_catch(world, true); }},
      {"closed_after_a_catch", [&] { come_back_after_a_catch(world, false, false); }},
      {"fails_beside_a_wait", [&] { fail_beside_a_wait(world, true); }},
      {"returns_beside_a_wait", [&] { fail_beside_a_wait(world, false); }},
      {"fails_beside_a_poll", [&] { fail_beside_a_busy_thread(world, true); }},
      {"fails_beside_a_call", [&] { fail_beside_a_busy_thread(world, false); }},
      {"outlived", [&] { outlive_a_failing_rank(world); }},
      {"used_again", [&] { use_what_was_unwound(world); }}};
  if (scenes.contains(scene)) {
    scenes.at(scene)();
    return 0;
  }
  const int first = scene == "in_turn" ? kLast - 1 : kLast;
  const int colour = world.rank() >= first ? 1 : 0;
  std::vector<Communicator> held;
  const auto keep = [&](gridcast::Split split) {
    return held.emplace_back(split.communicator.value());
  };
  if (scene == "pile") {
    for (int round = 0; round < 6; ++round) {
      held.clear();
      keep(keep(world.split("part", colour)).duplicate("child"));
      lose(world, first, held, "round-" + std::to_string(round) + "-");
    }
    if (colour == 0) return 0;
    int count = 0;
    for (const char* const path : {"part", "part/child"}) {
      for (; auto found = world.reopen(path); ++count) found->leave();
    }
    std::cout << "kept " << count << std::endl;
    return 0;
  }
  if (scene == "orphan") {
    keep(world.duplicate("closed").communicator->duplicate("part"));
    keep(keep(world.split("unwound", colour)).duplicate("part"));
  } else {
    keep(world.duplicate("part"));
    keep(world.split("part", colour));
  }
  lose(world, first, held, "back-");
  if (colour == 1) held.push_back(world.reopen(scene == "orphan" ? "closed/part" : "part").value());
  if (colour == 1) std::cout << "size " + std::to_string(held.back().size()) + "\n" << std::flush;
  meet(world, kRanks);
}

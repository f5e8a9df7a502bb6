// careless-rank SEED: a rank that does all that a hurried programmer might, and checks only that
// each success is right. It prints the lines that job.cpp reads. careless.py is its twin.
//
// It runs timesteps on the world, and perhaps on a duplicate and on its row, each from a thread of
// its own. On each, all ranks either retry every failure blindly or ignore every failure. A rank
// counts timesteps for itself, and asks the library where it stands only when it is admitted.
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>
#include <utility>

#include "exercise.hpp"

namespace gridcast::careless {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kTimesteps = 200;
constexpr int kCallsAfterTheEnd = 3;  // That it makes before it notices `evicted` or `isolated`.
constexpr int kMostIncarnations = 4;
constexpr int kFailing = 3;  // An exit code.

// Thrown to return from main() with this code, from anywhere on the main thread.
struct Return {
  int code = 0;
  bool in_child = false;
};

// One write, with no lock that a forked child could inherit.
void say(const std::string& line) {
  const std::string whole = line + '\n';
  std::ignore = ::write(STDOUT_FILENO, whole.data(), whole.size());
}

bool is_final(Error error) { return error == Error::evicted || error == Error::isolated; }

// What the threads of one incarnation share.
struct Progress {
  std::atomic<bool> ended = false;  // By `evicted` or `isolated`.
  std::atomic<bool> stopping = false;
};

// The timesteps on one communicator.
class Loop {
 public:
  Loop(std::uint64_t seed, std::size_t number, Communicator& on, Progress& progress)
      : seed_(seed),
        key_(scramble(seed, number)),
        on_(on),
        progress_(progress),
        is_world_(number == 0),
        retries_(key_ % 2 == 0),
        timestep_(retries_ ? on.successes() : on.next_sequence()),
        random_(scramble(key_, on.rank(), timestep_)) {}

  void run() {
    for (; timestep_ < kTimesteps && goes_on(); ++timestep_) {
      std::this_thread::sleep_for(random_.up_to(10ms));
      bool done = attempt(makes_a_bad_call(), /*is_first=*/true);
      while (retries_ && !done && goes_on()) done = attempt(false);
    }
  }

 private:
  bool goes_on() const { return !progress_.stopping && final_outcomes_ < kCallsAfterTheEnd; }

  // Now and then on one rank, and less often on all.
  bool makes_a_bad_call() const {
    sim::Random shared(scramble(key_, timestep_, 1));
    return shared.percent(1) ||
           (shared.percent(5) && std::cmp_equal(shared.below(on_.size()), on_.rank()));
  }

  // The buffers are freed on return, whatever happened.
  bool attempt(bool bad, bool is_first = false) {
    Exercise exercise(key_, timestep_, on_);
    const bool captures = is_first && !bad && exercise.first_captures();
    std::optional<Outcome> outcome;
    try {
      outcome = captures ? on_.start(exercise.capturing_call()).wait()
                         : make(bad ? exercise.bad_call(random_) : exercise.call());
    } catch (const std::invalid_argument& refusal) {
      report(bad ? "calls.threw" : "WRONG refusal", refusal.what());
      return false;
    }
    if (!outcome) {
      report("calls.dropped");
      return false;
    }
    report(fmt::format("outcomes.{}", name(outcome->error())), outcome->message());
    if (captures) report(*outcome ? "WRONG success of a request that captures" : "calls.captured");
    if (*outcome && !exercise.is_right(outcome->members())) report("WRONG result");
    if (!*outcome && !exercise.input_is_intact()) report("WRONG input after a failure");
    if (is_final(outcome->error())) {
      ++final_outcomes_;
      progress_.ended = true;
    } else if (*outcome && final_outcomes_ > 0) {
      report("WRONG success after a final outcome");
    }
    return static_cast<bool>(*outcome);
  }

  std::optional<Outcome> make(Call call) {
    if (random_.percent(50)) {
      misbehave();
      return on_.run(call);
    }
    call.zero_copy = on_.next_sequence() % 2 == 0;
    Request request = on_.start(call);
    misbehave();
    if (!retries_ && random_.percent(20)) {
      // Dropping it while it is open ends the incarnation, and a job that always did would be
      // short.
      if (!random_.percent(1)) std::ignore = request.wait();
      return std::nullopt;
    }
    if (random_.percent(50)) return request.wait();
    std::optional<Outcome> outcome = request.test();
    while (!outcome) outcome = request.wait_for(1ms);
    return outcome;
  }

  void misbehave() {
    if (random_.percent(2)) std::ignore = on_.statistics();
    on_.set_deadline(random_.below(400) == 0 ? std::optional(1us + random_.up_to(3ms))
                                             : std::nullopt);
    if (!is_world_) return;
    if (random_.below(200) == 0) fork_a_child();
    // Only one rank quits. Two could each wait for a thread of the other that has stopped.
    sim::Random shared(seed_);
    if (shared.percent(50) && std::cmp_equal(shared.below(on_.size()), on_.rank()) &&
        shared.below(kTimesteps) == timestep_ && !on_.rejoined()) {
      quit(shared.below(4));
    }
  }

  void quit(std::size_t way) const {
    report(fmt::format("quits.{}", std::array{"return_0", "throw", "exit_0", "exit_3"}.at(way)));
    if (way == 0) throw Return{};
    if (way == 1) throw std::runtime_error("the model has blown up");
    std::exit(way == 2 ? 0 : kFailing);
  }

  void fork_a_child() {
    const std::size_t way = random_.below(3);
    report(fmt::format("forks.{}", std::array{"return", "exit", "call"}.at(way)));
    if (::fork() != 0) return;
    ::alarm(2);  // Another thread may have held a lock of the allocator's.
    std::this_thread::sleep_for(random_.up_to(200ms));
    if (way == 1) std::exit(0);
    if (way == 2) {
      try {
        if (on_.barrier()) say("WRONG success in a forked child");
      } catch (const std::exception&) {
        throw Return{kFailing, true};
      }
    }
    throw Return{0, true};
  }

  void report(std::string_view what, std::string_view detail = "") const {
    say(fmt::format("{} in timestep {} of {}: {}", what, timestep_, on_.name(), detail));
  }

  std::uint64_t seed_;
  std::uint64_t key_;
  Communicator& on_;
  Progress& progress_;
  bool is_world_;
  bool retries_;
  std::uint64_t timestep_;
  sim::Random random_;
  int final_outcomes_ = 0;
};

// The world's first successes are its splits. An empty place is one that the others have closed.
// Nothing is returned if the incarnation has ended.
std::vector<std::optional<Communicator>> open_all(std::uint64_t seed, Communicator& world) {
  std::vector<std::optional<Communicator>> all = {world};
  for (std::size_t number = 0; number < scramble(seed) % 3; ++number) {
    const std::string name = number == 0 ? "twin" : "rows";
    std::optional<Communicator> made;
    if (number < world.successes()) made = world.reopen(name);
    while (number >= world.successes()) {
      Split split = number == 0 ? world.duplicate(name) : world.split_rows(name);
      if (is_final(split.outcome.error())) return {};
      made = std::move(split.communicator);
    }
    all.push_back(std::move(made));
  }
  return all;
}

// False if the incarnation ended before the timesteps did.
bool run_incarnation(std::uint64_t seed, Communicator& world) {
  say(world.rejoined() ? "joins.running_job" : "joins.new_job");
  std::vector<std::optional<Communicator>> all = open_all(seed, world);
  if (all.empty()) return false;
  Progress progress;
  std::vector<std::jthread> threads;
  for (std::size_t number = 1; number < all.size(); ++number) {
    if (!all[number]) continue;
    threads.emplace_back([&, number] { Loop(seed, number, *all[number], progress).run(); });
  }
  try {
    Loop(seed, 0, world, progress).run();
  } catch (const Return& leaving) {
    // A child has none of these threads, and must not wait for them.
    if (leaving.in_child) std::ignore = new std::vector(std::move(threads));
    progress.stopping = true;
    throw;
  } catch (...) {
    progress.stopping = true;
    throw;
  }
  threads.clear();
  return !progress.ended;
}

// Two threads ask at once. Either may be turned away, but not both.
Communicator rejoin_twice(Communicator& world) {
  std::mutex mutex;
  std::optional<Communicator> admitted;
  std::string refusals;
  const auto ask = [&] {
    try {
      Communicator again = world.rejoin();
      const std::scoped_lock lock(mutex);
      admitted = std::move(again);
    } catch (const std::exception& refusal) {
      const std::scoped_lock lock(mutex);
      refusals += refusal.what();
    }
  };
  std::jthread other(ask);
  ask();
  other.join();
  if (!admitted) throw JoinError(refusals);
  return *admitted;
}

int run(std::uint64_t seed) {
  try {
    Communicator world = join();
    for (int lives = 1; !run_incarnation(seed, world) && lives < kMostIncarnations; ++lives) {
      say("rejoins");
      world = seed % 2 == 0 ? world.rejoin() : rejoin_twice(world);
    }
    say("ends.finished");
    return 0;
  } catch (const Return& leaving) {
    return leaving.code;
  } catch (const JoinError& error) {
    say(fmt::format("quits.not_admitted {}", error.what()));
    return kFailing;
  } catch (const std::runtime_error&) {
    return kFailing;
  }
}

}  // namespace
}  // namespace gridcast::careless

int main(int count, char** arguments) {
  if (count != 2) return 2;
  std::signal(SIGCHLD, SIG_IGN);
  return gridcast::careless::run(std::stoull(arguments[1]));
}

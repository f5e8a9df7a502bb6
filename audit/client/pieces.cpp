// The ranks of the set pieces in ../pieces. Each prints what it saw, a line at a time.
#include <malloc.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <random>
#include <thread>
#include <utility>

using namespace std::chrono_literals;
using gridcast::Collective;
using gridcast::Communicator;
using gridcast::Op;
using gridcast::Outcome;

namespace {

double now() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void say(const std::string& text) { std::printf("%s\n", text.c_str()), std::fflush(stdout); }

void say(const Outcome& outcome) {
  std::string text = "outcome " + std::string(gridcast::name(outcome.error())) + " members " +
                     std::to_string(outcome.members().size());
  for (int rank : outcome.left()) text += " left " + std::to_string(rank);
  say(text);
}

void wait_for_file(const char* name) {
  while (access(name, F_OK) != 0) std::this_thread::sleep_for(10ms);
}

// Sums until the file `stop` exists, and says whenever the outcome changes.
void loop(Communicator world) {
  say("joined");
  std::size_t last = 0;
  for (;; std::this_thread::sleep_for(10ms)) {
    std::array<int, 2> mine{1, access("stop", F_OK) == 0}, total{};
    const Outcome sum = world.allreduce(mine, total, Op::sum);
    if (sum && total[0] != std::ssize(sum.members())) say("WRONG");
    if (const std::size_t kind = sum ? total[0] : 0; !sum || kind != last) say(sum), last = kind;
    if (sum.error() == gridcast::Error::isolated && access("rejoin", F_OK) != 0) return;
    if (gridcast::needs_rejoin(sum.error())) world = world.rejoin();
    if (sum && total[1]) return say("leaving");
  }
}

void end(Communicator world, const std::string& how) {
  say(world.barrier());
  if (world.rank() == 4) {
    if (how == "exit") std::exit(3);
    if (how == "_exit") _exit(0);
    if (how == "exec") execl("/bin/true", "true", nullptr);
    if (how == "throw") throw std::runtime_error("planted");
    if (how == "abort") gridcast::abort(7);
    if (how == "crash") std::printf("last words\n"), std::raise(SIGSEGV);
    if (how == "leave") return;
  }
  for (int call = 0; call < 3; ++call) say(world.barrier());
}

void held_output(Communicator world) {
  std::vector<int> mine(100, 1), total(100, -1), other(100, -1);
  gridcast::Request open = world.start(world.typed(Collective::allreduce, mine, total));
  say(world.rank() == 1 ? world.allreduce(total, other, Op::sum)
                        : world.allreduce(mine, other, Op::sum));
  say(open.wait());
  say("total " + std::to_string(total[99]) + " other " + std::to_string(other[99]));
  if (world.rank() == 0) (void)world.broadcast(mine, -1);
  if (world.rank() != 0) say(world.broadcast(mine, 0));
}

void timed_broadcast(Communicator world) {
  std::vector<char> data(2'000'000);
  std::ranges::generate(data, std::mt19937());  // Zeros would be compressed to nothing.
  say(world.barrier());
  const double began = now();
  say(world.broadcast(data, 0));
  if (world.rank() == 0) say("seconds " + std::to_string(now() - began));
  std::uint64_t conflicts = 0;
  for (const auto& link : world.statistics().links) conflicts += link.conflicts;
  say("conflicts " + std::to_string(conflicts));
}

// In rank order 1 + 2^53 rounds to 2^53, and the sum is 0. In any other order it is 1 or 2.
void order_in_a_node(Communicator world) {
  std::array<double, 1> mine{std::array{1.0, 0x1p53, 1.0, -0x1p53}[world.rank()]}, total{};
  say(world.allreduce(mine, total, Op::sum));
  say("total " + std::to_string(total[0]));
}

// After a failure, a thread of the node's saves its flight recording under `state`. So this counts
// at a moment when nothing there is open. What has leaked is still open after a minute, and counts.
int count_descriptors() {
  const std::string state = std::filesystem::current_path() / "state";
  for (const double latest = now() + 60;; std::this_thread::sleep_for(1ms)) {
    int count = 0;
    bool is_saving = false;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      std::error_code has_closed;
      const std::string target = std::filesystem::read_symlink(entry, has_closed);
      is_saving = is_saving || has_closed || target.starts_with(state);
      ++count;
    }
    if (!is_saving || now() > latest) return count;
  }
}

void say_size(const char* when) {
  const int files = count_descriptors();
  const auto threads = std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
  say(std::string(when) + " heap " + std::to_string(mallinfo2().uordblks + mallinfo2().hblkhd) +
      " files " + std::to_string(files) + " threads " + std::to_string(threads));
}

void repeat(Communicator world, const std::string& what) {
  Communicator copy = *world.duplicate("copy").communicator;
  const std::array everyone{0, 1, 2, 3};
  for (int round = 0; round <= 6000; ++round) {
    std::vector<double> mine(1 + round % 700 + (what == "mismatch" && world.rank() == 1)),
        total(mine.size());
    const std::string name = "part" + std::to_string(round);
    std::optional<Communicator> part = world;
    if (what == "split") part = world.split(name, world.rank() % 2).communicator;
    if (what == "subgroup") part = copy.subgroup(name, everyone).communicator;
    if (!part || !part->allreduce(mine, total, Op::sum) == (what != "mismatch")) say("WRONG");
    if (round == 2100 || round == 5600) say_size(round == 2100 ? "before" : "after");
  }
}

// Odd ranks fail as fast as they can, until the even ranks' long sum is over.
void bystander(Communicator world) {
  Communicator half = *world.split("half", world.rank() % 2).communicator;
  std::vector<double> mine(world.rank() % 2 ? world.rank() : 1'000'000), total(mine.size());
  std::ranges::generate(mine, [random = std::mt19937_64()]() mutable { return random(); });
  if (world.rank() % 2 == 0) say(half.allreduce(mine, total, Op::sum));
  gridcast::Request over = world.start({});
  while (world.rank() % 2) {
    if (half.allreduce(mine, total, Op::sum)) say("WRONG");
    std::array<int, 1> heard{over.test().has_value()}, all{};
    if (half.allreduce(heard, all, Op::min) && all[0]) break;
  }
  say(over.wait());
}

void lose_a_row(Communicator world) {
  std::optional<Communicator> row =
      world.rejoined() ? world.reopen("rows") : world.split_rows().communicator;
  if (!row) return say("WRONG");
  say("row at " + std::to_string(row->next_sequence()) + " after " +
      std::to_string(row->successes()));
  while (!row->barrier() || row->members().size() < 3) std::this_thread::sleep_for(10ms);
  say("row works");
  loop(world);
}

void say_peak() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") continue;
  status >> word;
  say("peak " + word);
}

// A blocking call with separate buffers needs no copy of either.
void blocking_memory(Communicator world, const std::string& company) {
  world.set_zero_copy(company == "declined");
  if (company != "alone") std::thread([] { pause(); }).detach();
  std::vector<double> mine(8'000'000, 1), total(mine.size());
  say_peak();
  say(world.allreduce(mine, total, Op::sum));
  say_peak();
}

void small_requests(Communicator world) {
  std::vector<double> large(2'000'000, 1);
  std::array<std::array<double, 1>, 20> small{};
  std::vector<gridcast::Request> open;
  for (auto& one : small) {
    if (!world.allreduce(large, large, Op::max)) say("WRONG");
    if (open.empty()) say_peak();
    open.push_back(world.start(world.typed(Collective::allreduce, one, one)));
  }
  for (auto& request : open) say(request.wait());
  say_peak();
}

int add(int a, int b) noexcept { return a + b; }
int multiply(int a, int b) noexcept { return a * b; }

void differing_functions(Communicator world) {
  std::array<int, 1> mine{3}, total{};
  say(world.allreduce(mine, total, gridcast::custom<int>(world.rank() == 1 ? multiply : add)));
}

// One operation sleeps for 8 s, beside sums on another communicator that do not need it.
void slow_operation(Communicator world, const std::string& beside) {
  Communicator other = *world.duplicate("other").communicator;
  std::vector<int> mine(1000, 1), total(mine.size()), more(mine.size());
  static std::atomic<bool> has_slept = false;
  gridcast::Request slow = world.start(world.typed(Collective::allreduce, mine, total, 0, {},
                                                   gridcast::custom<int>([](int a, int b) {
                                                     if (!has_slept.exchange(true))
                                                       std::this_thread::sleep_for(8s);
                                                     return a + b;
                                                   })));
  const double began = now();
  std::this_thread::sleep_for(300ms);
  if (!other.allreduce(mine, more, Op::sum) ||
      (beside == "custom" && !other.allreduce(mine, more, gridcast::custom<int>(add))))
    say("WRONG");
  say("seconds " + std::to_string(now() - began));
  if (!slow.wait() || total != more || total.back() != world.size()) say("WRONG");
}

void odd_subgroups(Communicator world) {
  Communicator copy = *world.duplicate("copy").communicator;
  const std::array everyone{0, 1, 2, 3};
  if (world.rank() == 0) {
    const std::jthread twin([&] { say(copy.subgroup("twice", everyone).outcome); });
    say(copy.subgroup("twice", everyone).outcome);
  } else {
    std::this_thread::sleep_for(300ms);
    say(copy.subgroup("twice", everyone).outcome);
  }
  copy.set_deadline(500ms);
  say(copy.subgroup(world.rank() == 1 ? "one name" : "another", everyone).outcome);
  copy.set_deadline({});
  if (world.rank() != 3) say(copy.subgroup("with a leaver", everyone).outcome);
}

// Its recovery has over 16 MiB to report.
void many_communicators(Communicator world) {
  std::vector<Communicator> held;
  for (int i = 0; i < 1000 && !world.rejoined(); ++i) {
    held.push_back(*world.duplicate(std::to_string(i) + std::string(20'000, 'x')).communicator);
  }
  if (world.rejoined() && !world.reopen("999" + std::string(20'000, 'x'))) say("WRONG");
  loop(world);
}

// A child whose parent is closed, and the later of two subgroups of one name.
void find_again(Communicator world) {
  std::vector<Communicator> held;
  if (world.rejoined()) {
    for (const char* name : {"parent/child", "parent/group"}) {
      if (const auto found = world.reopen(name))
        held.push_back(*found), say(name + (" of " + std::to_string(found->size())));
    }
  } else {
    Communicator parent = *world.duplicate("parent").communicator;
    held.push_back(*parent.split_rows("child").communicator);
    for (const std::vector<int>& ranks : {std::vector{3, 4, 5, 6}, std::vector{4, 1}}) {
      if (std::ranges::count(ranks, world.rank()))
        held.push_back(*parent.subgroup("group", ranks).communicator);
    }
  }
  loop(world);
}

void without_new_threads(Communicator world) {
  pthread_attr_t huge;
  pthread_attr_init(&huge);
  pthread_attr_setstacksize(&huge, std::size_t{1} << 60);
  pthread_setattr_default_np(&huge);
  loop(std::move(world));
}

void with_a_raw_child(Communicator world) {
  if (_Fork() == 0) sleep(100), _exit(0);
  loop(std::move(world));
}

// The rank's leader is stopped once the file `stopped` exists.
void beside_a_stopped_leader(Communicator world) {
  say(world.barrier());
  wait_for_file("stopped");
  std::vector<int> mine(1000, 1), total(mine.size());
  gridcast::Request first = world.start(world.typed(Collective::allreduce, mine, total));
  if (world.rank() != 1) return say(first.wait());
  const double began = now();
  if (first.test() || first.wait_for(100ms)) say("WRONG");
  first.abandon();
  say("seconds " + std::to_string(now() - began));
}

// Sums until the file `stop` exists, and says whenever the number of cut links changes.
void count_cuts(Communicator world) {
  std::size_t last = 0;
  for (std::array<int, 1> stop{}; !stop[0]; std::this_thread::sleep_for(10ms)) {
    stop[0] = access("stop", F_OK) == 0;
    if (!world.allreduce(stop, stop, Op::max)) say("WRONG");
    const std::size_t cuts = world.statistics().cut_links.size();
    if (std::exchange(last, cuts) != cuts)
      say("cuts " + std::to_string(cuts) + " at " + std::to_string(now()));
  }
}

// Rank 0 calls for a subgroup at once. Ranks 1 and 3 do so once the file `call` exists, and a
// barrier on the parent has succeeded, which tells them of every change.
void late_subgroup(Communicator world) {
  Communicator copy =
      world.rejoined() ? *world.reopen("copy") : *world.duplicate("copy").communicator;
  const auto open = [&] {
    say("subgroup: " + copy.subgroup("group", std::array{0, 1, 2, 3}).outcome.message());
  };
  say("ready");
  if (world.rank() == 0) open();
  wait_for_file("call");
  while (!copy.barrier()) continue;
  if (world.rank() == 1 || world.rank() == 3) open();
  pause();
}

// Rank 8 ends its node's incarnation while its operation sleeps, and then makes another call.
void order_at_eviction(Communicator world) {
  static std::atomic<bool> has_begun = false;
  std::vector<int> mine(1000, 1), total(mine.size());
  gridcast::Request first = world.start(world.typed(Collective::allreduce, mine, total, 0, {},
                                                    gridcast::custom<int>([](int a, int b) {
                                                      if (!has_begun.exchange(true))
                                                        std::this_thread::sleep_for(3s);
                                                      return a + b;
                                                    })));
  if (world.rank() == 8) {
    while (!has_begun) std::this_thread::sleep_for(1ms);
    world.abandon();
    say(world.barrier());
    say(first.test() ? "in order" : "overtaken");
  }
  say(first.wait());
}

}  // namespace

int main(int argc, char** argv) {
  const std::string name = argv[1], detail = argc > 2 ? argv[2] : "";
  try {
    if (name == "loop") loop(gridcast::join());
    if (name == "end") end(gridcast::join(), detail);
    if (name == "held-output") held_output(gridcast::join());
    if (name == "timed-broadcast") timed_broadcast(gridcast::join());
    if (name == "order-in-a-node") order_in_a_node(gridcast::join());
    if (name == "repeat") repeat(gridcast::join(), detail);
    if (name == "bystander") bystander(gridcast::join());
    if (name == "lose-a-row") lose_a_row(gridcast::join());
    if (name == "blocking-memory") blocking_memory(gridcast::join(), detail);
    if (name == "small-requests") small_requests(gridcast::join());
    if (name == "differing-functions") differing_functions(gridcast::join());
    if (name == "slow-operation") slow_operation(gridcast::join(), detail);
    if (name == "odd-subgroups") odd_subgroups(gridcast::join());
    if (name == "many-communicators") many_communicators(gridcast::join());
    if (name == "find-again") find_again(gridcast::join());
    if (name == "without-new-threads") without_new_threads(gridcast::join());
    if (name == "raw-child") with_a_raw_child(gridcast::join());
    if (name == "stopped-leader") beside_a_stopped_leader(gridcast::join());
    if (name == "count-cuts") count_cuts(gridcast::join());
    for (int round = 0; name == "join-again" && round < 3; ++round) say(gridcast::join().barrier());
    if (name == "late-subgroup") late_subgroup(gridcast::join());
    if (name == "order-at-eviction") order_at_eviction(gridcast::join());
    if (name == "preview")
      say("rows " + std::to_string(
                        gridcast::preview(
                            {.settings = detail.empty()
                                             ? std::map<std::string, std::string>{}
                                             : std::map<std::string, std::string>{{"grid", detail}},
                             .exchange = {}})
                            .grid.rows));
  } catch (const std::exception& error) {
    say(std::string("thrown: ") + error.what());
  }
}

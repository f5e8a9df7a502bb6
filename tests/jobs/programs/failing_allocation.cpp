// usage: failing_allocation SCENE VICTIM N
//
// The Nth allocation that the victim's own thread makes inside the library fails. The program drops
// a step that throws, and goes on. Each step has other inputs, so a rank that is out of step makes
// a wrong sum. The victim may die.
#include <fcntl.h>
#include <gridcast/gridcast.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <gridcast/gridcast.hpp>
#include <map>
#include <thread>

namespace {

using gridcast::Collective;
using gridcast::Communicator;
using gridcast::Outcome;
using gridcast::Request;

constexpr int kSteps = 3;
using Field = std::array<long, 64>;

thread_local bool counts_allocations = false;
long allocations_until_failure = 0;
bool is_victim = false;
const Communicator* used_while_dying = nullptr;

void* allocate(std::size_t size) {
  if (counts_allocations && --allocations_until_failure == 0) {
    std::puts("an allocation failed");
    return nullptr;
  }
  return std::malloc(size);
}

// Only the first step is short of memory. The later ones show what that has done.
template <class Step>
void attempt(int step, Step body) {
  try {
    counts_allocations = is_victim && step == 0;
    body();
  } catch (const std::bad_alloc&) {
    std::puts("caught");
  }
  counts_allocations = false;
}

Field input(int step, int rank) {
  Field field{};
  field.fill(1000L * (step + 1) + rank);
  return field;
}

void judge(int step, std::span<const int> members, const Field& total) {
  long expected = 0;
  for (const int member : members) expected += input(step, member)[0];
  if (std::ranges::count(total, expected) == std::ssize(total)) return;
  std::printf("WRONG in step %d: %ld for %ld\n", step, total[0], expected);
}

void judge(int step, const Outcome& outcome, const Field& total) {
  if (outcome) judge(step, outcome.members(), total);
}

// Too large to be kept inside a std::function.
gridcast::Reduction<long> own_sum() {
  return gridcast::custom<long>([](long a, long b, const Field& zeros) { return a + b + zeros[0]; },
                                Field{});
}

void blocking(Communicator& world, int step) {
  Field field = input(step, world.rank());
  attempt(step, [&] { judge(step, world.allreduce(field, field, own_sum()), field); });
}

// Two at once, so that a lost answer of an operation could be taken for the other's.
void requests(Communicator& world, int step) {
  static std::array<std::optional<Communicator>, 2> parts;
  for (auto& part : parts) {
    // The victim comes first on its node, and so runs the node's operations.
    if (step == 0) part = world.split("part", 0, is_victim ? -1 : 0).communicator.value();
  }
  const gridcast::Reduction sum = own_sum();
  std::array<Field, 2> fields{};
  std::array<std::optional<Request>, 2> open;
  for (int i : {0, 1}) {
    fields[i] = input(2 * step + i, parts[i]->rank());
    attempt(step, [&] {
      open[i] =
          parts[i]->start(world.typed(Collective::allreduce, fields[i], fields[i], 0, {}, sum));
    });
  }
  while (open[0] || open[1]) {
    for (int i : {0, 1}) {
      attempt(step, [&] {
        const std::optional<Outcome> outcome = open[i] ? open[i]->test() : std::nullopt;
        if (!outcome) return;
        judge(2 * step + i, *outcome, fields[i]);
        open[i].reset();
      });
    }
    std::this_thread::yield();
  }
}

void split(Communicator& world, int step) {
  attempt(step, [&] {
    gridcast::Split all = world.split("a name that is too long to be kept inline", 0);
    if (!all.outcome) return;
    Field field = input(step, all.communicator->rank());
    judge(step, all.communicator->allreduce(field, field, gridcast::Op::sum), field);
  });
}

void subgroup(Communicator& world, int step) {
  static Communicator parent = world.duplicate("parent").communicator.value();
  const std::string name = "a name that is too long to be kept inline, " + std::to_string(step);
  attempt(step, [&] {
    gridcast::Split all = parent.subgroup(name, std::array{0, 1, 2, 3, 4, 5});
    if (!all.outcome) return;
    Field field = input(step, all.communicator->rank());
    judge(step, all.communicator->allreduce(field, field, gridcast::Op::sum), field);
  });
}

void statistics(Communicator& world, int step) {
  attempt(step, [&] { world.statistics(); });
  world.statistics();
  blocking(world, step + 1);
}

void abandon(Communicator& world, int step) {
  if (is_victim && step == 0) {
    attempt(step, [&] { world.abandon(); });
    world.abandon();
  }
  blocking(world, step + 1);
}

// The victim's node leaves the map and comes back. The others sum until it has, or has died.
void rejoin(Communicator& world, int step) {
  if (step > 0) return;
  std::optional<Communicator> part = world.duplicate("part").communicator.value();
  const bool returns = world.rank() / 2 == 1;
  if (returns) {
    world.abandon();
    for (part.reset(); !part;) {
      attempt(step, [&] {
        world = world.rejoin();
        part = world.reopen("part");
        if (!part) std::puts("WRONG: a communicator is lost");
        if (!part) std::terminate();
      });
    }
  }
  for (bool is_over = false; !is_over;) {
    std::array<int, 1> over = {returns || ::access("died", F_OK) == 0 ? 1 : 0};
    is_over = part->allreduce(over, over, gridcast::Op::max) && over[0] == 1;
  }
  blocking(*part, 1);
}

void add(void* into, const void* from, std::size_t count, void* /*context*/) {
  for (std::size_t i = 0; i < count; ++i) {
    static_cast<long*>(into)[i] += static_cast<const long*>(from)[i];
  }
}

// A refused call, and then a sum that is polled.
void in_c(gridcast_comm* world, int step) {
  Field field = input(step, gridcast_rank(world));
  Field unused{};
  gridcast_call call{};
  call.collective = GRIDCAST_ALLREDUCE;
  call.type = GRIDCAST_I64;
  call.op = GRIDCAST_CUSTOM;
  call.combine = add;
  call.input_bytes = call.output_bytes = sizeof field;
  gridcast_status status{};
  for (Field* data : {&unused, &field}) {
    call.input = call.output = data->data();
    attempt(step, [&] {
      gridcast_request* request = nullptr;
      status = data == &field ? gridcast_start(world, &call, &request)
                              : gridcast_refuse(world, &call, "a reason of some length", &request);
      if (request == nullptr) return;
      while ((status = gridcast_test(&request)) == GRIDCAST_PENDING) std::this_thread::yield();
      if (request != nullptr) std::puts("WRONG: a request is neither pending nor over");
    });
    if (status == GRIDCAST_SYSTEM_ERROR) std::puts("WRONG: a call has no outcome");
  }
  const gridcast_ranks members = gridcast_last_outcome()->members;
  if (status == GRIDCAST_OK) judge(step, {members.ranks, members.count}, field);
}

}  // namespace

void* operator new(std::size_t size) {
  if (void* const memory = allocate(size)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*size*/) noexcept {
  std::free(memory);
}

int main(int /*argc*/, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  // A death, with no core file. A handler may take its time, while other threads make calls.
  std::set_terminate([] {
    for (int call = 0; call < 10 && used_while_dying != nullptr; ++call) {
      std::thread([] { used_while_dying->statistics(); }).detach();
      ::usleep(3'000);
    }
    ::creat("died", 0600);
    ::_exit(3);
  });
  const std::string scene = argv[1];
  is_victim = std::string(argv[2]) == std::getenv("GRIDCAST_RANK");
  allocations_until_failure = std::atol(argv[3]);
  const std::map<std::string, void (*)(Communicator&, int)> scenes = {
      {"blocking", blocking},     {"requests", requests}, {"split", split},  {"subgroup", subgroup},
      {"statistics", statistics}, {"abandon", abandon},   {"rejoin", rejoin}};
  if (scene == "join") {
    std::optional<Communicator> world;
    try {
      attempt(0, [&] { world = gridcast::join(); });
    } catch (const gridcast::JoinError&) {
      counts_allocations = false;
    }
    if (world) blocking(*world, 1);
    std::puts("done");
    ::_exit(0);
  } else if (scene == "c") {
    gridcast_comm* world = nullptr;
    if (gridcast_join(nullptr, &world) != GRIDCAST_OK) return 2;
    for (int step = 0; step < kSteps; ++step) in_c(world, step);
  } else {
    static Communicator world = gridcast::join();
    static const Communicator first_world = world;
    if (std::getenv("DIES_SLOWLY") != nullptr) used_while_dying = &first_world;
    for (int step = 0; step < kSteps; ++step) scenes.at(scene)(world, step);
  }
  std::puts("done");
}

// usage: planners_memory, on four ranks. They drop plans in each way that there is, and fail if any
// thread but the planning one has freed a block of that thread's. To do so takes the lock of its
// arena, which it may hold for as long as it waits for CPU.
#include <sys/prctl.h>

#include <atomic>
#include <csignal>
#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <vector>

namespace {

struct alignas(std::max_align_t) Header {
  bool is_planners = false;
};

std::atomic<int> planners_blocks = 0;
std::atomic<int> freed_by_others = 0;

bool is_planning_thread() {
  char name[16] = {};
  ::prctl(PR_GET_NAME, name);
  return std::strcmp(name, "gridcast-plan") == 0;
}

void* allocate(std::size_t size) {
  auto* const header = static_cast<Header*>(std::malloc(sizeof(Header) + size));
  if (header == nullptr) std::abort();
  header->is_planners = is_planning_thread();
  planners_blocks += header->is_planners ? 1 : 0;
  return header + 1;
}

[[gnu::noinline]] void release(void* memory) {
  if (memory == nullptr) return;
  Header* const header = static_cast<Header*>(memory) - 1;
  if (header->is_planners && !is_planning_thread()) ++freed_by_others;
  std::free(header);
}

bool sum(gridcast::Communicator& ranks, std::size_t count) {
  std::vector<double> ones(count, 1);
  return static_cast<bool>(ranks.allreduce(ones, ones, gridcast::Op::sum));
}

}  // namespace

void* operator new(std::size_t size) { return allocate(size); }
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return allocate(size);
}
void operator delete(void* memory) noexcept { release(memory); }
void operator delete(void* memory, std::size_t /*size*/) noexcept { release(memory); }

int main() {
  gridcast::Communicator world = gridcast::join();
  for (std::size_t count = 1; count < 50'000; count += 1000) {  // More plans than are kept.
    if (!sum(world, count)) return 2;
  }
  {
    auto [split, half] = world.split("half", world.rank() / 2);
    if (!split || !sum(*half, 10'000)) return 2;
  }
  if (!world.barrier()) return 2;
  if (world.rank() == 3) std::raise(SIGKILL);
  if (sum(world, 70'000) || !sum(world, 70'000) || planners_blocks == 0) return 2;
  std::cout << freed_by_others << " of the planner's blocks were freed elsewhere" << std::endl;
  return freed_by_others == 0 ? 0 : 1;
}

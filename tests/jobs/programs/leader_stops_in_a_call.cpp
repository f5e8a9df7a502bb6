// usage: leader_stops_in_a_call read|write [custom|shared]. Rank 2 stops halfway through reading
// the node's inputs, or writing its outputs. Rank 3 then abandons the call, and uses its buffers
// for other things. With `shared` its request has copies, and it makes another that could be given
// them.
#include <algorithm>
#include <atomic>
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

#include "trap.hpp"

namespace {

using namespace std::chrono_literals;

constexpr long kOtherUse = 1000;

std::atomic<bool> has_abandoned = false;

void insist(bool is_right, const char* what) {
  if (!is_right) std::cout << "WRONG: " << what << std::endl;
}

bool all_are(const std::vector<long>& numbers, long value) {
  return std::ranges::count(numbers, value) == std::ssize(numbers);
}

}  // namespace

int main(int count, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  std::cout << "joined" << std::endl;
  if (!world.barrier()) return 2;
  std::vector<long> ones(200'000, 1);
  std::vector<long> total(ones.size());
  gridcast::Call call = world.typed(gridcast::Collective::allreduce, ones, total);
  const std::string kind = count > 2 ? arguments[2] : "";
  call.zero_copy = kind != "shared" || world.rank() != 3;
  if (world.rank() == 2)
    set_trap(std::string(arguments[1]) == "read" ? ones : total, [] { std::raise(SIGSTOP); });
  if (kind == "custom") {
    call.op = gridcast::Op::custom;
    call.combine = [](void* into, const void* from, std::size_t elements) {
      insist(!has_abandoned, "an abandoned operation ran");
      for (std::size_t i = 0; i < elements; ++i) {
        static_cast<long*>(into)[i] += static_cast<const long*>(from)[i];
      }
    };
  }
  gridcast::Request request = world.start(call);
  if (world.rank() == 3) {
    while (::access("go", F_OK) != 0) std::this_thread::sleep_for(5ms);
    request.abandon();
    has_abandoned = true;
    std::ranges::fill(ones, kOtherUse);
    if (kind == "shared") insist(!world.start(call).wait(), "a call after abandoning");
    std::ranges::fill(total, kOtherUse);
    std::cout << "abandoned" << std::endl;
  }
  const gridcast::Outcome sum = request.wait();
  insist(!sum || all_are(total, world.size()), "the sum");
  for (long some_rejoined = 0; some_rejoined == 0;) {
    std::array<long, 1> rejoined = {world.rejoined() ? 1 : 0};
    const gridcast::Outcome asked = world.allreduce(rejoined, rejoined, gridcast::Op::max);
    if (needs_rejoin(asked.error())) world = world.rejoin();
    if (asked) some_rejoined = rejoined[0];
  }
  if (world.rank() == 3) insist(all_are(total, kOtherUse), "an abandoned output was written");
  has_abandoned = false;
  std::ranges::fill(ones, 1);
  insist(world.run(call) && all_are(total, world.size()), "the sum after rejoining");
  std::cout << "returned" << std::endl;
}

// usage: evicted_in_order RANK. That rank ends its node's incarnation while a sum's custom
// operation runs, so the sum stays open until the operation returns. Then it begins more calls.
#include <unistd.h>

#include <atomic>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;

std::atomic<bool> is_running = false;
std::atomic<bool> may_return = false;

void insist(bool is_right, const char* what) {
  if (!is_right) std::cout << "WRONG: " << what << std::endl;
}

bool is_evicted(const gridcast::Outcome& outcome) {
  return outcome.error() == gridcast::Error::evicted;
}

}  // namespace

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  // A node's operation runs on its first member, so a local rank needs a group without its leader.
  const int slot = world.rank() % world.grid().ranks_per_node;
  gridcast::Communicator peers = world.split("peers", slot).communicator.value();
  const int struck = std::stoi(arguments[1]);
  may_return = world.rank() != struck;
  const std::vector<long> ones(100'000, 1);
  std::vector<long> total(ones.size());
  gridcast::Call call = peers.typed(gridcast::Collective::allreduce, ones, total);
  call.op = gridcast::Op::custom;
  call.combine = [](void*, const void*, std::size_t) {
    is_running = true;
    while (!may_return) std::this_thread::sleep_for(1ms);
  };
  gridcast::Request first = peers.start(call);
  while (world.rank() != struck) ::pause();  // A leader's exit would end its local rank.
  while (!is_running) std::this_thread::sleep_for(1ms);
  world.abandon();

  std::array<long, 1> output = {1};
  call = peers.typed(gridcast::Collective::allreduce, std::span(ones).first(1), output);
  call.zero_copy = true;
  gridcast::Request second = peers.start(call);
  gridcast::Request third = peers.start({});
  insist(!third.test() && !second.test(), "a later call is over");
  insist(output[0] == 1, "a later call's output is written");
  insist(!first.test(), "the first call is over while its operation runs");
  insist(is_evicted(world.barrier()), "another communicator's call");
  may_return = true;
  insist(is_evicted(third.wait()), "the last call's outcome");
  insist(first.test() && second.test(), "an earlier call is open");
  insist(is_evicted(first.wait()) && is_evicted(second.wait()), "an earlier call's outcome");
  insist(output[0] == 0, "a failure's output");
  std::cout << "returned" << std::endl;
  return 1;
}

// Leaves two jobs in turn, and keeps the communicators of both.
#include <gridcast/gridcast.hpp>
#include <iostream>

namespace {

// The first rank's call stays open, since the others wait for it elsewhere.
void try_to_leave_with_a_call_open(gridcast::Communicator& world) {
  gridcast::Communicator other = world.duplicate("other").communicator.value();
  std::optional<gridcast::Request> request;
  if (world.rank() == 0) {
    request = world.start({});
    try {
      world.leave();
    } catch (const std::invalid_argument& refusal) {
      std::cout << refusal.what() << '\n';
    }
  }
  if (!other.barrier() || !(request ? request->wait() : world.barrier())) gridcast::abort(2);
}

}  // namespace

int main() {
  gridcast::Communicator first = gridcast::join();
  try_to_leave_with_a_call_open(first);
  first.leave();
  first.leave();
  gridcast::Communicator second = gridcast::join();
  std::cout << name(first.barrier().error()) << " and " << name(second.barrier().error()) << '\n';
  second.leave();
}

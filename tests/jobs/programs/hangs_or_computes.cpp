// Rank 0 makes no call for a while. The first argument says what goes on meanwhile:
//
//   deadline   it hangs, and the others repeat a barrier that misses its deadline
//   request    it hangs with a request open, and the others wait in a barrier
//   computing  all compute for 8 s, and the others have a request open
//   serving    it waits in a barrier, and the others compute for 8 s
//   waiting    it hangs, the others start a request, 1 and 2 wait for that, and 3 computes for 10 s
//   testing    likewise, but they keep testing it
//
// Rank 1 says how its barrier ends.
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

using namespace std::chrono_literals;

int main(int /*argc*/, char** argv) {
  const std::string story = argv[1];
  gridcast::Communicator world = gridcast::join();
  gridcast::Communicator aside = world.duplicate("aside").communicator.value();
  std::optional<gridcast::Request> request;
  if (story == (world.rank() == 0 ? "request" : "computing"))
    request = aside.start(gridcast::Call{});
  if ((story == "waiting" || story == "testing") && world.rank() != 0) {
    request = aside.start(gridcast::Call{});
    if (world.rank() == 3) {
      std::this_thread::sleep_for(10s);
      std::cout << "rank 3 has computed" << std::endl;
    }
    while (story == "testing" && !request->test()) std::this_thread::sleep_for(10ms);
    return request->wait() ? 1 : 0;
  }
  if (story == "deadline") world.set_deadline(1s);
  if (world.rank() == 0) std::cout << "rank 0 stops calling" << std::endl;
  if (story == "computing" || story == "serving") {
    std::this_thread::sleep_for(story == "serving" && world.rank() == 0 ? 0s : 8s);
  } else if (world.rank() == 0) {
    std::this_thread::sleep_for(1h);
  }
  gridcast::Outcome outcome = world.barrier();
  while (outcome.error() == gridcast::Error::deadline_missed) outcome = world.barrier();
  if (world.rank() == 1) std::cout << "at last, " << outcome << std::endl;
  return (request ? request->wait() : aside.barrier()) ? 0 : 1;
}

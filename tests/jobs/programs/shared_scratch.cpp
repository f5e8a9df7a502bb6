// usage: shared_scratch MODE. A sum and a maximum are open at once, on two communicators, and their
// operations keep an operand in the same variable. The mode says what the sum's does meanwhile.
//
//   computes   It computes for 2 s.
//   sleeps     It sleeps for 2 s, once.
//   dozes      It sleeps for 20 ms at each of 100 elements, and so does the other.
//   locks      It waits for a lock, which the program holds until the maximum is known.
//   spins      It computes until the maximum is known.
//   polls      It polls until the maximum is known, whose operation lasts for two polls.
//   dirties    It sleeps for 4 s or until the maximum is known, which expects the variable cleared.
//   throws     It sleeps likewise, once, and the program throws and catches.
//   destroys   Likewise, but the exception destroys what its table was copied from.
#include <atomic>
#include <future>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <mutex>
#include <thread>

namespace {

using namespace std::chrono_literals;
using gridcast::Communicator;

std::string mode;
std::atomic<long> scratch = 0;
std::promise<void> found_maximum;
const std::future<void> maximum = found_maximum.get_future();
std::atomic<bool> has_maximum = false;
std::atomic<int> polls_left = 1000;
std::timed_mutex program_lock;
std::atomic<bool> is_to_sleep_once = false;
std::atomic<bool> has_thrown = false;
std::atomic<long> junk = 0;

void compute_for(std::chrono::seconds longest) {
  const auto latest = std::chrono::steady_clock::now() + longest;
  while (std::chrono::steady_clock::now() < latest) {
    if (has_maximum) return;
  }
  if (mode == "spins") std::cout << "HELD UP" << std::endl;
}

void poll() {
  for (; polls_left > 0 && !has_maximum; --polls_left) std::this_thread::sleep_for(5ms);
  if (polls_left == 0) std::cout << "HELD UP" << std::endl;
}

void wait_for_lock() {
  const std::unique_lock lock(program_lock, std::chrono::system_clock::now() + 8s);
  if (!lock) std::cout << "HELD UP" << std::endl;
}

void throw_and_catch() try {
  throw std::runtime_error("a file is missing");
} catch (const std::exception&) {
  if (mode == "destroys") junk = 1;
  has_thrown = true;
  has_thrown.notify_all();
}

long add(long left, long right, long offset) {
  const bool sleeps_now = is_to_sleep_once.exchange(false);
  scratch = left;
  if (mode == "computes") compute_for(2s);
  if (mode == "spins") compute_for(8s);
  if (mode == "polls") poll();
  if (mode == "sleeps") std::this_thread::sleep_for(2s);
  if (sleeps_now) has_thrown.wait(false);
  if (mode == "dirties" || sleeps_now) maximum.wait_for(4s);
  if (mode == "dozes") std::this_thread::sleep_for(20ms);
  if (mode == "locks") wait_for_lock();
  return scratch.exchange(0) + right + offset;
}

long larger(long left, long right) {
  mode == "dirties" ? scratch += left : scratch = left;
  if (mode == "dozes") std::this_thread::sleep_for(20ms);
  for (const int last = std::max(polls_left - 2, 0); mode == "polls" && polls_left > last;) {
    std::this_thread::sleep_for(1ms);
  }
  return std::max(scratch.exchange(0), right);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  mode = arguments[1];
  const bool throws = mode == "throws" || mode == "destroys";
  Communicator world = gridcast::join();
  is_to_sleep_once = throws && world.rank() == 0;
  Communicator other = world.duplicate("other").communicator.value();
  const std::size_t count = mode == "dozes" ? 100 : 1;
  std::vector<long> sums(count, 1000);
  std::vector<long> maxima(count, 7);
  std::unique_lock lock(program_lock);
  gridcast::Request sum = world.start(world.typed(gridcast::Collective::reduce, sums, sums, 0, {},
                                                  gridcast::custom<long>(add, junk.load())));
  while (world.rank() == 0 && scratch == 0) std::this_thread::sleep_for(1ms);
  if (world.rank() == 0 && throws) throw_and_catch();
  if (!other.reduce(maxima, maxima, gridcast::custom<long>(larger), 0)) return 2;
  has_maximum = true;
  found_maximum.set_value();
  lock.unlock();
  if (!sum.wait()) return 2;
  if (world.rank() != 0) return 0;
  const bool is_right = sums == std::vector(count, 2000L) && maxima == std::vector(count, 7L);
  std::cout << (is_right ? "it is right" : "it is WRONG") << std::endl;
}

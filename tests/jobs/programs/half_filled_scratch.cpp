// usage: half_filled_scratch destroys|keeps|owns. Rank 0 throws in the middle of a use of its
// operation, which goes on once the exception has been caught. Unless it `keeps` the weight, that
// destroys it. An operation that `owns` the weight has a copy, and any other reads the global.
#include <atomic>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;

std::vector<long> terms;  // Each use leaves it empty.
std::atomic<long> weight = 1;
std::atomic<bool> has_begun = false;
std::atomic<bool> may_go_on = false;

long add(long left, long right, std::optional<long> own_weight) {
  terms.insert(terms.end(), {left, right});
  if (!has_begun.exchange(true)) {
    while (!may_go_on) std::this_thread::sleep_for(1ms);
  }
  long sum = 0;
  for (const long term : terms) sum += own_weight.value_or(weight) * term;
  terms.clear();
  return sum;
}

}  // namespace

int main(int /*count*/, char** arguments) {
  gridcast::Communicator world = gridcast::join();
  const std::vector<long> mine{world.rank() + 3};
  std::vector<long> total(1);
  const std::string mode = arguments[1];
  const auto own_weight = mode == "owns" ? std::optional<long>(weight) : std::nullopt;
  may_go_on = world.rank() != 0;
  gridcast::Request sum = world.start(world.typed(gridcast::Collective::allreduce, mine, total, 0,
                                                  {}, gridcast::custom<long>(add, own_weight)));
  if (world.rank() == 0) {
    while (!has_begun) std::this_thread::sleep_for(1ms);
    try {
      throw std::runtime_error("the model has failed");
    } catch (const std::exception&) {
      if (mode != "keeps") weight = 0;
    }
    may_go_on = true;
  }
  std::cout << (!sum.wait()     ? "it failed"
                : total[0] == 7 ? "it is right"
                                : "it is WRONG")
            << std::endl;
}

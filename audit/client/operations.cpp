// The ranks of ../pieces/operations.py: requests whose custom operations own, borrow or do neither.
#include <algorithm>
#include <fstream>
#include <future>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using gridcast::Communicator;
using gridcast::custom;

struct Summer {
  Communicator world = gridcast::join();
  std::vector<int> mine = std::vector<int>(100'000, 1);
  std::vector<int> total = std::vector<int>(mine.size(), -1);

  gridcast::Request start(const gridcast::Reduction<int>& op) {
    return world.start(
        Communicator::typed(gridcast::Collective::allreduce, mine, total, 0, {}, op));
  }

  void say(std::string_view what, const gridcast::Outcome& outcome) {
    if (std::ranges::count(total, outcome ? world.size() : 0) != std::ssize(total)) {
      std::cout << "WRONG\n";
    }
    std::cout << what << ": " << name(outcome.error());
    for (const int rank : outcome.culprits()) std::cout << ' ' << rank;
    std::cout << std::endl;
    std::ranges::fill(total, -1);
  }
};

void forms(Summer& summer) {
  int one = 1;
  const auto plain = custom<int>([](int a, int b) { return a + b; }, "sum");
  const auto refers = [&one](int a, int b) { return a + one * b; };
  const auto copies = [one](int a, int b) { return a + one * b; };
  const auto try_on_rank_3 = [&](std::string_view what, const gridcast::Reduction<int>& op) {
    summer.say(what, summer.start(summer.world.rank() == 3 ? op : plain).wait());
  };
  try_on_rank_3("reference", custom<int>(refers, "sum"));
  try_on_rank_3("value", custom<int>(copies, "sum"));
  try_on_rank_3("function", custom<int>(std::function<int(int, int)>(refers), "sum"));
  try_on_rank_3("wrapper", custom<int>(std::ref(refers), "sum"));
  try_on_rank_3("borrowing", custom<int>(refers, "sum").borrowing());
  summer.say("blocking", summer.world.allreduce(summer.mine, summer.total, custom<int>(refers)));
  summer.world.set_zero_copy(true);
  try_on_rank_3("zero_copy", custom<int>(refers, "sum"));
}

// The last rank calls only once an exception has destroyed all the others' tables.
void doomed_tables(Summer& summer) {
  struct Weights {
    std::vector<int> values = std::vector<int>(100'000, 1);
    ~Weights() { std::fill_n(static_cast<volatile int*>(values.data()), values.size(), 77); }
  };
  const auto weigh = [](int a, int b, const auto& weights) { return a + weights[b] * b; };
  Communicator side = *summer.world.duplicate("side").communicator;
  const bool is_last = side.rank() == side.size() - 1;
  for (const bool as_span : {false, true}) {
    if (is_last && !side.barrier()) return;
    std::optional<gridcast::Request> request;
    try {
      const Weights weights;
      request = summer.start(as_span ? custom<int>(weigh, std::span(weights.values))
                                     : custom<int>(weigh, weights.values));
      throw std::runtime_error("planted");
    } catch (const std::runtime_error&) {
      if (!is_last && !side.barrier()) return;
      summer.say("table", request->wait());
    }
  }
}

// A correct program that no clone of the process could follow: its operation needs another thread,
// and an open file.
void harmless_exception(Summer& summer) {
  std::ifstream zeros("/dev/zero");
  const std::shared_future<int> one = std::async(std::launch::async, [] {
    std::this_thread::sleep_for(300ms);
    return 1;
  });
  const auto add = [&](int a, int b) { return a + one.get() * b + zeros.get(); };
  gridcast::Request request = summer.start(custom<int>(add).borrowing());
  try {
    throw std::runtime_error("unrelated");
  } catch (const std::runtime_error&) {
    summer.say("sum", request.wait());
  }
}

}  // namespace

int main(int /*argc*/, char** argv) {
  Summer summer;
  const std::string_view story = argv[1];
  if (story == "forms") forms(summer);
  if (story == "doomed-tables") doomed_tables(summer);
  if (story == "harmless-exception") harmless_exception(summer);
}

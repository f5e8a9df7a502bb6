// usage: owned_operations SCENE. Each scene is a function below, and prints what is wrong.
#include <algorithm>
#include <array>
#include <future>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <list>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace {

using gridcast::Call;
using gridcast::Collective;
using gridcast::Communicator;
using gridcast::custom;
using gridcast::Outcome;
using Field = std::vector<long>;
using Sum = gridcast::Reduction<long>;

constexpr long kJunk = 1000;

void expect(bool holds, std::string_view what) {
  if (!holds) std::cout << "WRONG: " << what << '\n';
}

long add(long left, long right) { return left + right; }

void add_bytes(void* into, const void* from, std::size_t count) {
  custom<long>(add).combine(into, from, count);
}

struct Job {
  Communicator world = gridcast::join();
  Communicator other = world.duplicate("other").communicator.value();
  Field mine;
  Field total;

  Call call(const Sum& operation, std::size_t count = 100) {
    mine.assign(count, 1);
    total.assign(count, kJunk);
    return Communicator::typed(Collective::allreduce, mine, total, 0, {}, operation);
  }

  bool has(long value) const { return std::ranges::count(total, value) == std::ssize(total); }

  // The sum waits behind a barrier, which rank 0 joins only once the others have done `meanwhile`.
  Outcome start(
      const Call& call, const std::function<void()>& meanwhile = [] {}) {
    if (world.rank() == 0) expect(bool(other.barrier()), "a barrier");
    gridcast::Request gate = world.start({});
    gridcast::Request request = world.start(call);
    if (world.rank() != 0) {
      meanwhile();
      expect(bool(other.barrier()), "a barrier");
    }
    expect(bool(gate.wait()), "a barrier");
    return request.wait();
  }
};

void captureless(Job& job) {
  for (const Sum& operation : std::initializer_list<Sum>{
           custom<long>(add), custom<long>(std::ref(add)), custom<long>(std::plus()),
           custom<long>([&](long left, long right) { return left + right; }),
           custom<unsigned long>(std::plus()), gridcast::Reduction(add_bytes)}) {
    expect(job.start(job.call(operation)) && job.has(job.world.size()), "a sum");
  }
}

template <class Table>
void sum_with(Job& job, const Table& table, const std::function<void()>& spoil) {
  const auto weighted = [](long left, long right, const auto& weights) {
    if constexpr (std::is_integral_v<Table>) {
      return weights * (left + right);
    } else {
      return *std::begin(weights) * (left + right);
    }
  };
  expect(job.start(job.call(custom<long>(weighted, table)), spoil) && job.has(job.world.size()),
         typeid(Table).name());
}

void tables(Job& job) {
  long number = 1;
  sum_with(job, number, [&] { number = kJunk; });
  Field vector(100'000, 1);
  sum_with(job, vector, [&] { vector[0] = kJunk; });
  sum_with(job, std::span(vector).subspan(1), [&] { vector[1] = kJunk; });
  long plain[2] = {1, 1};
  sum_with(job, plain, [&] { plain[0] = kJunk; });
  std::list<long> list = {1};
  sum_with(job, list, [&] { list.front() = kJunk; });
  std::string text = "\1";
  sum_with(job, text, [&] { text[0] = 'x'; });

  // One function matches itself, in whatever form a rank has its table, and no other.
  const auto first = [](long left, long right, std::span<const long> ones) {
    return ones[1] * (left + right);
  };
  const auto second = [](long left, long right, std::span<const long> /*ones*/) {
    return left * right;
  };
  const bool is_odd = job.world.rank() == 1;
  plain[0] = 1;
  const Sum usual = custom<long>(first, plain);
  expect(job.start(job.call(is_odd ? custom<long>(first, Field(2, 1)) : usual)) &&
             job.has(job.world.size()),
         "two forms of one table");
  expect(job.start(job.call(is_odd ? custom<long>(second, plain) : usual)).error() ==
             gridcast::Error::mismatch,
         "two functions");
}

// Only rank 1 forgets to say that it borrows.
void captures(Job& job) {
  const Field ones(1, 1);
  const auto by_reference = [&](long left, long right) { return ones[0] * (left + right); };
  const auto by_value = [ones](long left, long right) { return ones[0] * (left + right); };
  const auto beside_a_table = [&](long left, long right, long one) {
    return one * by_reference(left, right);
  };
  const auto on_bytes = [&](void* into, const void* from, std::size_t count) {
    add_bytes(into, from, count * ones.size());
  };
  const bool forgets = job.world.rank() == 1;
  for (const Sum& operation : std::initializer_list<Sum>{
           custom<long>(by_reference), custom<long>(by_value), custom<long>(std::cref(by_value)),
           custom<long>(std::function(by_reference)), custom<long>(beside_a_table, 1L),
           gridcast::Reduction(on_bytes)}) {
    for (const bool zero_copy : {false, true}) {
      Call call = job.call(forgets ? operation : operation.borrowing());
      call.zero_copy = zero_copy;
      const Outcome outcome = job.start(call);
      expect(outcome.error() == gridcast::Error::refused && outcome.culprits() == std::vector{1},
             "a refusal");
      for (const char* const advice : {"custom<T>(f, table)", ".borrowing()"}) {
        expect(outcome.reason().find(advice) != std::string::npos, advice);
      }
      expect(job.has(0) && job.mine[0] == 1, "the buffers after a refusal");
    }
    expect(job.start(job.call(operation.borrowing())) && job.has(job.world.size()), "borrowing");
    expect(job.world.run(job.call(operation.borrowing())) && job.has(job.world.size()),
           "a blocking call");
  }
}

void threads(Job& job) {
  const Field ones(1, 1);
  const Sum sum = custom<long>([&](long left, long right) { return ones[0] * (left + right); });
  const auto is_summed = [&](const Sum& operation) {
    return job.world.run(job.call(operation)) && job.has(job.world.size());
  };
  const auto expect_refusal = [&] {
    const Outcome outcome = job.world.run(job.call(sum));
    expect(outcome.error() == gridcast::Error::refused &&
               outcome.reason().ends_with("gridcast_run_with()"),
           "a refusal");
    expect(is_summed(sum.borrowing()), "borrowing");
  };
  std::jthread(expect_refusal).join();
  std::promise<void> may_end;
  std::jthread idle([&] { may_end.get_future().wait(); });
  expect_refusal();
  may_end.set_value();
  idle.join();
  // The kernel lists a thread for a moment after it has been joined.
  for (int round = 0; round < 1000; ++round) {
    std::jthread([] {}).join();
    expect(is_summed(job.world.rank() == 0 ? sum.borrowing() : sum), "a call with no other thread");
  }
}

// Only a request that has not copied its input can see it change, which no real program should do.
// A local rank copies a short one in any case.
void declined_copies(Job& job) {
  for (const bool zero_copy : {true, false}) {
    job.world.set_zero_copy(zero_copy);
    for (int calls = 0; calls < 2; ++calls) {
      const Outcome outcome =
          job.start(job.call(gridcast::Op::sum, 10'000), [&] { std::ranges::fill(job.mine, 0); });
      expect(outcome && job.has(zero_copy ? 1 : job.world.size()), "the input that was read");
    }
  }
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string, void (*)(Job&)> scenes = {{"captureless", captureless},
                                                        {"tables", tables},
                                                        {"threads", threads},
                                                        {"captures", captures},
                                                        {"declined_copies", declined_copies}};
  Job job;
  scenes.at(arguments[1])(job);
  std::cout << "done\n";
}

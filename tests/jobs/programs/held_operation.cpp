// A custom operation does not return until calls that do not need it have.
//
//   same-rank RANK   That rank runs it, polls the call, and sums on another communicator.
//   borrowed         The last rank of a 3x3 mesh runs it, under a plan that borrows links, and the
//                    first row sums.
//   briefly          Likewise, but each of its many uses gives up waiting after 200 ms.
//   order RANK       The call misses a deadline meanwhile. Neither that outcome nor the next call's
//                    bytes may come before the operation has returned.
//   again RANK       That rank sums on another communicator with the same operation, which must
//                    wait for its turn, however long that takes.
#include <unistd.h>

#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

using namespace std::chrono_literals;
using gridcast::Collective;
using gridcast::Communicator;
using gridcast::Request;

void wait_for_file(const char* name) {
  while (::access(name, F_OK) != 0) std::this_thread::sleep_for(2ms);
}

void make_file(const char* name) { const std::ofstream file(name); }

void require(bool holds, const char* what) {
  if (holds) return;
  std::cout << "WRONG: " << what << std::endl;
  gridcast::abort();
}

Request start_held_sum(Communicator& on, bool is_holder, std::vector<long>& field) {
  const auto add = [is_holder](long left, long right) {
    if (is_holder && ::access("released", F_OK) != 0) {
      make_file("held");
      wait_for_file("released");
    }
    return left + right;
  };
  return on.start(on.typed(Collective::allreduce, field, field, 0, {},
                           gridcast::custom<long>(add).borrowing()));
}

void count_ranks(Communicator& on, const gridcast::Reduction<long>& sum) {
  std::array<long, 1> count = {1};
  require(on.allreduce(count, count, sum) && count[0] == on.size(), "the other sum failed");
}

void on_the_same_rank(Communicator& world, int holder, bool misses_deadline) {
  const bool is_holder = world.rank() == holder;
  // Its node's first rank in a communicator runs the node's operations.
  Communicator held = world.split("held", 0, is_holder ? -1 : 0).communicator.value();
  Communicator other = world.split("other", 0, is_holder ? -1 : 0).communicator.value();
  std::vector<long> field(1, 1);
  const bool is_late = misses_deadline && world.rank() == world.size() - 1;
  if (is_late) {
    wait_for_file("held");
    held.set_deadline(0s);
  }
  Request sum = start_held_sum(held, is_holder, field);
  held.set_deadline(std::nullopt);
  std::array<long, 1> word = {held.rank() == 3 ? 7 : 0};
  gridcast::Call call = held.typed(Collective::broadcast, word, word, 3);
  call.zero_copy = true;
  Request next = held.start(call);
  wait_for_file("held");
  if (is_late) require(!sum.wait(), "the deadline was met");
  count_ranks(other, gridcast::Op::sum);  // A custom operation would wait for its turn.
  if (is_holder) {
    require(!sum.wait_for(200ms), "an outcome came while its operation ran");
    require(word[0] == 0, "the next call's bytes came first");
    make_file("released");
  }
  require(misses_deadline ? !sum.wait() : sum.wait() && field[0] == world.size(), "the held sum");
  require(next.wait() && word[0] == 7, "the next call failed");
}

void with_the_same_operation(Communicator& world, int holder) {
  const bool is_holder = world.rank() == holder;
  Communicator held = world.split("held", 0, is_holder ? -1 : 0).communicator.value();
  Communicator other = world.split("other", 0, is_holder ? -1 : 0).communicator.value();
  std::vector<long> field(1, 1);
  std::vector<long> count(1, 1);
  Request sum = start_held_sum(held, is_holder, field);
  wait_for_file("held");
  Request next = start_held_sum(other, false, count);
  if (is_holder) {
    require(!next.wait_for(3s), "the operation ran twice at once");
    make_file("released");
  }
  require(next.wait() && count[0] == world.size(), "the other sum");
  require(sum.wait() && field[0] == world.size(), "the held sum");
}

void under_borrowed_links(Communicator& world) {
  Communicator row = world.split_rows().communicator.value();
  std::vector<long> field(1 << 17, 1);
  Request sum = start_held_sum(world, world.rank() == world.size() - 1, field);
  wait_for_file("held");
  if (world.rank() < row.size()) count_ranks(row, gridcast::custom<long>(std::plus()));
  if (world.rank() == 0) make_file("released");
  require(sum.wait() && field == std::vector<long>(field.size(), world.size()), "the held sum");
}

void briefly_under_borrowed_links(Communicator& world) {
  Communicator row = world.split_rows().communicator.value();
  const bool is_holder = world.rank() == world.size() - 1;
  bool was_released = false;
  const gridcast::Reduction add(
      [&](void* into, const void* from, std::size_t count) {
        if (is_holder && !was_released) {
          make_file("held");
          std::this_thread::sleep_for(200ms);
          was_released = ::access("released", F_OK) == 0;
        }
        for (std::size_t i = 0; i < count; ++i)
          static_cast<long*>(into)[i] += static_cast<const long*>(from)[i];
      },
      "add");
  std::vector<long> field(1 << 21, 1);
  Request sum =
      world.start(world.typed(Collective::allreduce, field, field, 0, {}, add.borrowing()));
  wait_for_file("held");
  if (world.rank() < row.size()) count_ranks(row, gridcast::Op::sum);
  if (world.rank() == 0) make_file("released");
  require(sum.wait() && field == std::vector<long>(field.size(), world.size()), "the held sum");
  require(!is_holder || was_released, "the first row waited for all uses of the operation");
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string mode = argv[1];
  Communicator world = gridcast::join();
  if (mode == "borrowed") {
    under_borrowed_links(world);
  } else if (mode == "briefly") {
    briefly_under_borrowed_links(world);
  } else if (mode == "again") {
    with_the_same_operation(world, std::stoi(argv[2]));
  } else {
    on_the_same_rank(world, std::stoi(argv[2]), mode == "order");
  }
}

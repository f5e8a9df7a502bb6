// Sums every rank's share at each step, and saves, until the file `finish` exists. A share is the
// build's gain times $INPUT, plus all the numbers on standard input. That is read after join(), or
// with the argument `early` before it, or with `never` not at all. A read that fails passes for the
// end of the input, as in many programs. Rank 1 aborts once for each file `abort`.
#include <array>
#include <filesystem>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

extern "C" int gain_of_library();

namespace {

// A test makes another build by changing the digit in a copy of the file.
std::int64_t gain() {
  static volatile char text[] = "the gain is 1";
  return text[sizeof text - 2] - '0';
}

std::int64_t total_of_input() {
  std::int64_t total = 0;
  for (std::int64_t number = 0; std::cin >> number;) total += number;
  return total;
}

}  // namespace

int main(int count, char** words) try {
  using gridcast::Error;
  const std::string when = count > 1 ? words[1] : "";
  const char* factor = std::getenv("INPUT");
  std::int64_t share = gain() * gain_of_library() * (factor == nullptr ? 1 : std::stoi(factor));
  if (when == "early") share += total_of_input();
  gridcast::Communicator world = gridcast::join();
  if (when.empty()) share += total_of_input();
  std::cout << "rank " << world.rank() << " is process " << ::getpid() << std::endl;
  std::int64_t step = 0;
  const gridcast::RankState state{{"step", step}};
  for (;;) {
    gridcast::Outcome outcome = world.restore(state);
    if (outcome.error() == Error::no_checkpoint) outcome = world.start_over(state);
    while (outcome) {
      if (world.rank() == 1 && std::filesystem::remove("abort")) gridcast::abort(3);
      std::array<std::int64_t, 2> sums = {share, std::filesystem::exists("finish") ? 1 : 0};
      outcome = world.allreduce(std::span(sums), std::span(sums), gridcast::Op::sum);
      if (!outcome) break;
      std::cout << "the sum is " << sums[0] << std::endl;
      if (sums[1] > 0) return 0;
      ++step;
      outcome = world.save(state);
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    if (outcome.error() != Error::restore_needed) return std::cerr << outcome << '\n', 1;
  }
} catch (const gridcast::JoinError& error) {
  std::cout << "join() threw: " << error.what() << std::endl;
  return 1;
}

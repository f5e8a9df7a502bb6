// On a 1x3 mesh, all ranks start a reduction on each of many communicators. Rank 1 has no output,
// and its operation is slow. It says whether it grows by 50 MB within 40 s, and then dies.
#include <fstream>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

namespace {

constexpr std::size_t kCommunicators = 300;
constexpr std::size_t kCount = 128 << 10;

long peak_megabytes() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmHWM:")) return std::stol(line.substr(6)) >> 10;
  }
  std::abort();
}

}  // namespace

int main() {
  using namespace std::chrono_literals;
  gridcast::Communicator world = gridcast::join();
  std::vector<gridcast::Communicator> all;
  while (all.size() < kCommunicators) all.push_back(world.duplicate("one").communicator.value());
  const bool is_slow = world.rank() == 1;
  long operations = 0;
  const gridcast::Reduction add = gridcast::custom<long>([&](long left, long right) {
                                    if (is_slow && ++operations % 1000 == 0)
                                      std::this_thread::sleep_for(1ms);
                                    return left + right;
                                  }).borrowing();
  const std::vector<long> mine(kCount, 7);
  std::vector<std::vector<long>> totals(kCommunicators,
                                        std::vector<long>(world.rank() == 0 ? kCount : 0));
  const long before = peak_megabytes();
  if (!world.barrier()) return 2;
  std::vector<gridcast::Request> requests;
  for (std::size_t at = 0; at < kCommunicators; ++at) {
    gridcast::Call call = world.typed(gridcast::Collective::reduce, mine, totals[at], 0, {}, add);
    call.zero_copy = true;
    requests.push_back(all[at].start(call));
  }
  if (is_slow) {
    const auto has_grown = [&] { return peak_megabytes() - before > 50; };
    for (int looks = 0; looks < 400 && !has_grown(); ++looks) std::this_thread::sleep_for(100ms);
    std::cout << (has_grown() ? "it has grown" : "it is small") << std::endl;
    std::_Exit(1);
  }
  for (gridcast::Request& request : requests) {
    if (!request.wait()) return 2;
  }
}

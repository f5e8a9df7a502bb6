// usage: hybrid THREADS. Makes a large blocking sum, and prints how many copies of its buffers the
// rank has held. Its other threads are idle: `none`, `openmp`, `own`, or both as `openmp,own`.
// With ZERO_COPY set, the communicator declines the copies.
#include <sys/resource.h>

#include <future>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <thread>

// What a compiler makes of `#pragma omp parallel`.
extern "C" [[gnu::visibility("default")]] void GOMP_parallel(void (*body)(void*), void* data,
                                                             unsigned threads, unsigned flags);

namespace {

constexpr long kBytes = 64 << 20;

long most_bytes_held() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * 1024;
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string threads = arguments[1];
  gridcast::Communicator world = gridcast::join();
  if (std::getenv("ZERO_COPY") != nullptr) world.set_zero_copy(true);
  std::jthread own;
  std::promise<void> is_done;
  if (threads.ends_with("own")) own = std::jthread([done = is_done.get_future()] { done.wait(); });
  if (threads.starts_with("openmp")) GOMP_parallel([](void*) {}, nullptr, 0, 0);
  const std::vector<double> mine(kBytes / sizeof(double), 1);
  std::vector<double> total(mine.size());
  const long before = most_bytes_held();
  if (!world.allreduce(mine, total, gridcast::Op::sum) || total.back() != world.size())
    gridcast::abort();
  is_done.set_value();
  std::cout << (most_bytes_held() - before + kBytes / 2) / kBytes << " copies" << std::endl;
}

#include "runtime/prefault.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>
#include <cstring>
#include <vector>

#include "fabric/payload.hpp"

namespace gridcast::runtime {
namespace {

long page_faults() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

// It needs a process of its own, whose heap no other test has grown.
TEST(PrefaultDeathTest, LeavesPacketsNoPagesToFaultIn) {
  if (SANITIZED) GTEST_SKIP() << "the sanitizers bring their own malloc";
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto fill_windows = [] {
    prefault_heap({32, 32});
    const long before = page_faults();
    std::vector<fabric::Payload> packets(64);  // 512 pages.
    for (fabric::Payload& packet : packets) {
      std::span<std::byte> bytes;
      packet = fabric::Payload::allocate(32 << 10, bytes);
      std::memset(bytes.data(), 1, bytes.size());
    }
    std::_Exit(page_faults() - before < 64 ? 0 : 1);
  };
  EXPECT_EXIT(fill_windows(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace gridcast::runtime

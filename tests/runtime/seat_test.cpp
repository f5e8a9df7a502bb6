#include "bootstrap/seat.hpp"

#include <gmock/gmock.h>

#include "os/machine.hpp"
#include "temporary_folder.hpp"

namespace gridcast::runtime {
namespace {

TEST(Seat, IsTakenAgainOnlyOnceItsHolderIsGone) {
  const config::Digest secret = config::random_digest();
  const bootstrap::JobConfig job{.key = config::Key(std::as_bytes(std::span(secret)))};
  std::optional<bootstrap::Seat> first(job);
  const std::uint64_t number = first->number();
  EXPECT_NE(bootstrap::Seat(job).number(), number);
  first.reset();
  EXPECT_EQ(bootstrap::Seat(job).number(), number);
}

TEST(Seat, TellsApartTwoCopiesOfAKernelThatHaveSetTheirClocks) {
  const TemporaryFolder kernel;
  const auto identity = [&](const char* statistics) {
    kernel.write("stat", statistics);
    return os::sure_machine_identity(kernel.path() / "stat");
  };
  const std::uint64_t first = identity("ctxt 7\nbtime 1000\nprocesses 3\n");
  EXPECT_EQ(identity("ctxt 90\nbtime 1000\nprocesses 8\n"), first);
  EXPECT_NE(identity("ctxt 7\nbtime 1004\nprocesses 3\n"), first);
  EXPECT_NE(identity("ctxt 7\n"), identity("ctxt 7\n"));
}

}  // namespace
}  // namespace gridcast::runtime

#include "runtime/threaded_memory.hpp"

#include <gmock/gmock.h>

namespace gridcast::runtime {
namespace {

using namespace std::chrono_literals;
using fabric::Payload;
using testing::Each;

// Thread 0 is held up, so whatever does not wait for its results gets ahead of them.
class WorkOnLinkThreads : public testing::Test {
 protected:
  static constexpr std::size_t kCount = 4096;

  WorkOnLinkThreads() {
    threads_.start(1);
    threads_.start(0).post([] { std::this_thread::sleep_for(30ms); });
  }

  static Payload filled(double value, fabric::ThreadNumber thread) {
    std::span<std::byte> room;
    Payload payload = Payload::allocate(kCount * sizeof(double), room, thread);
    std::fill_n(reinterpret_cast<double*>(room.data()), kCount, value);
    return payload;
  }

  static std::vector<double> values_of(const Payload& payload) {
    const auto* const first = reinterpret_cast<const double*>(payload.bytes().data());
    return {first, first + payload.size / sizeof(double)};
  }

  Payload add(Payload left, Payload right) {
    engine::CollectiveArgs sum;
    sum.type = Type::f64;
    sum.op = Op::sum;
    sum.element = sizeof(double);
    return memory_.combine(0, sum, std::move(left), std::move(right));
  }

  engine::Address output() const { return reinterpret_cast<engine::Address>(output_.data()); }
  void write(const Payload& payload) { memory_.write(0, output(), payload, payload.size); }

  std::vector<double> output_ = std::vector<double>(kCount);
  os::Poller poller_;
  transport::LinkThreads threads_{poller_};
  ThreadedMemory memory_{threads_};
};

TEST_F(WorkOnLinkThreads, WaitsForAnOperandThatAnotherThreadMakes) {
  EXPECT_THAT(values_of(add(filled(4, 1), add(filled(1, 0), filled(2, fabric::kNoThread)))),
              Each(7));
}

TEST_F(WorkOnLinkThreads, SparesAnOperandThatIsHeldElsewhere) {
  const Payload kept = filled(1, 0);
  EXPECT_THAT(values_of(add(add(kept, kept), filled(4, 0))), Each(6));
  EXPECT_THAT(values_of(kept), Each(1));
}

TEST_F(WorkOnLinkThreads, JoinsPartsThatAreStillBeingMade) {
  const std::array parts = {filled(3, 1), add(filled(1, 0), filled(2, 0))};
  EXPECT_EQ(values_of(memory_.join(parts)), std::vector<double>(2 * kCount, 3));
}

TEST_F(WorkOnLinkThreads, IsSeenByALaterReadOfTheOutput) {
  write(filled(1, 0));
  EXPECT_THAT(values_of(memory_.read(0, output() + 8, 64)), Each(1));
}

TEST_F(WorkOnLinkThreads, WritesTheSameBytesInOrderAndBeforeItLetsGo) {
  write(filled(1, 0));
  write(filled(2, 1));
  threads_.let_go_of_buffers();
  EXPECT_THAT(output_, Each(2));
}

}  // namespace
}  // namespace gridcast::runtime

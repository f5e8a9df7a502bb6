// Broadcasts, sums and allgathers from allocated buffers into one shared result, until the file
// `stop` exists. Ranks dawdle over each result while their node's others make the next call.
// pieces/shared_results.py works every result out again. Word i of an input is (i + 1) * factor.
#include <fcntl.h>
#include <zlib.h>

#include <thread>

#include "line.hpp"
#include "script.hpp"

namespace {

using gridcast::Collective;

constexpr std::size_t kBlock = 30'000;

unsigned long crc_of(std::span<const std::uint64_t> words) {
  return ::crc32_z(0, reinterpret_cast<const Bytef*>(words.data()), words.size_bytes());
}

}  // namespace

int main() {
  gridcast::Communicator world = gridcast::join();
  const int file =
      ::open(("record-" + std::to_string(::getpid())).c_str(), O_WRONLY | O_CREAT, 0600);
  const auto mine = world.allocate<std::uint64_t>(kBlock * world.size());
  const auto result = world.shared_result<std::uint64_t>("result", mine.size());
  audit::Dice own(::getpid());
  for (std::array<int, 1> stops{}; stops[0] == 0;) {
    const gridcast::Sequence sequence = world.next_sequence();
    if (sequence % 10 == 9) {
      stops[0] = ::access("stop", F_OK) == 0 ? 1 : 0;
      if (!world.allreduce(stops, stops, gridcast::Op::max)) stops[0] = 0;
      continue;
    }
    audit::Dice dice(sequence);
    const Collective collective = std::array{Collective::broadcast, Collective::allreduce,
                                             Collective::allgather}[dice.below(3)];
    const int root =
        collective == Collective::broadcast ? static_cast<int>(dice.below(world.size())) : 0;
    const std::uint64_t factor = sequence * 1000 + world.rank() + 1;
    for (std::size_t at = 0; at < mine.size(); ++at) mine[at] = (at + 1) * factor;
    const std::span input(mine.data(), collective == Collective::allgather ? kBlock : mine.size());
    const gridcast::Call call = gridcast::Communicator::typed(collective, input, result, root);
    if (own.one_in(4)) std::this_thread::sleep_for(std::chrono::milliseconds(own.below(30)));
    const unsigned long before = crc_of(result);
    const gridcast::Outcome outcome = own.one_in(2) ? world.run(call) : world.start(call).wait();
    audit::AuditLine(file, "outcome")("sequence", sequence)("op", name(collective))("root", root)(
        "error", name(outcome.error()))("members", outcome.members())("before", before)(
        "after", crc_of(result));
    if (gridcast::needs_rejoin(outcome.error())) world = world.rejoin();
  }
}

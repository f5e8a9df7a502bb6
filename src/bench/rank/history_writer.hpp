// A rank's calls and their outcomes, as lines for the history checker (src/history/README.md).
#pragma once

#include <functional>

#include "bench/rank/call_fixture.hpp"

namespace gridcast::bench {

// A call is written out before it is made, so that it outlives a kill. An outcome is held back
// until its output has been judged.
class HistoryWriter {
 public:
  using Write = std::function<void(std::string lines)>;

  // `life` is new for each admission. Without `write`, nothing is kept.
  HistoryWriter(Rank world_rank, Epoch life, Write write);

  void joined_with_spares(ProcessId process, const RankTable& ranks);
  void opened(const workload::RankGroup& group, const Communicator& communicator);
  void called(const workload::RankGroup& group, Sequence sequence, const Call& call,
              std::optional<std::size_t> place_in_batch = {});
  // Gives the outcome's place among those held back.
  std::size_t returned(const workload::RankGroup& group, const Outcome& outcome,
                       std::optional<std::size_t> place_in_batch = {});
  void judged(std::size_t place, const CallFixture::Verdict& verdict);
  void found_zeroed(std::size_t place, bool zeroed);
  void flush();
  void ended();

 private:
  std::string line(std::string_view kind, const workload::RankGroup& group,
                   const std::string& fields) const;

  std::string who_;
  std::string spares_;  // The field, in a job that has some.
  Write write_;
  std::vector<std::string> held_;
};

// For a fault that may put the node out of the map.
std::string struck_line(NodeId node, const RankTable& ranks);

}  // namespace gridcast::bench

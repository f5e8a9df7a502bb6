// The lines of a job that keeps checkpoints: see README.md.
#pragma once

#include "history/record.hpp"

namespace gridcast::history {

class CheckpointHistory {
 public:
  // It ignores lines of other kinds.
  void read(const HistoryLine& line);
  std::vector<Breach> breaches() const;
  void count_outcomes(std::map<std::string, std::size_t>& by_error) const;

 private:
  using Name = std::pair<std::string, std::uint64_t>;  // A communicator and a number.

  // What the first rank to report a call said. All others must say the same.
  struct Call {
    std::string kind;
    std::string error;
    std::uint64_t step = 0;  // Only of a success.

    bool operator==(const Call&) const = default;
  };

  void note_call(const HistoryLine& line);
  bool differs_from_other_life(const HistoryLine& line, const Name& call);

  std::map<Name, Call> calls_;
  std::map<std::pair<Name, std::uint64_t>, std::string> buffers_;  // By call and rank.
  // By step and rank.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::set<std::string>> offered_, restored_;
  std::set<std::string> lives_;
  std::set<std::string> must_restore_;
  std::map<std::string, std::uint64_t> may_be_behind_;  // At the base, which is this step.
  std::set<Name> given_up_, failed_;  // With `restore_needed`: in a replay, and anywhere else.
  std::vector<Breach> breaches_;
};

}  // namespace gridcast::history

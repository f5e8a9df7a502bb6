// Checks what ranks called and got back against the promises. It knows the library only from its
// documents.
#pragma once

#include <unordered_map>

#include "history/checkpoints.hpp"
#include "history/messages.hpp"

namespace gridcast::history {

class Checker {
 public:
  // Throws std::invalid_argument for a line of a known kind that makes no sense.
  void read(std::string_view text);
  // Makes this history answer for another's results too: a run with the same settings and inputs.
  void expect_bits_of(const Checker& other_run) { known_bits_ = other_run.known_bits_; }
  // A launcher keeps the casting vote, so exactly half may go on without their lowest member.
  void expect_launcher() { record_.has_launcher = true; }

  // Of the history so far, taken as complete.
  std::vector<Breach> breaches() const;
  // How many collectives and messages ended in each way, by the error's name.
  std::map<std::string, std::size_t> outcomes() const;
  // Results that were compared with an earlier one from the same inputs.
  std::size_t repeated_results() const { return repeated_results_; }

 private:
  // A rank's view of one communicator.
  struct Place {
    int rank = 0;
    std::uint64_t next_call = 0;
    std::uint64_t next_outcome = 0;
    std::uint64_t since = 0;
    // Of the batch that it has open: its calls. And of the one whose outcomes it is getting.
    std::uint64_t calls_in_batch = 0;
    std::uint64_t outcomes_in_batch = 0;
    bool batch_has_failed = false;
    std::uint64_t open_inner_calls = 0;
    bool leaving = false;
    bool is_over = false;  // A call has given `evicted` or `isolated`, and so must all later ones.
  };
  struct Life {
    int world_rank = 0;
    int process = 0;
    std::map<std::string, Place, std::less<>> places;
    bool evicted = false;
    bool ended = false;
  };

  Life& life(const HistoryLine& line);
  Place& place(const HistoryLine& line);
  HistoryCommunicator& communicator(const HistoryLine& line);
  void expect(bool kept, Promise promise, const HistoryLine& line, std::string_view what);

  void opened(const HistoryLine& line);
  void called(const HistoryLine& line);
  void returned(const HistoryLine& line);
  void called_inside(const HistoryLine& line);
  void returned_inside(const HistoryLine& line);
  void check_turn_in_batch(const HistoryLine& line, bool is_end);
  void ended(const HistoryLine& line);
  void check_buffers(const HistoryLine& line, bool succeeded);
  void check_outcome(const HistoryLine& line, HistoryCollective& collective, bool is_end);
  void check_bits(const HistoryLine& line, std::string& shared_bits);

  Record record_;
  CheckpointHistory checkpoints_;
  MessageHistory messages_;
  std::unordered_map<std::string, Life> lives_;
  std::unordered_map<std::string, std::string> known_bits_;
  std::size_t repeated_results_ = 0;
  std::vector<Breach> breaches_;
};

}  // namespace gridcast::history

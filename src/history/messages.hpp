// The lines of sends and receives: see README.md.
#pragma once

#include <unordered_map>

#include "history/record.hpp"

namespace gridcast::history {

class MessageHistory {
 public:
  // It also reads the lines that show where a rank stands among changes, saves and restores.
  void read(const HistoryLine& line);
  std::vector<Breach> breaches() const;
  void count_outcomes(std::map<std::string, std::size_t>& by_error) const;

 private:
  // One rank, from a join() or a rejoin() to its end.
  struct Holder {
    std::map<std::string, std::uint64_t, std::less<>> since;  // By communicator: its last change.
    std::set<std::string, std::less<>> parted;
    std::optional<std::uint64_t> era;  // Only with checkpoints, and then in place of `since`.
    std::uint64_t checkpoint = 0;      // The step that it last saved or restored.
    std::set<std::pair<std::uint64_t, std::uint64_t>> saved_after;  // An era and a checkpoint.
    bool has_ended = false;

    std::uint64_t span_of(std::string_view communicator) const;
  };
  // A send or a receive.
  struct Transfer {
    bool is_send = false;
    std::string id;
    const Holder* holder = nullptr;
    std::string communicator;
    int rank = 0;
    std::optional<int> peer;
    std::uint64_t tag = 0;
    std::uint64_t ignored = 0;
    std::uint64_t bytes = 0;  // Of a receive, its room.
    std::uint64_t span = 0;
    std::uint64_t checkpoint = 0;  // As a send began, or as a receive had its outcome.
    std::string error;             // Empty until it has an outcome.
    // Of a receive that has found a message, as it reports that.
    std::string message;
    std::tuple<std::uint64_t, std::uint64_t, std::uint64_t> from_tag_and_bytes;

    bool fits(const Transfer& send) const;
  };
  using Transfers = std::vector<const Transfer*>;
  class Judge;

  Holder& holder(const HistoryLine& line);
  void follow(const HistoryLine& line);
  void began(const HistoryLine& line);
  void settled(const HistoryLine& line);

  std::map<std::pair<int, std::string>, Holder> holders_;  // By world rank and life.
  std::vector<Transfer> transfers_;                        // Each rank's are in order.
  std::unordered_map<std::string, std::size_t> places_;    // In those, by id.
  std::vector<Breach> breaches_;
};

}  // namespace gridcast::history

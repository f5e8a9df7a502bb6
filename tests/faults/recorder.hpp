// Makes one life's calls, waits for them in every way that the API allows, and writes it all down.
#pragma once

#include <list>

#include "client.hpp"
#include "sim/random.hpp"
#include "specimen.hpp"

namespace gridcast::faults {

// A communicator, and the word for it in a history.
struct Channel {
  Communicator communicator;
  std::string name;
  // As of its opening or its latest split. Ranks hear of other changes at different times.
  std::vector<Rank> agreed_members;
  std::optional<Sequence> reopened_at;
  std::optional<std::uint64_t> place;  // Of the next call, in a batch that is open.
  std::string inner;                   // The word for `communicator`, if `name` is its batch's.
  Sequence outer_sequence = 0;         // That batch's number.

  // A batch takes its number as it begins.
  Sequence sequence() const {
    return inner.empty() ? communicator.next_sequence() - (place ? 1 : 0) : outer_sequence;
  }
  std::string fields() const { return "comm=" + name + (inner.empty() ? "" : " on=" + inner); }
};

class Recorder {
 public:
  Recorder(ClientEnvironment& surroundings, Rank world_rank, int rejoins, std::string former_life);

  const std::string& life() const { return life_; }
  bool evicted() const { return evicted_; }
  std::size_t failures_inside() const { return failures_inside_; }  // Of batches, so far.
  sim::Random& random() { return random_; }
  void write(std::string_view kind, std::string_view fields = "");

  Channel opened(Communicator communicator);
  void called(const Channel& on, std::string_view fields);
  void returned(const Channel& on, const Outcome& outcome, std::string_view fields);

  void call(Channel& on, const Recipe& recipe, bool waits, bool has_deadline);
  void wait_for_all();
  // Looks for late writes to the buffers of finished calls, and frees them.
  void release_buffers();

 private:
  struct Flight {
    Flight(const Channel& channel, const Recipe& recipe, bool in_place, const RanksByPlace& places);

    Channel on;
    Sequence sequence;
    Specimen specimen;
    std::optional<Request> request;
  };
  using Flights = std::list<Flight>;

  void take_result_from_earlier_calls(Specimen& next);
  void land_in_order(Flights::iterator flight, const Outcome& outcome);
  void land(Flights::iterator flight, const Outcome& outcome);
  void look_for_early_writes();
  void touched(const Flight& flight, std::string_view when);

  ClientEnvironment& surroundings_;
  std::string former_life_;  // From which this one came by rejoin(), if any.
  std::string life_;
  std::string identity_;
  sim::Random random_;
  RanksByPlace places_;
  bool evicted_ = false;
  std::size_t failures_inside_ = 0;
  Flights landed_;
  Flights open_;
};

}  // namespace gridcast::faults

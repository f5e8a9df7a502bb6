// A rank that follows a Script through the public API and writes its history, in the simulator or
// as a real process.
#pragma once

#include "script.hpp"

namespace gridcast::faults {

// One rank's part in a call.
struct Demand {
  std::string communicator;
  Sequence sequence = 0;
  Collective collective{};
  std::size_t input_bytes = 0;
  std::size_t output_bytes = 0;
};

class Surroundings {
 public:
  virtual ~Surroundings() = default;

  virtual Communicator join() = 0;
  virtual std::chrono::steady_clock::time_point now() = 0;
  virtual bool shares_clock() const { return false; }  // With all other ranks.
  virtual void sleep(std::chrono::nanoseconds duration) = 0;
  virtual void write(const std::string& line) = 0;
  virtual void note(const Demand& /*demand*/) {}

  // At the end of each phase. The job stops once all ranks vote for it.
  virtual bool votes_to_stop(const Communicator& world) = 0;
  virtual void rest() {}
};

enum class Ending : std::uint8_t { left, refused };

// Rejoins whenever it is evicted or isolated.
Ending run_client(const Script& script, Surroundings& surroundings);

}  // namespace gridcast::faults

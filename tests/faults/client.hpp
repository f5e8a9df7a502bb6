// A rank that follows a ClientScript through the public API and writes its history, in the
// simulator or as a real process.
#pragma once

#include "script.hpp"

namespace gridcast::faults {

// One rank's part in a call.
struct TrafficDemand {
  std::string communicator;
  Sequence sequence = 0;
  Collective collective{};
  std::size_t input_bytes = 0;
  std::size_t output_bytes = 0;
};

class ClientEnvironment {
 public:
  virtual ~ClientEnvironment() = default;

  virtual Communicator join() = 0;
  virtual std::chrono::steady_clock::time_point now() = 0;
  virtual bool shares_clock() const { return false; }                  // With all other ranks.
  virtual std::optional<int> process() const { return std::nullopt; }  // If the job has spares.
  virtual void sleep(std::chrono::nanoseconds duration) = 0;
  virtual void write(const std::string& line) = 0;
  virtual void note(const TrafficDemand& /*demand*/) {}

  // At the end of each phase. The job stops once all ranks vote for it.
  virtual bool votes_to_stop(const Communicator& world) = 0;
  virtual void rest() {}
};

enum class ClientEnding : std::uint8_t { left, refused };

// Rejoins whenever it is evicted or isolated.
ClientEnding run_client(const ClientScript& script, ClientEnvironment& surroundings);

}  // namespace gridcast::faults

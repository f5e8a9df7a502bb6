// Always on: keeps a node's recent past in memory, and saves it to the node's state folder when
// something fails. It also logs the protocols' events. One thread makes all the calls.
#pragma once

#include <condition_variable>
#include <thread>

#include "fabric/packet.hpp"
#include "observe/tape.hpp"
#include "runtime/log.hpp"

namespace gridcast::runtime {

class FlightRecorder : public membership::Witness {
 public:
  explicit FlightRecorder(const Settings& settings);
  ~FlightRecorder() override;

  void observe(const membership::Event& event) override;
  void command(engine::Slot slot, const engine::Command& command);
  // Before the rank hears it, since a program may well exit on a failure.
  void notice(engine::Slot slot, const engine::Notice& notice);
  void transmit(Direction direction, const fabric::Packet& packet);

 private:
  void log_event(const membership::Event& event);
  // The disk has a thread of its own, so that a slow one never makes the node seem dead.
  void save(Duration patience);
  void write_until_stopped(const std::stop_token& stop);

  Log log_;
  std::filesystem::path folder_;  // Empty if nothing is to be saved.
  bool emulated_;
  bool save_at_end_;
  bool leaving_ = false;
  observe::Tape tape_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<observe::Recording> unsaved_;
  bool writing_ = false;
  std::jthread writer_;
};

}  // namespace gridcast::runtime

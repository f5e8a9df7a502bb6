// Always on: keeps a node's recent past in memory, and saves it to the node's state folder when
// something fails. It also logs the protocols' events. One thread makes all the calls.
#pragma once

#include "fabric/packet.hpp"
#include "observe/tape.hpp"
#include "runtime/log.hpp"
#include "runtime/state_folder.hpp"

namespace gridcast::runtime {

class FlightRecorder : public membership::Witness {
 public:
  // Both must outlive it.
  FlightRecorder(const Settings& settings, StateFolder& folder);
  ~FlightRecorder() override;

  void observe(const membership::Event& event) override;
  // If one has been installed since the last save. That is in no hurry, so the driver says when.
  void save_new_map();
  // Just before `signal` ends the process.
  void save_last(int signal);
  void command(engine::Slot slot, const engine::Command& command);
  // Before the rank hears it, since a program may well exit on a failure.
  void notice(engine::Slot slot, const engine::Notice& notice);
  void transmit(Direction direction, const fabric::Packet& packet);
  void list_working_set(fabric::WorkingSet& set) const {
    set.add(emulated_);
    tape_.list_working_set(set);
  }

 private:
  void log_event(const membership::Event& event);
  void save();
  void save_and_wait();

  const Settings& settings_;
  Log log_;
  StateFolder& folder_;
  Shape shape_;
  std::uint32_t ranks_per_node_;
  bool emulated_;
  bool save_at_end_;
  bool map_unsaved_ = false;
  bool leaving_ = false;
  int last_signal_ = 0;
  Duration patience_{};  // What was left of it after the last wait.
  Time last_waited_;
  observe::Tape tape_;
};

}  // namespace gridcast::runtime

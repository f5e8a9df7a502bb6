// Always on: keeps a node's recent past in memory, and saves it to the node's state folder when
// something fails. It also logs the protocols' events. One thread makes all the calls.
#pragma once

#include "config/log.hpp"
#include "fabric/packet.hpp"
#include "observe/event_ring.hpp"
#include "runtime/state_folder.hpp"

namespace gridcast::runtime {

class FlightRecorder : public EventSink {
 public:
  // Both must outlive it.
  FlightRecorder(const config::Settings& settings, StateFolder& folder);
  ~FlightRecorder() override;

  void observe(const Event& event) override;
  // If one has been installed since the last save. That is in no hurry, so the driver says when.
  void save_new_map();
  // Just before `signal` ends the process.
  void save_last(int signal);
  void command(engine::Slot slot, const engine::Command& command);
  // Before the rank hears it, since a program may well exit on a failure.
  void notice(engine::Slot slot, const engine::Notice& notice);
  void transmit(Direction direction, const fabric::Packet& packet);
  void list_working_set(base::WorkingSet& set) const {
    set.add(emulated_);
    ring_.list_working_set(set);
  }

 private:
  struct Copies;

  void log_event(const Event& event);
  void save();
  void save_and_wait();

  const config::Settings& settings_;
  config::Log log_;
  StateFolder& folder_;
  Shape shape_;
  bool emulated_;
  bool save_at_end_;
  bool map_unsaved_ = false;
  bool leaving_ = false;
  int last_signal_ = 0;
  Duration timeout_{};  // What was left of it after the last wait.
  Time last_waited_;
  observe::EventRing ring_;
  std::shared_ptr<Copies> copies_;  // The folder's thread may outlive this.
};

}  // namespace gridcast::runtime

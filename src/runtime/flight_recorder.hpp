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
  // Saves a new map, or failures that came too fast. That is in no hurry, so the driver says when.
  void catch_up();
  bool has_unsaved_failure() const { return failure_unsaved_; }
  // Just before `signal` ends the process.
  void save_last(int signal);
  void remark(std::string_view text);
  void command(engine::Slot slot, const engine::Command& command);
  // Before the rank hears it, since a program may well exit on a failure.
  void notice(engine::Slot slot, const engine::Notice& notice);
  void transmit(Direction direction, const fabric::Packet& packet);
  void list_working_set(base::WorkingSet& set) const {
    set.add(emulated_);
    ring_.list_working_set(set);
  }

 private:
  // Time for which the node may be silent.
  class Allowance {
   public:
    // Does nothing if none is left.
    void spend(const std::function<void(Duration left)>& work);

   private:
    Duration left_{};
    Time last_spent_;
  };

  void log_event(const Event& event);
  void save();
  void save_and_wait();
  void save_failure();
  void wait_for_disk();

  const config::Settings& settings_;
  config::Log log_;
  StateFolder& folder_;
  Shape shape_;
  bool emulated_;
  bool save_at_end_;
  bool map_unsaved_ = false;
  bool failure_unsaved_ = false;
  bool leaving_ = false;
  int last_signal_ = 0;
  Allowance for_copying_;
  Allowance for_waiting_;
  observe::EventRing ring_;
};

}  // namespace gridcast::runtime

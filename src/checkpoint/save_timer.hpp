// When begin_timestep() saves. Each rank reads its own clock, all take the maximum of the readings,
// and the decision follows from that alone. So it is the same on all, and a newcomer, which knows
// nothing, learns the rest from its first.
//
// Once a timestep has been made since the last save, the next is due by the first of these rules:
//
// 1. The job is on time by its `timestep-window`, so the save uses only slack.
// 2. It is behind, but has made up one and a half times a save's cost. So saves take two thirds of
//    the slack, and the rest catches up. But not while a replay would redo less than two saves'
//    time: the job would be further behind after a death than if it had only caught up.
// 3. The time since the save, times the work at risk, has reached 2 x a save's cost x the mean time
//    between deaths. That wastes least on saves and deaths together (Young, "A first order
//    approximation to the optimum checkpoint interval", 1974).
// 4. `save-every` timesteps have been made.
//
// All the time since the save is at risk if a death would send all back. If it would be replayed,
// only that is which the rank has spent outside its calls, and the time to read the record. But
// all of it counts again once half of the spares have come since the save: they lack the record, so
// a death would send its ranks to a far spare, or all ranks back.
//
// journal/decisions/timed-saves.md has the timers that were tried.
#pragma once

#include <optional>

#include "base/time.hpp"
#include "grid/record_bytes.hpp"

namespace gridcast::checkpoint {

struct SaveTiming {
  std::optional<Duration> window;    // The time that the job's clock allows a timestep.
  std::uint64_t most_timesteps = 0;  // Between saves, or 0 for any number.
  std::size_t record_bytes = kRecordBytes;
  std::size_t record_bytes_in_memory = record_bytes;
};

class SaveTimer {
 public:
  // It consists of signed 64-bit numbers, each of which is reduced to its maximum.
  struct Reading {
    std::int64_t must_save = 0;
    std::int64_t timesteps = 0;  // Since the last save.
    std::int64_t deaths = 0;
    Duration window{};
    Duration lag =
        Duration::min();      // Behind the job's clock. It is negative for a rank that is early.
    Duration greatest_lag{};  // Since the last save.
    Duration since_save{};
    Duration at_risk{};  // What a death would cost of that.
    Duration age{};
    Duration cost{};  // Of a save.
  };

  explicit SaveTimer(const SaveTiming& timing) : timing_(timing) {}

  // A replay would be `spared` so much of the time since the last save.
  Reading read(Time now, std::int64_t deaths, bool must_save, Duration spared) const;
  static bool is_due(const Reading& all);
  // Takes the maximum of all ranks' readings, and returns whether a save is due.
  bool agree(const Reading& all, Time now);
  Duration lag() const { return lag_; }  // As last agreed.
  bool has_clock() const { return window_ > Duration(); }
  bool has_agreed() const { return born_at_.has_value(); }  // A newcomer has not.
  Duration since_save(Time now) const { return now - saved_at_.value_or(now); }
  // It is behind, but by a death in the last timestep, or by less than it has been since the save.
  bool is_catching_up() const;
  void note_timestep_begun();
  void note_save(Duration cost, Time now);
  // The timesteps since the last save are to be made again, and the job's clock does not wait.
  void note_going_back();
  void discount(Duration time);

 private:
  SaveTiming timing_;
  std::int64_t timesteps_ = 0;  // That have begun since the last save or restore.
  Duration window_{};
  std::optional<Time> due_;   // When the next timestep should begin.
  bool is_starting_ = false;  // The job's clock starts after any save of its first timestep.
  Duration lag_{};
  Duration greatest_lag_{};
  std::int64_t deaths_ = 0;
  bool has_new_deaths_ = false;
  std::optional<Time> saved_at_;
  std::optional<Time> born_at_;
  // The lesser of the last two saves' costs counts, since a pause may have struck one.
  Duration cost_{};
  Duration last_cost_ = Duration::max();
};

}  // namespace gridcast::checkpoint

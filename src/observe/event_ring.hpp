// A flight recorder's memory: loops of fixed length, in which the new pushes out the old.
#pragma once

#include <boost/circular_buffer.hpp>

#include "base/working_set.hpp"
#include "observe/recording.hpp"

namespace gridcast::observe {

// Whatever has to do with a fault has loops of its own. Otherwise a second of short sums would push
// it out.
class EventRing {
 public:
  // `blank` says whose tape this is. It has room for about `length` collectives.
  EventRing(Recording blank, std::size_t length);

  void observe(const Event& event, Time now);
  void remark(std::string_view text, Time now);
  void issued(engine::Slot slot, const engine::CollectiveArgs& issue, Time now);
  void finished(engine::Slot slot, const engine::Finished& outcome, Time now);
  void opened(const engine::Opened& communicator);
  void transmitted(Direction direction, Time begin, Time end, std::size_t bytes);

  Recording recording(Time now) const;
  void list_working_set(base::WorkingSet& set) const {
    set.add(bursts_);
    if (last_burst_ != nullptr) set.add(*last_burst_);
  }

 private:
  template <class T>
  using Loop = boost::circular_buffer<T>;

  Recording blank_;
  Loop<TimedEvent> routine_;
  Loop<TimedEvent> incidents_;
  Loop<RecordedCall> calls_;
  Loop<RecordedCall> failures_;
  Loop<engine::CommunicatorId> named_;
  std::array<Loop<Burst>, kDirections.size()> bursts_;
  const Burst* last_burst_ = nullptr;
};

}  // namespace gridcast::observe

// One run of all the programs on symbolic bytes, with no channel holding more than its window.
#pragma once

#include <deque>

#include "verifier/link_turns.hpp"
#include "verifier/specification.hpp"

namespace gridcast::verifier {

class SymbolicRun {
 public:
  struct Carried {
    std::uint64_t bytes = 0;
    std::uint64_t fragments = 0;
    std::uint32_t stage = 0;
  };

  // Returns only if every lane finished and every channel is empty.
  SymbolicRun(const ProcessNetwork& network, const Specification& specification, TermTable& terms,
              LinkTurns& turns);

  const std::vector<Output>& outputs() const { return outputs_; }
  const Carried& carried(ChannelId channel) const { return streams_[channel].carried; }

 private:
  using Pieces = boost::container::small_vector<TermRange, 4>;

  // An event, and the longest chain of messages that leads to it.
  struct Moment {
    EventId event = 0;
    std::uint32_t depth = 0;
  };
  struct Queued {
    TermRange piece;
    Moment arrival;
  };
  struct Stream {
    std::deque<Queued> queue;
    std::size_t held = 0;
    Moment last_read;
    Carried carried;
  };
  struct Wait {
    enum class For : std::uint8_t { bytes, room, delivery } what;
    ChannelId channel;
  };
  struct Cursor {
    LaneId lane = 0;
    std::size_t member = 0;
    std::size_t round = 0;
    std::size_t step = 0;
    std::size_t done = 0;
    Moment now;
    std::optional<Wait> wait;
  };

  void advance(Cursor& cursor);
  std::optional<Wait> work_through(Cursor& cursor, const plan::Step& step);
  std::optional<Wait> obstacle(const Cursor& cursor, const plan::Step& step,
                               std::size_t size) const;
  std::optional<Wait> await_delivery(Cursor& cursor, const plan::Step& step);
  void fire(Cursor& cursor, const plan::Step& step, plan::Range fragment);
  void begin_event(Cursor& cursor);
  void learn(Cursor& cursor, Moment earlier);
  Pieces read(Cursor& cursor, plan::Source source, plan::Range fragment);
  Pieces read_kept(const Cursor& cursor, plan::Range fragment) const;
  Pieces receive(Cursor& cursor, ChannelId channel, std::size_t size);
  Pieces combine(const Pieces& left, const Pieces& right);
  void send(const Cursor& cursor, ChannelId channel, const Pieces& pieces);
  void keep(const Cursor& cursor, plan::Range fragment, const Pieces& pieces);
  void wake(LaneId lane, ChannelId channel);

  void check_finished() const;
  [[noreturn]] void reject_deadlock(LaneId stuck) const;
  std::string describe_step(const Cursor& cursor) const;
  const ProcessNetwork::Member& member(const Cursor& cursor) const {
    return network_.members()[cursor.member];
  }

  const ProcessNetwork& network_;
  const Specification& specification_;
  TermTable& terms_;
  LinkTurns& turns_;
  std::vector<Cursor> cursors_;
  std::vector<Stream> streams_;
  std::vector<Output> outputs_;
  std::deque<LaneId> runnable_;
  EventId events_ = 0;
};

}  // namespace gridcast::verifier

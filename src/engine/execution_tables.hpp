// The channels, lanes and queues of an Execution, laid out for one program.
//
// Making and freeing them took a short call as long as running it did, so a node keeps those of its
// last few short calls. They then hold no payload, and are as good as new.
#pragma once

#include <boost/container/flat_map.hpp>

#include "engine/channel.hpp"
#include "fabric/outboxes.hpp"

namespace gridcast::engine {

class ExecutionTables {
 public:
  explicit ExecutionTables(std::shared_ptr<const plan::Program> program);

 private:
  friend class Execution;
  friend class SpareTables;

  using Index = std::uint32_t;
  using ByName = boost::container::flat_map<std::uint64_t, Index>;

  // What an inlet's next bytes will need. A broadcast has dozens of lanes, each of which is out of
  // the cache by its next turn, so this lets its state be listed without being read.
  struct NextUse {
    Index lane = 0;
    Index send_channel = 0;
    base::Lines steps{};  // The one that reads them, and the one after it.
    base::Lines kept{};
  };
  struct RecvChannel {
    Index lane = 0;
    ChannelReader reader;
  };
  struct SendChannel {
    Index lane = 0;
    boost::container::small_vector<Payload, 1> unsent;
    std::optional<std::size_t> unsent_output_offset;  // If the output holds them all, in a row.
    ChannelWriter writer;
    std::size_t total = 0;            // That the stream will ever carry.
    std::size_t kept_output_end = 0;  // Nothing that is kept stands for the output beyond this.
    std::size_t written = 0;
    bool awaited = false;

    std::size_t unsent_bytes() const { return written - writer.sent(); }
  };
  struct Outgoing {
    Index send_channel = 0;
    Index path = 0;  // If the channel is split.
    KeptPacket packet;
  };
  struct Cursor {
    std::size_t round = 0;
    std::size_t step = 0;
    plan::Range rest;               // Of the current step. Empty once the lane is through.
    std::optional<Index> awaiting;  // The step whose delivery it waits for.
    boost::container::small_vector<Index, 4> send_channels;  // All that the lane writes to.
    std::size_t output_end = 0;  // Of all that the lane has written there.
    std::size_t in_output = 0;   // Of `rest`: so much was decoded there as it arrived.
    Combined combined;           // The next fragment, once its sources have been read.
    bool queued = false;
    bool awaits_ranks = false;
    bool finished = false;
  };

  static std::uint64_t channel_name(NodeId peer, std::uint32_t tag) {
    return index(peer) << 32U | tag;
  }
  void survey_lane(Index lane);
  std::size_t bytes_to_others(NodeId self) const;
  bool are_small() const;
  void rewind();

  std::shared_ptr<const plan::Program> program_;
  std::vector<RecvChannel> recv_channels_;
  std::vector<SendChannel> send_channels_;
  ByName recv_channel_by_name_;
  ByName send_channel_by_name_;
  std::vector<NextUse> next_uses_;               // By inlet.
  std::vector<std::vector<std::size_t>> dealt_;  // Bytes, by split and then by path.
  std::vector<Cursor> cursors_;
  base::Fifo<Index> ready_for_port_;
  base::Fifo<Index> ready_otherwise_;
  std::vector<Index> unflushed_;
  fabric::Outboxes<Outgoing> outboxes_;
};

class SpareTables {
 public:
  ExecutionTables take(std::shared_ptr<const plan::Program> program);  // Or makes them.
  void keep(ExecutionTables&& used) noexcept;

 private:
  std::vector<ExecutionTables> spares_;  // Those that have been taken have no program.
  std::size_t replaced_ = 0;
};

}  // namespace gridcast::engine

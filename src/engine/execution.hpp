// The one executor of all plans: it runs a node's Program, and keeps its channels' credit.
//
// A program cannot observe timing, so it gives the same bits however often its streams are
// interrupted, as long as each byte arrives once and in order. To that end a writer keeps what it
// has sent until it is credited, which is one window at most, and sends it again when its
// reader says so:
//
//   A link lost a packet. The packet's header arrives in its place (see fabric::LinkSession). The
//   reader answers with `resend`, and the writer sends that one packet again.
//
//   A node that had not begun the call had no room for a packet. It keeps the header, likewise.
//
//   A new map dropped all packets. Every reader says `resend`, and every writer waits for that
//   and goes on from there.
//
// A packet may overtake others, after a loss or where a flow is split among several paths. The
// reader then keeps it, within the same window, until its turn comes.
//
// Most bytes that a node passes on, it also writes to its output. It then notes where, and holds no
// second copy, which would push the next packets out of the cache.
//
// A reader asks only for bytes that can no longer come, so only one copy of a packet is ever on its
// way. Once a reader has all its bytes no copy of them is left on any link, to meet a later plan's.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "engine/buffers.hpp"
#include "engine/node_context.hpp"
#include "engine/read_ahead.hpp"

namespace gridcast::engine {

class Execution {
 public:
  // A call that sends less is over before link threads would have paid for their wake-ups.
  static constexpr std::size_t kBulkBytes = 700'000;

  Execution(std::shared_ptr<const plan::Program> program, Buffers buffers, fabric::Label label,
            NodeContext& context);

  // Goes on under a new map. `rerouted` differs from the present program only in its routes.
  void resume(std::shared_ptr<const plan::Program> rerouted);

  // From now on, at most so many more bytes set out through other nodes, on routes that have not
  // yet been seen to deliver.
  void limit_untried_routes(std::size_t bytes) { bytes_for_untried_routes_ = bytes; }

  // Until the next map, all that passes through other nodes takes their ports.
  void borrow_no_links() { borrows_no_links_ = true; }

  // From before its first run. What it keeps is then its own, so once done() it needs no buffers.
  void outlive_buffers() { outlives_buffers_ = true; }
  void let_go_of_buffers() {
    read_ahead_.reset();
    buffers_.close_staging();
  }

  // Whether it may run before its call is matched. See NodeContext::head_starts.
  bool gets_head_start() { return !head_start_.empty() || head_start_.take(1); }
  void end_head_start() { head_start_.give_back(); }

  void on_packet(fabric::Packet&& packet);
  // Does a bounded amount of work, and returns whether more could be done at once.
  bool run();
  bool done() const {
    return unfinished_lanes_ == 0 && outboxes_.empty() &&
           (!read_ahead_ || buffers_.staging()->has_delivered_all());
  }
  const plan::Program& program() const { return *program_; }
  const plan::Problem& problem() const { return buffers_.problem(); }
  void list_working_set(base::WorkingSet& set) const;

 private:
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
    base::Fifo<Payload> waiting;
    std::size_t total = 0;  // That the stream will ever carry.
    std::size_t received = 0;
    std::size_t read = 0;
    std::size_t credited = 0;
    std::size_t awaited = 0;  // The writer wants to hear when this much has been read.
  };
  struct Arrived {
    Payload payload;
    bool awaited = false;
  };
  struct Kept {
    Payload payload;  // Only its size counts if the bytes are in the output.
    std::size_t position = 0;
    std::optional<std::size_t> output_offset;
    bool awaited = false;
  };
  struct SendChannel {
    Index lane = 0;
    boost::container::small_vector<Payload, 1> unsent;
    std::optional<std::size_t> unsent_output_offset;  // If the output holds them all, in a row.
    base::Fifo<Kept>
        kept;  // A packet each, up to `sent`. Those that are wholly credited are dropped.
    std::size_t total = 0;            // That the stream will ever carry.
    std::size_t left_port = 0;        // The furthest position that has ever gone out.
    std::size_t kept_output_end = 0;  // Nothing in `kept` stands for the output beyond this.
    bool awaits_resend = false;
    std::size_t written = 0;
    std::size_t sent = 0;
    std::size_t credited = 0;
    bool awaited = false;
  };
  struct Outgoing {
    Index send_channel = 0;
    Index path = 0;  // If the channel is split.
    Kept packet;
  };
  struct Cursor {
    std::size_t round = 0;
    std::size_t step = 0;
    plan::Range rest;               // Of the current step. Empty once the lane is through.
    std::optional<Index> awaiting;  // The step whose delivery it waits for.
    boost::container::small_vector<Index, 4> send_channels;  // All that the lane writes to.
    std::size_t output_end = 0;  // Of all that the lane has written there.
    Combined combined;           // The next fragment, once its sources have been read.
    bool queued = false;
    bool awaits_ranks = false;
    bool finished = false;
  };

  void survey_lane(Index lane);
  void note_routes();
  void note_next_uses(Index lane);
  void seek(Index lane);
  const plan::Step& step_of(Index lane) const;
  bool can_fire(Index lane);
  bool ranks_are_ready(Index lane, std::size_t size);
  bool hear_ranks();
  void wake(Index lane);
  bool is_early(Index lane);
  void enqueue(Index lane);
  void take_turn(Index lane);
  void fire(Index lane);
  std::optional<Payload> value_of(Index lane, plan::Range range);
  Payload read(Index lane, plan::Source source, plan::Range range);
  Payload take(Index recv_channel, std::size_t size);
  void return_credit(Index recv_channel);
  void send_credit(Index recv_channel, Duration patience);
  void ask_to_resend(Index recv_channel, std::size_t position);
  void write(Index send_channel, const Payload& payload, std::optional<std::size_t> output_offset,
             bool awaited);
  void write_output(Index lane, plan::Range range, const Payload& value);
  Kept with_its_bytes(const Kept& kept);
  void flush(Index send_channel);
  void send(Index send_channel, Payload payload);
  void deliver(NodeId from, const fabric::Label& label, Payload payload);
  void on_resend(const fabric::Packet& packet);
  void grant(NodeId from, const fabric::Label& label);
  fabric::Label label_of(Index send_channel, const Kept& packet) const;
  void post(Index send_channel, Kept packet);
  std::uint64_t rank_of(Index send_channel, const Kept& packet) const;
  std::uint8_t progress_of(Index send_channel, const Kept& packet) const;
  void post_first(Index send_channel, Kept packet);
  bool empty_outboxes();
  fabric::LinkSet try_to_send(Direction link, Outgoing& outgoing);
  bool is_bulk() const;
  std::size_t next_path(std::size_t split) const;

  std::shared_ptr<const plan::Program> program_;
  Buffers buffers_;
  std::unique_ptr<ReadAhead> read_ahead_;  // Null unless the buffers are staged.
  fabric::Label label_;
  NodeContext& context_;
  NodeId self_;
  fabric::Router& router_;
  Quota::Share head_start_{context_.head_starts};

  std::vector<RecvChannel> recv_channels_;
  std::vector<SendChannel> send_channels_;
  ByName recv_channel_by_name_;
  ByName send_channel_by_name_;
  std::vector<NextUse> next_uses_;                          // By inlet.
  std::map<std::pair<Index, std::size_t>, Arrived> ahead_;  // Of their turn, by inlet and position.
  std::vector<std::vector<std::size_t>> dealt_;             // Bytes, by split and then by path.
  std::vector<Cursor> cursors_;
  std::size_t unfinished_lanes_;

  Time started_ = kNever;
  boost::container::small_vector<Index, 4> early_;  // Ready, but ahead of their pace.
  std::vector<Index> combining_;                    // Waiting for a custom operation.
  std::vector<Index> awaiting_ranks_;
  base::Fifo<Index> ready_for_port_;
  base::Fifo<Index> ready_otherwise_;
  std::vector<Index> unflushed_;
  fabric::Outboxes<Outgoing> outboxes_;
  std::size_t real_bytes_to_send_ = 0;  // In all. With emulation on, none.
  std::size_t bytes_for_untried_routes_ = SIZE_MAX;
  bool borrows_no_links_ = false;
  bool outlives_buffers_ = false;
  std::size_t work_ = 0;  // Since run() began, in bytes.
};

}  // namespace gridcast::engine

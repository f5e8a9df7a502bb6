// The one executor of all plans: it runs a node's Program over its channels (channel.hpp).
//
// A program cannot observe timing, so it gives the same bits however often its streams are
// interrupted, as long as each byte arrives once and in order.
//
// Most bytes that a node passes on, it also writes to its output. It then notes where, and holds no
// second copy for its channel's writer, which would push the next packets out of the cache.
#pragma once

#include "engine/buffers.hpp"
#include "engine/bundle.hpp"
#include "engine/execution_tables.hpp"
#include "engine/node_context.hpp"
#include "engine/read_ahead.hpp"

namespace gridcast::engine {

class Execution : ExecutionTables {
 public:
  // A call that sends less is over before link threads would have paid for their wake-ups.
  static constexpr std::size_t kBulkBytes = 700'000;

  Execution(std::shared_ptr<const plan::Program> program, Buffers buffers, fabric::Label label,
            NodeContext& context);
  ~Execution();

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
  // After a run. If neither holds, only a packet or a new map can give it more to do.
  bool awaits_port() const { return !outboxes_.empty() || !ready_for_port_.empty(); }
  bool is_staged() const { return read_ahead_ != nullptr; }
  Buffers& buffers() { return buffers_; }
  const plan::Program& program() const { return *program_; }
  const plan::Problem& problem() const { return buffers_.problem(); }
  void list_working_set(base::WorkingSet& set) const;

 private:
  // What the port has been promised. It leaves before run() returns.
  struct Departure {
    fabric::Packet packet;  // But for its label and payload.
    BundleParts parts;
    std::size_t bytes = 0;
    Index last_channel = 0;
    std::size_t last_position = 0;
  };

  void note_routes();
  void note_next_uses(Index lane);
  void seek(Index lane);
  const plan::Step& step_of(Index lane) const;
  bool can_fire(Index lane);
  bool has_room(Index send_channel, std::size_t size) const;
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
  ChannelSetting inlet(Index recv_channel) const {
    return {context_, label_, program_->recv_channels[recv_channel]};
  }
  ChannelSetting outlet(Index send_channel) const {
    return {context_, label_, program_->send_channels[send_channel]};
  }
  void write(Index send_channel, const Payload& payload, std::optional<std::size_t> output_offset,
             bool awaited);
  void release_output(Index lane, plan::Range range);
  KeptPacket with_its_bytes(const KeptPacket& kept);
  void flush(Index send_channel);
  void send(Index send_channel, Payload payload);
  bool deliver(NodeId from, const fabric::Label& label, Payload payload);
  Payload decode_to_output(Index recv_channel, const fabric::Label& label, const Payload& coded);
  void on_resend(const fabric::Packet& packet);
  void send_again(Index send_channel, const fabric::Label& resend);
  void grant(NodeId from, const fabric::Label& label);
  void post(Index send_channel, KeptPacket packet);
  std::uint64_t rank_of(Index send_channel, const KeptPacket& packet) const;
  std::uint8_t progress_of(Index send_channel, const KeptPacket& packet) const;
  void post_first(Index send_channel, KeptPacket packet);
  bool empty_outboxes(std::optional<Departure>& open);
  fabric::LinkSet try_to_send(Direction link, Outgoing& outgoing, std::optional<Departure>& open);
  void add_to(Departure& departure, Index send_channel, KeptPacket& packet);
  bool waits_for_more(const Departure& departure);
  void depart(std::optional<Departure>& open);
  bool is_bulk() const;
  void time_port(std::size_t plain_bytes, std::size_t sent_bytes);
  std::size_t next_path(std::size_t split) const;

  Buffers buffers_;
  std::unique_ptr<ReadAhead> read_ahead_;  // Null unless the buffers are staged.
  fabric::Label label_;
  NodeContext& context_;
  NodeId self_;
  fabric::Router& router_;
  Quota::Share head_start_{context_.head_starts};

  std::size_t unfinished_lanes_;

  Time started_ = kNever;
  boost::container::small_vector<Index, 4> early_;  // Ready, but ahead of their pace.
  std::vector<Index> combining_;                    // Waiting for a custom operation.
  std::vector<Index> awaiting_ranks_;
  std::size_t real_bytes_to_send_;  // In all. With emulation on, none.
  std::size_t plain_bytes_ = 0;     // That the port has taken so far,
  std::size_t sent_bytes_ = 0;      // and what they came to.
  std::size_t bytes_for_untried_routes_ = SIZE_MAX;
  bool borrows_no_links_ = false;
  bool outlives_buffers_ = false;
  std::size_t work_ = 0;  // Since run() began, in bytes.
};

}  // namespace gridcast::engine

// Runs one node on real sockets and a real clock. One thread at a time makes all the calls.
#pragma once

#include "os/core_wait_watch.hpp"
#include "os/cores.hpp"
#include "os/kernel_counters.hpp"
#include "runtime/checkpoint_witness.hpp"
#include "runtime/flight_recorder.hpp"
#include "runtime/inbox.hpp"
#include "runtime/leader_commands.hpp"
#include "runtime/links.hpp"
#include "runtime/local_ranks.hpp"
#include "runtime/planning_thread.hpp"
#include "runtime/wake_watch.hpp"

namespace gridcast::runtime {

class Driver final : private engine::Host, private bootstrap::Connector::Listener {
 public:
  // The node leader's notices go to `inbox`.
  Driver(bootstrap::JobConfig& job, os::Poller& poller, LeaderCommands& commands, Inbox& inbox);
  ~Driver() override { link_threads_.let_go_of_buffers(); }

  // Waits for the node's local ranks, and makes the node.
  void start();
  bool running() const { return node_ && !stopping_ && !node_->finished(); }
  bool has_had_ranks() const { return admitted_; }
  // Whether nobody is likely to need the node before its leader's next call: that has none open,
  // and for a second the node has had no message, no relay, and no local rank's call on another
  // communicator than the world.
  bool only_serves_leader(Time now);
  bool has_work() const { return next_work_ <= os::clock_now(); }
  // Does what is due.
  void work();
  // `set` lists what the caller itself will need after the wait.
  void wait_and_work(Time latest, base::WorkingSet& set);
  // The same, if there is work within a moment, which is spent awake. Otherwise returns false.
  bool spin_and_work(Time latest, os::Spinner& spinner, const Inbox& inbox);
  // Has the poller's file show when there is work again, for whichever thread drives next.
  void set_timer() {
    ask_for_wake_up();
    poller_.wake_at(running() ? next_work_ : Time());
  }
  void finish();
  // For a node that is no longer driven. Once this returns true, no thread touches a rank's
  // buffers.
  bool try_to_let_go_of_buffers() { return link_threads_.try_to_let_go_of_buffers(); }

  std::shared_ptr<MeetingRoom> meeting_room() const { return ranks_.meeting_room(); }
  std::shared_ptr<checkpoint::SharedChoice> shared_choice() const { return ranks_.shared_choice(); }
  std::shared_ptr<HeapView> heap() const { return ranks_.heap(); }
  std::shared_ptr<HeapView> heap_with_rings() const { return ranks_.heap_with_rings(); }
  LocalRanks& local_ranks() { return ranks_; }
  void stop() { stopping_ = true; }

 private:
  void ask_for_wake_up() {
    ranks_.ask_for_wake_up();
    next_work_ = links_.stop_polling(next_work_);
  }
  bool gather_ranks();
  void look_after_woken_ranks();
  void command(engine::Slot slot, engine::Command&& command);
  void save_map();
  void update_claims(const Event& event);
  void enter_run(const Event& event);
  void refuse(const std::string& why);
  std::string troubles() const;
  void strike(EventKind kind);
  void add_delays(engine::NodeCounters& counted) const;
  engine::Status status() const;

  void transmit(Direction direction, fabric::Packet packet, Time needed_by) override;
  std::size_t unacknowledged_bytes() const override { return links_.unacknowledged_bytes(); }
  std::size_t backlog_bytes_on(Direction link) const override { return links_.backlog_bytes(link); }
  std::size_t unacknowledged_bytes_on(Direction link) const override {
    return links_.unacknowledged_bytes(link);
  }
  double measured_rate() const override { return links_.measured_rate(); }
  std::size_t side_streams() const override { return link_threads_.size(); }
  std::size_t bytes_arriving(Direction link) const override { return links_.bytes_arriving(link); }
  void redial(Direction link, fabric::Redial request) override { links_.redial(link, request); }
  bool shares_network(Direction link) const override;
  std::array<double, 2> sample_shared_network() override {
    return network_.sample(os::clock_now());
  }
  void observe(const Event& event) override;
  void notify(engine::Slot slot, engine::Notice notice) override;
  bool is_behind(engine::Slot slot, const engine::CollectiveArgs& next) const override {
    return ranks_.is_behind(slot, next.communicator);
  }
  std::optional<Time> operation_began(engine::Slot slot,
                                      engine::CommunicatorId communicator) const override {
    return ranks_.operation_began(slot, communicator);
  }
  bool is_silent(engine::Slot slot) const override { return ranks_.is_silent(slot); }
  double lasting_rate() const override { return links_.lasting_rate(); }
  bool is_short_of_cpu() override { return os::core_waits_of_thread().is_starved(); }
  bool waits_for_cores() override { return os::core_waits_of_thread().often_waits(); }
  engine::Memory& memory() override { return ranks_; }
  void warn(std::string_view text) override { log_.warning(text); }
  void checkpoint_confirmed() override { witness_.on_confirmed(); }
  void end_node(const std::string& why) override { die_with_node(settings_, why); }
  void end_job(const std::string& why) override;
  void keep_in_touch() override;
  void remark(std::string_view text) override { recorder_.remark(text); }
  void plan_aside(std::function<void()> work, std::function<void()> hand_over) override {
    planning_.post(std::move(work), std::move(hand_over));
  }
  void free_aside(std::shared_ptr<const void> memory) override {
    planning_.free(std::move(memory));
  }

  void line_opened(Direction side, bootstrap::ConnectionId number,
                   transport::PeerSocket line) override;
  void stream_opened(Direction side, bootstrap::ConnectionId beside,
                     transport::AnySideStream stream) override;
  void neighbour_gone(Direction side) override;
  void neighbour_refuses(Direction side, std::string why) override;
  void neighbour_said_farewell(Direction side, const fabric::Label& hello) override {
    if (node_) links_.hear_farewell(*node_, side, hello);
  }
  void neighbour_reachable(Direction side) override {
    links_.neighbour_reachable(side);
    node_->reachable(side);
  }
  void neighbour_runs(Direction side) override {
    if (node_) links_.neighbour_runs(*node_, side);
  }
  void line_trouble(Direction side, std::string why, bool hopeless) override;
  void stray_call(std::string why) override;
  void rank_attached(engine::Slot slot, pid_t process, os::Descriptor socket) override;
  void rank_refused(std::string why) override;
  void was_replaced(Epoch by) override;
  void out_of_descriptors() override;
  bootstrap::AdminReply serve(const bootstrap::AdminRequest& request) override;

  const config::Settings& settings_;
  std::string program_;
  const std::set<Direction>& own_wires_;
  std::map<Rank, os::Descriptor> woken_ranks_;  // Those that have yet to attach.
  os::Poller& poller_;
  LeaderCommands& leaders_commands_;
  config::Log log_;
  StateFolder folder_;
  FlightRecorder recorder_;
  CheckpointWitness witness_;
  transport::LinkThreads link_threads_;
  LocalRanks ranks_;
  bootstrap::Connector connector_;
  Links links_;
  PlanningThread planning_;  // It outlives the node, whose plans are then skipped.
  const bool ranks_share_cores_;
  std::optional<engine::Node> node_;
  std::map<Direction, std::string> troubles_;
  std::set<std::string> strays_;
  Time wanted_;  // By the node. It is rounded once, so that the alarm stays as it is.
  Time rounded_;
  Time next_work_;
  Time in_touch_at_;  // The neighbours have been sent every hello that was due by then.
  WakeWatch wakes_;
  os::NetworkMeter network_;
  std::size_t strike_passes_ = 0;
  int unpolled_ = 0;  // Spins that have ended since the last look at the poller.
  Time next_shortage_warning_;
  Time save_map_at_ = kNever;  // No alarm is set for it, since heartbeats wake the node.
  Epoch epoch_{};
  Epoch claims_are_of_{};
  config::RunId run_ = settings_.run;
  const NodeId self_ = settings_.node();
  int open_calls_ = 0;  // The leader's.
  bool has_served_others_ = false;
  Time served_others_at_;
  bool admitted_ = false;
  bool map_is_new_ = false;  // Its installing was the last event.
  bool stopping_ = false;
};

}  // namespace gridcast::runtime

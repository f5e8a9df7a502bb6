// One life of a node: the real core, and the processes of its ranks.
#pragma once

#include <deque>
#include <mutex>

#include "sim/network.hpp"
#include "sim/rank_process.hpp"

namespace gridcast::sim {

// What all the nodes of one simulation share.
struct SimContext {
  SimContext(Setup given, RankProgram every_rank);

  Setup setup;
  RankProgram program;
  Random random;
  Clock clock;
  Network network;
  engine::LocalMemory real_bytes;
  std::shared_ptr<engine::RankMapCache> rank_maps = engine::make_rank_map_cache();
  std::shared_ptr<checkpoint::PartnerChoices> partner_choices =
      std::make_shared<checkpoint::PartnerChoices>();
  std::vector<Observer> observers;
  // By node. Empty on a grid that fits in the cache.
  std::vector<base::WorkingSet> working_sets;
  NextWorkingSet lone_next_set;
  NextWorkingSet& next_set() {
    return WakeThread::present ? WakeThread::present->next_set : lone_next_set;
  }
  std::mutex planning_and_observing;     // Nodes on several threads do those one at a time.
  std::map<NodeId, double> port_shares;  // Of emulated ports that have been slowed.

  std::size_t running_ranks = 0;
  Time last_progress = kStart;
  std::optional<std::string> complaint;
};

class Incarnation final : public engine::Host,
                          public HostNode,
                          public std::enable_shared_from_this<Incarnation> {
 public:
  Incarnation(SimContext& context, NodeId node, int number);
  Incarnation(const Incarnation&) = delete;
  ~Incarnation() override;

  void wake();
  // The core or a rank may be running, so this only cuts them off.
  void kill(Presence afterwards);
  void limit_packets(std::size_t packets) { packets_left_ = packets; }
  // Paces the emulated links as the network says.
  void set_link_speeds();
  std::optional<engine::Status> status() const;

  void transmit(Direction direction, fabric::Packet packet, Time needed_by) override;
  std::size_t unacknowledged_bytes() const override;
  std::size_t unacknowledged_bytes_on(Direction link) const override;
  std::size_t backlog_bytes_on(Direction link) const override;
  double measured_rate() const override;
  double lasting_rate() const override;
  bool is_short_of_cpu() override;
  bool waits_for_cores() override;
  std::size_t bytes_arriving(Direction link) const override;
  bool shares_network(Direction link) const override;
  void redial(Direction link, fabric::Redial request) override;
  void observe(const Event& event) override;
  void notify(engine::Slot slot, engine::Notice notice) override;
  engine::Memory& memory() override;
  void warn(std::string_view text) override;
  void keep_in_touch() override { context_.next_set().fetch_part(); }
  void end_node(const std::string& why) override;
  void plan_aside(std::function<void()> work, std::function<void()> hand_over) override;

  NodeId node() const override { return node_; }
  int incarnation() const override { return number_; }
  bool killed() const override { return killed_; }
  void attach() override;
  void command(engine::Slot slot, engine::Command command) override;
  void zero(std::span<std::byte> bytes) override;
  std::shared_ptr<client::ResultView> open_result(std::uint64_t key, std::size_t size,
                                                  engine::Slot slot) override {
    return results_.open(key, size, slot, context_.setup);
  }
  checkpoint::ImageMemory& image_memory() override;
  std::shared_ptr<checkpoint::PartnerChoices> partner_choices() override;
  void exited(Rank rank, const std::optional<std::string>& exception) override;

 private:
  Duration planning_since(std::uint64_t steps) const;
  void plan_next();
  void expect_unrest();
  void list_working_set(base::WorkingSet& set) const;

  SimContext& context_;
  NodeId node_;
  int number_;
  bool killed_ = false;
  std::size_t packets_left_ = SIZE_MAX;
  std::optional<engine::Node> core_;  // From when all ranks have attached until it has finished.
  std::vector<std::pair<engine::Slot, engine::Command>> commands_;
  std::vector<std::shared_ptr<RankProcess>> ranks_;
  NodeResults results_;
  std::size_t attached_ = 0;
  std::size_t running_;
  struct Planning {
    std::function<void()> work;
    std::function<void()> hand_over;
  };
  std::deque<Planning> to_plan_;  // The first stays until it has been charged.
};

}  // namespace gridcast::sim

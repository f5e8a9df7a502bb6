// The core: one whole node, with no socket, clock or thread in it. A driver feeds it events, then
// calls advance(), and carries out what it asks through Host. Host never calls back into the node.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/working_set.hpp"
#include "engine/memory.hpp"
#include "engine/status.hpp"
#include "fabric/packet.hpp"
#include "grid/casting_votes.hpp"
#include "grid/event.hpp"
#include "grid/forwarding.hpp"
#include "grid/map.hpp"
#include "grid/placement.hpp"
#include "grid/record_bytes.hpp"
#include "grid/timeouts.hpp"

namespace gridcast::engine {

class RankMapCache;

// A cache of plans and trees. Nodes in one process and thread may share one.
std::shared_ptr<RankMapCache> make_rank_map_cache();

struct NodeConfig {
  Map first_map;  // The grid, less the nodes and links that were declared dead and cut.
  std::vector<NodeId> absent;  // The first map does not wait for these, and they may come later.
  Holders::Moves seats;        // It gives these homes' ranks to these spares.
  NodeId node{};
  Slot ranks_per_node = 1;
  bool emulated = true;
  Forwarding forwarding = default_forwarding(emulated);
  LinkSpeed speed;
  Timeouts timeouts;
  std::map<Collective, std::string> algorithms;
  Placement placement;
  Placement machines;  // The real ones, for checkpoints. If unknown, `placement` stands for them.
  bool allows_rounds = true;
  bool keeps_checkpoints = false;           // See era.hpp.
  bool near_partners = false;               // See grid/needed_nodes.hpp.
  bool compresses = false;                  // See packet_coder.hpp.
  std::size_t record_bytes = kRecordBytes;  // The most that a spare keeps for a replay.
  // For warnings, by a driver that knows the names of hosts.
  std::function<std::string(NodeId)> describe_node;
  // For a driver whose wake-ups cost CPU: what is in no hurry waits for one that is near.
  // That took the main job's sum from 36 CPU seconds to 31.7, and its timestep from 71.3 to 68.6.
  // Off so that the simulator's figures are the schedule's. Turn it on for real processes, as the
  // runtime does. See journal/decisions/cpu-per-packet.md.
  bool merges_wake_ups = false;
  std::uint64_t nonce = 0;  // Random, and new for every process.
  std::shared_ptr<RankMapCache> rank_maps = make_rank_map_cache();
  std::shared_ptr<CastingVotes> casting_votes;  // Those that outlast this process, if any do.

  RankTable ranks_on(const Map& map) const { return {map, ranks_per_node}; }
};

class Host : public fabric::Wire, public EventSink {
 public:
  virtual void notify(Slot slot, Notice notice) = 0;
  // Whether the rank has yet to return from a custom operation on the communicator of `next`. The
  // call then waits, and the driver advances the node when that changes.
  virtual bool is_behind(Slot /*slot*/, const CollectiveArgs& /*next*/) const { return false; }
  // Of the custom operation that the rank is running for this communicator.
  virtual std::optional<Time> operation_began(Slot /*slot*/, CommunicatorId /*id*/) const {
    return std::nullopt;
  }
  // Whether the rank's process seems to be stopped.
  virtual bool is_silent(Slot /*slot*/) const { return false; }
  // Whether the node has lately spent much of its time waiting for a core.
  virtual bool is_short_of_cpu() { return false; }
  // Whether it has spent more than a little, as where nodes share cores.
  virtual bool waits_for_cores() { return false; }
  // The most bytes a second that a real link has ever delivered for longer than a burst, or 0.
  virtual double lasting_rate() const { return 0; }
  virtual Memory& memory() = 0;
  virtual void warn(std::string_view text) = 0;      // For the job's log.
  virtual void remark(std::string_view /*text*/) {}  // For its story.
  virtual void checkpoint_confirmed() {}             // Before any of the node's ranks hears of it.
  // Ends all the node's processes, as a crash would.
  virtual void end_node(const std::string& /*why*/) {}
  // Likewise, and has its launcher end the job.
  virtual void end_job(const std::string& why) { end_node(why); }

  // Where CPU is scarce, one advance can outlast the suspicion timeout. So each loop of it that
  // grows with the job calls this, and a driver with a real clock tells the neighbours that the
  // node is at work.
  virtual void keep_in_touch() {}

  // Runs `work` without holding the node up, and after all work that was given earlier. Then
  // `hand_over` is run as the node's own code is, and the node is advanced. See planned.hpp.
  virtual void plan_aside(std::function<void()> work, std::function<void()> hand_over) = 0;
  // Lets go of it where that work is done. To free what another thread has allocated takes a lock
  // which that thread may be holding.
  virtual void free_aside(std::shared_ptr<const void> memory) { memory.reset(); }
};

// A driver makes the node once all its ranks are attached, and ends it if any of them dies.
class Node {
 public:
  Node(NodeConfig config, Host& host, Time now);
  ~Node();

  // A new connection to a neighbour that holds the job's key, or the end of one for any reason.
  void connected(Direction direction);
  void disconnected(Direction direction);
  // The neighbour's machine has answered a Wire::redial().
  void reachable(Direction direction);
  // The connection before the next was given up, with bytes that were never acknowledged.
  void stalled(Direction direction);
  void neighbour_runs(Direction direction);
  // The neighbour's process is known to be gone: its address refuses connections.
  void gone(Direction direction);
  // A packet whose checksum and lengths were right. `direction` is where the neighbour lies.
  void receive(Direction direction, fabric::Packet packet);
  void command(Slot slot, Command&& command);

  // Does a bounded amount of what is due, and returns when to call again if nothing happens first.
  // That may be `now`. The driver must first have passed on all packets that have come.
  Time advance(Time now);
  // The driver has told the neighbours that the node is at work. It may be inside advance().
  void showed_life(Time now);

  // True after Left or Refused went to every rank. The driver sends what it holds, and closes.
  bool finished() const;
  Status status() const;
  // Random, and the same on all nodes that hold this map. That of the first map names the run.
  std::uint64_t map_nonce() const;
  Epoch left_out_by(Direction link) const;  // See membership::Agreement.
  void list_working_set(base::WorkingSet& set) const;
  // Makes an emulated outgoing link slower than the rest, as a faulty one would be.
  void set_link_share(Direction direction, double share_of_bandwidth);
  void set_port_share(double share_of_bandwidth);  // Likewise.

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace gridcast::engine

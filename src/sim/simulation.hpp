// The second driver: real nodes and real rank programs on a seeded virtual clock.
//
//   sim::Simulation simulation({.first_map = Map({4, 4})}, [](sim::Process& process) {
//     Communicator world = process.join();
//     world.barrier();
//   });
//   simulation.after(1ms, [&] { simulation.kill(node_id(5)); });
//   const std::optional<std::string> complaint = simulation.run();
#pragma once

#include <functional>
#include <memory>
#include <stdexcept>

#include "checkpoint/checkpoint_settings.hpp"
#include "checkpoint/image_memory.hpp"
#include "engine/node.hpp"
#include "gridcast/gridcast.hpp"
#include "sim/noise.hpp"

namespace gridcast::sim {

// Where the virtual clock starts. A real one is never near zero either.
inline constexpr Time kStart{std::chrono::seconds(1000)};

struct Setup {
  Map first_map;
  engine::Slot ranks_per_node = 1;
  bool emulated = true;
  Forwarding forwarding = default_forwarding(emulated);
  LinkSpeed speed;
  // With emulation off, what ports and links really carry, if that is not what the nodes are told.
  std::optional<LinkSpeed> real_speed;
  // What a node takes its links to carry, each time that it asks. See plan::Program::halvings.
  std::function<double()> measured_rate;
  double lasting_rate = 0;  // See engine::Host.
  Timeouts timeouts;
  std::map<Collective, std::string> algorithms;
  Placement placement;
  bool keeps_checkpoints = false;
  bool near_partners = false;  // See grid/needed_nodes.hpp.
  // Gains what the data allows, with no CPU time charged. Off so that figures are the schedule's.
  // Turn it on where the data means something. See journal/decisions/coding.md.
  bool compresses = false;
  bool is_short_of_cpu = false;  // What every node is told. It is charged nothing for that.
  bool waits_for_cores = false;  // Likewise.
  std::size_t record_bytes = kRecordBytes;
  // Stands for a launcher that outlives every fault. Without one, a vote ends with its node.
  std::shared_ptr<CastingVotes> casting_votes;
  // One cache of plans for all nodes saves most of a large grid's planning. But it hides the bugs
  // by which real nodes, with a cache each, would come to different plans. Likewise partners.
  bool shares_plans = true;
  // What a node is charged for each step of its planning (see plan/steps.hpp). Its plans come so
  // much later. For any that it makes by itself, and not through its Host, it stands still.
  Duration planning_step{};
  // Gains no speed here. Off so that figures are the schedule's. Turn it on in tests that should
  // wake as real nodes do. See journal/decisions/cpu-per-packet.md.
  bool merges_wake_ups = false;  // As real nodes do. See engine::NodeConfig.

  // That wake nodes, with the same outcome as one (see parallel_wakes.hpp). With several, faults
  // must come from after(), observers may only take note, `watch` runs on the sender's thread, and
  // run() may throw RanAhead. Jitter, delay, noise, real links, damaged packets, charges for
  // planning and `tamper` all need one thread, and then get it.
  std::size_t threads = 1;

  std::uint64_t seed = 0;
  Duration jitter{};  // A node or a rank wakes up to this late.
  Duration delay{};   // A connection holds what it carries for up to this long.
  // From a change on a link until a new connection is made or refused.
  Duration dialling = std::chrono::microseconds(200);
  Noise noise;
  // The job counts as hung once no call has finished on any rank for this long.
  Duration patience = std::chrono::seconds(200);
  engine::Memory* memory = nullptr;                 // Real bytes unless given.
  checkpoint::ImageMemory* image_memory = nullptr;  // Likewise, for saved state.
  bool reserves_results = false;                    // Shared ones, in `memory`, a Provenance.
  std::function<void(fabric::Packet&)> tamper;      // May change each packet as it is sent.
  std::function<void(NodeId, Direction, const fabric::Packet&)> watch;  // Only sees it, and where.
  std::function<void(std::string_view)> warn;  // Takes the warnings for the job's log.

  RankTable ranks() const { return {first_map, ranks_per_node}; }
};

// What a rank's program has in place of an operating system. Its own code takes no time, so a loop
// on Request::test() must sleep. A killed rank is unwound by an exception that it must let pass,
// and so is a spare that was never needed.
class Process {
 public:
  virtual ~Process() = default;

  virtual Communicator join() = 0;
  virtual ProcessId id() const = 0;
  virtual Rank rank() const = 0;        // In a job without spares.
  virtual int incarnation() const = 0;  // How often the node has been restarted.
  virtual Time now() const = 0;
  virtual void sleep(Duration duration) = 0;

  // For join(). A folder is a real one, whose work takes no simulated time and does not replay.
  checkpoint::CheckpointSettings checkpoints;
};

// Some nodes had been run past a moment that then turned out to matter to them. Use one thread.
struct RanAhead : std::runtime_error {
  RanAhead()
      : std::runtime_error(
            "the simulation's threads ran past a moment that mattered: simulate this on one") {}
};

using RankProgram = std::function<void(Process&)>;
using Observer = std::function<void(NodeId, const Event&)>;

// Faults may be called for at any moment: from after(), an Observer or a rank's program. One that
// makes no sense then, such as pausing a dead node, does nothing.
class Simulation {
 public:
  Simulation(Setup setup, RankProgram program);
  ~Simulation();

  // Runs until every rank has ended. Complains of a hang, or of an exception that left a program.
  std::optional<std::string> run();
  // Is asked when Setup::patience has run out, for the time that no system could have saved since a
  // call last finished.
  void extend_patience(std::function<Duration(Time since)> needed);
  // Makes run() return after the present step.
  void stop();

  Time now() const;
  void after(Duration wait, std::function<void()> action);
  // Is told of each named point as a node reaches it, before that node has told anyone else.
  void observe(Observer observer);

  // Its sockets close, and its address refuses connections.
  void kill(NodeId node);
  // For an Observer: the node dies once its ranks have heard what it is about to tell them, and
  // only this many more of its packets leave.
  void kill_after(NodeId node, std::size_t packets);
  // Nobody hears anything.
  void power_off(NodeId node);
  // Starts new processes, after killing those that are there.
  void restart(NodeId node);
  void pause(NodeId node, Duration duration);
  // Silently loses what the first node sends to the second, and the reverse unless `one_way`.
  void cut(Link link, bool one_way = false);
  // Ends a cut, corruption, slowness and flapping.
  void heal(Link link);
  // Closes the connection and makes another. What was on its way still arrives.
  void reset(Link link);
  // Resets the connection, and loses what was on its way.
  void abort(Link link);
  // Aborts the connection now, and again after each `period`.
  void flap(Link link, Duration period);
  // Damages this share of the packets, both ways. The receiver's driver then closes the connection.
  void corrupt(Link link, double share);
  // Leaves a link this share of its bandwidth, both ways.
  void slow(Link link, double share);
  // Does so to a node's port, in and out. Only with emulation off can those differ.
  void slow_port(NodeId node, double share) { slow_port(node, share, share); }
  void slow_port(NodeId node, double inward, double outward);
  // As `gridcast retire` does.
  void retire(NodeId node);
  // Holds back all that the link carries until the time is over, and loses nothing, as TCP may.
  void stall(Link link, Duration duration);
  // Does so only to the present connection, and only from the first node to the second.
  void stall_connection(Link link, Duration duration);

  // Nothing unless the node is running.
  std::optional<engine::Status> status(NodeId node) const;
  std::uint64_t packets_carried() const;
  // Of those that the first node has sent the second over a real link.
  std::size_t unacknowledged_bytes(Link one_way) const;

 private:
  class World;
  std::unique_ptr<World> world_;
};

}  // namespace gridcast::sim

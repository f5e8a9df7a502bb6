// What all of a node's communicators share.
#pragma once

#include <set>

#include "engine/checkpoint_clock.hpp"
#include "engine/execution_tables.hpp"
#include "engine/hang_watch.hpp"
#include "engine/heard_results.hpp"
#include "engine/lender.hpp"
#include "engine/node.hpp"
#include "engine/operation_seats.hpp"
#include "engine/packet_coder.hpp"
#include "engine/quota.hpp"
#include "engine/slowdown_reporter.hpp"
#include "engine/straggler_watch.hpp"
#include "fabric/router.hpp"

namespace gridcast::engine {

class Mail;

struct NodeContext {
  const NodeConfig& config;
  Host& host;
  fabric::Router& router;

  Time now;
  Time awake;  // See membership::Neighbours::awake().
  Epoch epoch{};
  Era era = 0;
  RankTable ranks = config.ranks_on(config.first_map);  // Of the map that communicators are on.
  std::size_t unheld_homes = 0;  // Of that map. While there are any, calls wait.
  Epoch called_under{};          // See Status.
  // Whether the world has ever been split, or there are spares. Otherwise every node takes part in
  // every call, and no other data can be on the grid.
  bool grid_is_shared = false;
  bool wants_shared_grid = false;  // For a message, until the next decision.
  bool came_back = false;          // To a running job, so it has forgotten how subgroups ended.
  // Higher than that of any split that this node has listed. See SplitRecord::generation.
  std::uint32_t generation = 0;
  std::uint64_t successes = 0;
  std::uint64_t failures = 0;
  std::uint64_t resent_bytes = 0;
  std::uint64_t reruns = 0;
  std::set<Collective> known_to_fall_back;  // The algorithm that was asked for could not run.
  // These two bound what a late rank costs in memory, however many communicators wait for it.
  // Nothing that all members have called waits for either, so they cannot cause a deadlock.
  Quota head_starts{16};        // Calls that move data before they are known to be matched.
  Quota early_bytes{64 << 20};  // Kept for calls that this node has not begun.
  OperationSeats operation_seats;
  SpareTables spare_tables;
  Mail* mail = nullptr;  // The node sets it before anything happens.
  PacketCoder coder{config, host};
  Lender lender{config.node, router};
  SlowdownReporter slowdown_reporter{config, host};
  StragglerWatch stragglers{config, host};
  std::unique_ptr<HangWatch> hangs =
      config.timeouts.hang ? std::make_unique<HangWatch>(config) : nullptr;
  CheckpointClock checkpoint_clock{config.timeouts.checkpoint_window};
  // See replay.hpp.
  ReplayNumber replay = 0;
  bool holds_world = false;
  Time deadlines_begin;          // No sooner. It lies ahead while a rank here leads a newcomer.
  bool keeps_listeners = false;  // The last decision changed neither those nor any holder.
  HeardResults heard{config, host};
  std::map<NodeId, std::size_t> rooms_of_listeners;  // Of those below this node, on this map.
  ReplayLog replay_log;
  std::map<Slot, DigestKeepers> digest_keepers;
  std::map<NodeId, Route> routes_to_keepers;   // On this map.
  std::optional<std::string> wish_to_go_back;  // A rank's reason, in this era.

  void list_working_set(base::WorkingSet& set) const {
    set.add(*this, generation);
    set.add(config.compresses);
    set.add(holds_world);
    set.add_presence(wish_to_go_back);
    lender.list_working_set(set);
    slowdown_reporter.list_working_set(set);
    stragglers.list_working_set(set);
  }
  void announce(EventKind kind, CommunicatorId communicator, Sequence sequence,
                std::uint32_t detail = 0) const {
    host.observe({kind, epoch, static_cast<std::uint64_t>(communicator), sequence, detail});
  }
};

}  // namespace gridcast::engine

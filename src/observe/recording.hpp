// What one incarnation of a node remembers of its recent past.
#pragma once

#include <filesystem>

#include "engine/commands.hpp"
#include "grid/event.hpp"

namespace gridcast::observe {

struct TimedEvent : Event {
  Time at;
  auto fields() { return std::tie(kind, epoch, subject, number, detail, at); }
};

// An evicted or isolated node fails every call, however many its program makes, for one reason.
inline bool is_news(Error error) { return error != Error::none && !needs_rejoin(error); }

// One rank's call. Until it returns, `outcome` holds only the communicator and the sequence.
struct RecordedCall {
  engine::Slot slot = 0;
  Collective collective{};
  Time called;
  std::optional<Time> returned;
  engine::Finished outcome;
  // These are stored, so a field that the engine adds to an outcome is not among them.
  auto fields() {
    return std::tie(slot, collective, called, returned, outcome.communicator, outcome.sequence,
                    outcome.error, outcome.left, outcome.came, outcome.culprits, outcome.algorithm,
                    outcome.created, outcome.reason, outcome.epoch);
  }
};

// Data packets that followed each other closely on an outgoing link.
struct Burst {
  Direction direction{};
  Time begin;
  Time end;
  std::uint64_t bytes = 0;
  auto fields() { return std::tie(direction, begin, end, bytes); }
};

struct AttemptOfRun {
  std::uint64_t run = 0;  // Both as in storage/record.hpp.
  std::uint64_t number = 0;
  auto fields() { return std::tie(run, number); }
};

struct Recording {
  std::string job_name;
  Shape shape;
  NodeId node{};
  engine::Slot ranks_per_node = 1;
  // Added to a Time, it gives the time since 1970, which is all that machines have in common.
  Duration calendar_offset{};
  Time began;
  Time taken;
  std::map<engine::CommunicatorId, std::string> communicators;
  std::vector<TimedEvent> moments;  // Oldest first, as are the calls.
  std::vector<RecordedCall> calls;
  std::vector<Burst> bursts;
  int ended_by = 0;                // The signal that was about to end its process, if any.
  bool forgets_incidents = false;  // Its loop of them has come round. This is not saved.
  std::vector<NodeId> spares;
  std::optional<NodeId> home;           // With spares: that of the node's ranks, once it has any.
  std::optional<AttemptOfRun> attempt;  // In a named run.
  std::vector<std::pair<Time, std::string>> remarks;  // What no event can say.

  Duration since_1970(Time time) const { return time.time_since_epoch() + calendar_offset; }
  RankTable ranks() const { return {shape, ranks_per_node, Holders(spares)}; }
  bool has_ranks() const { return spares.empty() || home; }
  Rank rank(engine::Slot slot) const { return ranks().rank_from(home.value_or(node), slot); }
  std::string name_of(engine::CommunicatorId communicator) const;

  auto fields() {
    return std::tie(shape.rows, shape.columns, shape.wrap, node, ranks_per_node, calendar_offset,
                    began, taken, communicators, moments, calls, bursts, ended_by, job_name, spares,
                    home, attempt, remarks);
  }
};

// When the earliest of them began, since 1970.
Duration first_start(std::span<const Recording> recordings);

// Replaces the incarnation's last recording in its node's folder, which keeps a few incarnations
// until the running nodes have forgotten their time. Throws std::runtime_error if the disk refuses.
void save(const Recording& recording, const std::filesystem::path& node_folder);

struct Recordings {
  std::vector<Recording> readable;  // Of all attempts of the latest run, by node and then by age.
  std::vector<std::filesystem::path> unreadable;
  std::size_t of_earlier_runs = 0;
};

// All that lie anywhere below the folders, which may be copies from several machines.
Recordings load_recordings(std::span<const std::filesystem::path> folders);

}  // namespace gridcast::observe

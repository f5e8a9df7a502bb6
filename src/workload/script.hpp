// All that a rank needs to know of a workload.
#pragma once

#include <string>
#include <vector>

#include "workload/workload.hpp"

namespace gridcast::workload {

// One repeat of one step.
struct CallIndex {
  std::uint32_t timestep = 0;
  std::uint32_t step = 0;
  std::uint32_t repeat = 0;
};

// Calls that run back to back between two barriers, all with buffers of their own. A timestep is
// one part unless that would take too much memory. The clock stops between parts.
struct Part {
  struct Run {
    std::uint32_t step = 0;
    std::uint32_t first_repeat = 0;
    std::uint32_t repeats = 0;
  };
  std::vector<Run> runs;

  std::vector<CallIndex> call_indices(std::uint32_t timestep) const;
};

// Counts parts through the whole job.
using PartNumber = std::uint64_t;

struct Script {
  std::uint64_t seed = 0;
  std::uint32_t timesteps = 0;
  std::vector<WorkloadStep> steps;
  std::vector<std::uint32_t> announced;  // Timesteps whose beginning sets off a fault. Ascending.
  // Gains a record of every call for check-history. Off for its memory and disk, which were not
  // measured. Turn it on, with --history, in tests under faults. See
  // journal/measurements/checking.md.
  bool keeps_history = false;
  bool measures_delays = false;  // Not where the readings would be a noticeable part of the time.
  bool steps_apart = false;
  bool batch = false;  // Each part is one.
  bool shared_buffers = false;
  std::vector<StepLoop> loops;
  std::size_t part_budget = 0;
  std::vector<std::size_t> call_costs;  // By step, against that budget.
  std::vector<Part> parts;              // Of each timestep. There may be too many to send.
  std::optional<Checkpoints> checkpoints;

  // Works out `parts` from the rest.
  void divide();
  PartNumber length() const { return PartNumber{timesteps} * parts.size(); }
  std::uint32_t timestep(PartNumber number) const { return number / parts.size(); }
  const Part& part(PartNumber number) const { return parts[number % parts.size()]; }
  bool uses(Over over) const;
  bool times_saves() const { return checkpoints && checkpoints->replay; }
  // Where the library times the saves, each timestep may.
  bool ends_with_a_save(PartNumber number) const {
    return checkpoints &&
           (number + 1) % (parts.size() * (times_saves() ? 1 : checkpoints->every)) == 0;
  }

  auto fields() {
    return std::tie(seed, timesteps, steps, announced, keeps_history, measures_delays, steps_apart,
                    batch, loops, part_budget, call_costs, checkpoints, shared_buffers);
  }
};

// With `steps_apart`, no part holds two steps, so that links' counts can be put down to one.
Script write_script(const Workload& workload, bool steps_apart = false);

// Whether a few microseconds of reading counters after each step would go unnoticed.
bool steps_are_long(const Workload& workload);

// The buffers of one call, when `ranks` ranks take part.
struct BufferSizes {
  std::size_t each_rank = 0;
  std::size_t root_extra = 0;
};
BufferSizes footprint(const WorkloadStep& step, std::size_t ranks);

// Of their states, and of what the library keeps of two checkpoints.
double checkpoint_bytes(const Workload& workload, std::size_t processes);

// Of the buffers of the largest part, for `processes` of the workload's ranks.
std::size_t buffer_bytes(const Workload& workload, const Script& script, std::size_t processes);

}  // namespace gridcast::workload

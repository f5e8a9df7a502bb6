// What `gridcast create --from-checkpoint --source` does to a disk. If the power fails meanwhile,
// the command can be repeated. These may block, and throw std::runtime_error.
//
// A checkpoint's name only leaves a *request* on each disk, whether or not that has the checkpoint.
// The founders of the next attempt decide for the whole run (disk_verdict.hpp), and write the
// record.
//
// 1. A disk has its last request, until it gets a record. Each command claims the disk, so that
//    record is a later attempt's.
// 2. Requests *stand* if a disk with the run's newest record has one, or over half of its disks do.
//    Otherwise the run has gone past them, and they are void.
// 3. If they stand, an attempt begins only if all name one checkpoint, and over half of the disks
//    have one.
//
// tests/model/going_back.pml has the invariants.
#pragma once

#include "storage/found_checkpoints.hpp"

namespace gridcast::storage {

struct BackRequest {
  Stamp checkpoint;
  std::optional<CheckpointDescription> description = {};  // If this disk has one.

  bool operator==(const BackRequest&) const = default;
  auto fields() { return std::tie(checkpoint, description); }
};

std::vector<BackRequest> requests_on(const CheckpointFolder& disk);
// Of one of the run's checkpoints, if a kept folder or a record here has it.
std::optional<CheckpointDescription> description_on(const CheckpointFolder& disk,
                                                    const Stamp& checkpoint);

// Holds what this disk has of the checkpoint, and puts that where ranks read it.
void hold_source(const Stamp& checkpoint, const CheckpointFolder& disk, std::uint64_t run);
// On one of the run's own disks, which it claims for `command`. Throws std::invalid_argument if the
// run has no checkpoint yet. The disk's newest is held only once the run goes back to it, since its
// name may just take a request back.
void request_going_back(const Stamp& checkpoint, const CheckpointFolder& disk, std::uint64_t run,
                        const AttemptId& command);

// On the only disk of a new run, which `writer` has claimed. All parts are checked and copied.
void begin_run_from(const OpenCheckpoint& source, const CheckpointFolder& disk,
                    const AttemptId& writer);

}  // namespace gridcast::storage

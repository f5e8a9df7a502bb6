// What `gridcast create --from-checkpoint --source` does to a disk. Both end with an ordinary
// record, so no attempt needs to know. If the power fails before that, the command can be repeated.
// They may block, and throw std::runtime_error. tests/model/kept.pml has the first.
#pragma once

#include "storage/found_checkpoints.hpp"

namespace gridcast::storage {

// The run's checkpoint of that name, if this disk can describe it. Throws std::invalid_argument.
CheckpointDescription checkpoint_on_disk(const CheckpointFolder& disk, std::string_view name);

// On one of the run's own disks, which it claims for `writer`. It keeps the checkpoints that the
// records here name, holds the older one, and makes that the newest.
//
// Its record comes after all of the last attempt's, and before any of the next. So a disk that is
// away until the run has gone on without it takes nothing back.
void go_back_to(const CheckpointDescription& older, const CheckpointFolder& disk,
                const AttemptId& writer);

// On the only disk of a new run, which `writer` has claimed. All parts are checked and copied.
void begin_run_from(const OpenCheckpoint& source, const CheckpointFolder& disk,
                    const AttemptId& writer);

}  // namespace gridcast::storage

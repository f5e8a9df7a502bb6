// What `record-size = auto` allows a spare. journal/decisions/fewer-forced-saves.md has the trials.
#pragma once

#include <cstddef>

namespace gridcast {

// With files. That is 16 of the main job's timesteps, so saves take 2% of its time at the least.
constexpr std::size_t kRecordBytes = 6'400'000'000;
// It leaves a node of 2 GB room for its links and plans.
constexpr std::size_t kRecordBytesInMemory = 1'600'000'000;

}  // namespace gridcast

// What a real rank's saves need of the settings, the launcher and the process.
#pragma once

#include "checkpoint/checkpoint_settings.hpp"
#include "config/settings.hpp"

namespace gridcast::runtime {

// It begins to listen for `stop-signal`. Throws std::invalid_argument.
checkpoint::CheckpointSettings checkpoint_settings_of(const config::Settings& settings);

}  // namespace gridcast::runtime

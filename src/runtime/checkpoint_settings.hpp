// What a real rank's saves need of the settings, the launcher and the process.
#pragma once

#include "client/checkpoint_settings.hpp"
#include "config/settings.hpp"

namespace gridcast::runtime {

// It begins to listen for `stop-signal`. Throws std::invalid_argument.
client::CheckpointSettings checkpoint_settings_of(const config::Settings& settings);

}  // namespace gridcast::runtime

// What a node may do with its share of the machine's cores. None of it changes a result.
#pragma once

#include "config/settings.hpp"

namespace gridcast::bootstrap {

// Whether the machine has a core for each of the job's ranks on it. Never with emulation on, where
// a node waits for the clock.
bool may_spin(const config::Settings& settings);
// How many streams with threads of their own a fast link gets, each way.
std::size_t side_streams_of_link(const config::Settings& settings);
// Where those threads go, in turn. None, if they should neither be placed nor spin.
std::vector<int> cores_for_streams(const config::Settings& settings);

}  // namespace gridcast::bootstrap

// What a node may do with its share of the machine's cores. None of it changes a result.
#pragma once

#include "config/settings.hpp"

namespace gridcast::bootstrap {

// Whether the machine has a core for each of the job's ranks on it. Never with emulation on, where
// a node waits for the clock.
bool may_spin(const config::Settings& settings);
// That leaves idle spares out, which therefore spin only if there are cores for them too.
bool may_spin_while_idle(const config::Settings& settings);
// Where this rank then waits best (see os::OwnCore), unless it has been bound to cores of its own.
std::optional<int> core_of_rank(const config::Settings& settings);
// How many streams a fast link gets each way. The node has as many link threads.
std::size_t side_streams_of_link(const config::Settings& settings);
bool memory_links_want_streams(const config::Settings& settings);  // As those over TCP do.
// Whether the thread that drives the node moves the bytes that those have no time for.
bool driver_shares_bulk(const config::Settings& settings);
// Where those threads go, by their numbers. Any further ones are not placed, and do not spin.
std::vector<int> cores_for_streams(const config::Settings& settings);

}  // namespace gridcast::bootstrap

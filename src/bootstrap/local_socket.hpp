// The abstract unix socket on which a node takes calls from its own machine.
//
// Its usual name is made from the job's key, so nobody can guess it. But any user can read the
// names in use from /proc/net/unix, and take one while its node restarts. The node then adds a
// random ending, and callers who find no node under the usual name search that same list.
#pragma once

#include <string>

#include "config/key.hpp"
#include "os/descriptor.hpp"

namespace gridcast::bootstrap {

// A name that only holders of the key can foresee.
std::string local_name_of(const std::string& facts, const config::Key& key);

enum class Search : std::uint8_t { usual_name, all_names };

// Throws std::runtime_error, as when the same node is running already.
os::Descriptor listen_locally(const std::string& name);

// A non-blocking connection to a process of this user, or none. It never waits, but with
// `all_names` it may read a list of all the machine's unix sockets. Throws std::system_error.
os::Descriptor connect_locally(const std::string& name, Search search);

}  // namespace gridcast::bootstrap

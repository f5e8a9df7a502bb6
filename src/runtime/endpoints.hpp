// The two kinds of rank. Both throw std::runtime_error if they cannot start.
#pragma once

#include "client/endpoint.hpp"
#include "runtime/job.hpp"

namespace gridcast::runtime {

// A node's first rank, which hosts the node on a progress thread.
std::unique_ptr<client::Endpoint> host_node(Job job);
// Any further rank, which waits for the first and attaches to it.
std::unique_ptr<client::Endpoint> attach_to_node(Job job);

}  // namespace gridcast::runtime

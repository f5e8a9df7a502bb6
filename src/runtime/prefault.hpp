// The first touch of a page takes microseconds, and a node's first long collective touches hundreds
// while its pipeline fills. So they are touched beforehand, while the job is still starting.
#pragma once

#include "grid/shape.hpp"

namespace gridcast::runtime {

std::size_t prefaulted_bytes(std::size_t nodes);

// Leaves the calling thread's heap with touched, free memory for plans and packets. That is the
// thread that drives the node while it waits for a call. Only a process's first call does anything.
void prefault_heap(const Shape& shape);

}  // namespace gridcast::runtime

// How much memory this process has held, as the kernel tells it.
#pragma once

#include <cstddef>

namespace audit {

// The peak of its resident size, less what it had at that same moment of the memory that other
// ranks of its node have made. The kernel counts such a page for each process that has touched it.
std::size_t peak_footprint();

// Nothing is taken off from now on. It is for a rank that does not lead: pages of its leader's that
// only this rank touches would otherwise count for nobody.
void count_borrowed_memory();

}  // namespace audit

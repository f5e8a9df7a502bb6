// A large grid's nodes are spread over more pages than the processor can keep track of, so nearly
// every pointer that a waking node follows costs a walk through the page tables.
#pragma once

#include <cstddef>

namespace gridcast::sim {

// Asks for huge pages for as much of the heap as malloc has claimed, and has it claim more in large
// steps. What it claims later needs another call, which costs nothing if there is none.
// With several threads, they touch each further step together, where one would take its page faults
// in turn: on a virtual machine, two or three seconds of them.
void keep_heap_in_huge_pages(std::size_t threads);

}  // namespace gridcast::sim

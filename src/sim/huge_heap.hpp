// A large grid's nodes are spread over more pages than the processor can keep track of, so nearly
// every pointer that a waking node follows costs a walk through the page tables.
#pragma once

namespace gridcast::sim {

// Asks for huge pages for as much of the heap as malloc has claimed, and has it claim more in large
// steps. What it claims later needs another call, which costs nothing if there is none.
void keep_heap_in_huge_pages();

}  // namespace gridcast::sim

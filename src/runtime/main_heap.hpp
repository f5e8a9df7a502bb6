// Keeps the node's threads off the lock of malloc's main heap, which the program's main thread may
// hold for as long as a signal handler likes.
//
// Other threads allocate from heaps of their own, but the node frees much that the main thread has
// allocated in its calls. Those blocks are set aside until its next call, and so cannot pile up.
// journal/bug-signal-handler-silences-node.md says what this does not cover.
#pragma once

namespace gridcast::runtime {

// Returns false if the caller is to free the block itself.
bool set_aside(void* block, void (*free_block)(void*)) noexcept;

// For each call, while the thread's signals are blocked.
void free_what_was_set_aside() noexcept;

}  // namespace gridcast::runtime

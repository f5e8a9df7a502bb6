// Reading and writing another process's memory, as a node does with its local ranks' buffers.
//
// A process id will not do for that: after an exec() or a death, other memory is behind it. An open
// /proc/PID/mem stays with the address space that it was opened on, and gives nothing once that has
// gone. A process opens its own and hands it over, so nobody needs the right to trace it.
//
// Each read or write shares the kernel's lock on that address space. It waits behind any mmap(),
// and that behind whoever is bringing pages in. A node that waits is silent, so nothing here holds
// the lock for long, and a node takes it only for a rank that has calls open.
#pragma once

#include <cstdint>
#include <span>

#include "os/descriptor.hpp"

namespace gridcast::os {

// Throws std::system_error.
Descriptor open_own_memory();

// Such a file ignores mprotect(), as a debugger does, so a process asks these before it lends a
// buffer. They are false if the kernel does not say.
bool is_protected_from_reading(std::span<const std::byte> bytes);
bool is_protected_from_writing(std::span<std::byte> bytes);

// Whether the process has died or called exec(). It never waits.
bool memory_has_gone(const Descriptor& memory);

// These are false, with errno set, if any byte is out of reach.
bool read_memory(const Descriptor& memory, std::uintptr_t address, std::span<std::byte> bytes);
bool write_memory(const Descriptor& memory, std::uintptr_t address,
                  std::span<const std::byte> bytes);

}  // namespace gridcast::os

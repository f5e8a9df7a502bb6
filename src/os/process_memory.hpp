// Reading and writing another process's memory, as a node does with its local ranks' buffers.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>

namespace gridcast::os {

// These are false, with errno set, if any byte is out of reach.
bool read_from_process(pid_t process, std::uintptr_t address, std::span<std::byte> bytes);
bool write_to_process(pid_t process, std::uintptr_t address, std::span<const std::byte> bytes);
std::optional<std::string> why_memory_is_out_of_reach(pid_t process, std::uintptr_t probe);

}  // namespace gridcast::os

// The two ways in which all ranks agree to end a job. One collective decides either.
#pragma once

#include <cstdint>

namespace gridcast::client {

enum class JobEnd : std::uint8_t {
  finished,  // By Communicator::finish().
  stopped,   // At a checkpoint on disk.
};

}  // namespace gridcast::client

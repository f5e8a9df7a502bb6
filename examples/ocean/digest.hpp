// FNV-1a, by which two runs' bits are compared.
#pragma once

#include <cstdint>
#include <span>

namespace ocean {

inline std::uint64_t digest(std::span<const std::byte> bytes) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const std::byte byte : bytes) hash = (hash ^ std::uint64_t(byte)) * 0x100000001b3;
  return hash;
}

}  // namespace ocean

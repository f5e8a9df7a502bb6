// Pages of this process's address space, placed so that huge pages can back them.
#pragma once

#include <unistd.h>

#include <cstdint>
#include <span>

#include "os/descriptor.hpp"

namespace gridcast::os {

// The boundary on which so many bytes should begin, in memory and in a file.
std::size_t best_alignment(std::size_t size);
// Inaccessible addresses, to map a file's bytes from `offset` over. Throws std::bad_alloc.
std::byte* reserve_addresses(std::size_t size, std::uint64_t offset);

// A forked child gets SIGSEGV at these addresses. All methods throw std::bad_alloc.
class Mapping {
 public:
  enum class Access : std::uint8_t { read, write, write_privately };

  explicit Mapping(std::size_t size);
  Mapping(const Mapping&) = delete;
  ~Mapping();

  std::span<std::byte> bytes() const { return bytes_; }
  bool is_inherited() const { return ::getpid() != owner_; }

  // Each replaces what the addresses held, at one stroke for all threads.
  void map_zeros(Access access);
  void map_file(const Descriptor& file, std::uint64_t offset, Access access);
  void make_read_only();
  // Gives a file's bytes their memory now, in huge pages if there are any. It needs Access::write.
  void populate();

 private:
  void map(int file, std::uint64_t offset, Access access, int flags);

  std::span<std::byte> bytes_;
  pid_t owner_ = ::getpid();
};

// Frees those bytes of a file in memory, which then read as zeros.
void punch_hole(const Descriptor& file, std::uint64_t offset, std::size_t size);

}  // namespace gridcast::os

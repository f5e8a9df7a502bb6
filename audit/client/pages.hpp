// A buffer on pages of its own, which can be taken from under the library in one system call.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <span>

#include "holdings.hpp"

namespace audit {

class Pages {
 public:
  // The words end where an inaccessible page begins.
  explicit Pages(std::size_t words)
      : words_(words), bytes_((words * 8 / kPage + 1) * kPage), lent_(map()), held_(lent_) {
    if (::mprotect(lent_ + bytes_, kPage, PROT_NONE) != 0) std::abort();
  }
  Pages(const Pages&) = delete;
  ~Pages() {
    ::munmap(lent_, bytes_ + kPage);
    if (held_ != lent_) ::munmap(held_, bytes_);
  }

  std::span<std::uint64_t> words() const {
    return {reinterpret_cast<std::uint64_t*>(held_ + bytes_) - words_, words_};
  }

  void make_read_only() { ::mprotect(lent_, bytes_, PROT_READ); }

  // Moves the contents elsewhere. The address that the library knows then faults, or reads as
  // zeros.
  void take_back(bool faults) {
    if (held_ != lent_) return;
    if (faults) ::mprotect(lent_, bytes_, PROT_NONE);
    void* moved = ::mremap(lent_, bytes_, bytes_, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, nullptr);
    if (moved == MAP_FAILED || ::mprotect(moved, bytes_, PROT_READ | PROT_WRITE) != 0) std::abort();
    held_ = static_cast<char*>(moved);
  }

  bool written_since_taken_back() const {
    ::mprotect(lent_, bytes_, PROT_READ);
    return std::any_of(lent_, lent_ + bytes_, [](char byte) { return byte != 0; });
  }

 private:
  static constexpr std::size_t kPage = 4096;

  char* map() const {
    void* pages =
        ::mmap(nullptr, bytes_ + kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) std::abort();
    return static_cast<char*>(pages);
  }

  std::size_t words_;
  std::size_t bytes_;
  char* lent_;
  char* held_;
  HeldBuffer counted_{std::as_writable_bytes(words())};
};

}  // namespace audit

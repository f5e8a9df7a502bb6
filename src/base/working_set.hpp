// The cache lines that a node expects to need when it next wakes.
//
// A node that shares its core with dozens of others wakes to cold caches. Following its pointers
// then takes about a hundred misses, one after another, which is most of what a packet costs. So it
// lists those lines before it sleeps, while the pointers are cheap to follow, and on waking asks
// for all of them at once. The list is only a hint: a wrong or stale address does no harm.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

namespace gridcast::base {

inline constexpr std::size_t kCacheLine = 64;

// A range of memory in one word: the address of its first line, plus the number of lines that
// follow it. Beyond a page or so, the rest is left out.
enum class Lines : std::uintptr_t { none };

inline Lines lines_of(const void* start, std::size_t size) {
  if (size == 0) return Lines::none;
  const auto first = reinterpret_cast<std::uintptr_t>(start);
  const std::size_t more_lines = (first % kCacheLine + size - 1) / kCacheLine;
  return Lines{first / kCacheLine * kCacheLine + std::min(more_lines, kCacheLine - 1)};
}

inline void prefetch(Lines lines) {
  const auto range = static_cast<std::uintptr_t>(lines);
  const std::uintptr_t last = range + range % kCacheLine * kCacheLine;
  for (std::uintptr_t line = range; line <= last; line += kCacheLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));
    asm volatile("");  // GCC drops a loop that does nothing but prefetch.
  }
}

class WorkingSet {
 public:
  // Beyond the list's capacity, the rest is left out.
  void add_lines(Lines lines) {
    if (lines != Lines::none && count_ < ranges_.size()) ranges_[count_++] = lines;
  }
  void add_bytes(const void* start, std::size_t size) { add_lines(lines_of(start, size)); }
  template <class T>
  void add(const T& object) {
    add_bytes(&object, sizeof(T));
  }
  // The table of an object's virtual functions, or its start.
  template <class T>
  void add_methods(const T& object, std::size_t count) {
    static_assert(std::is_polymorphic_v<T>);
    const void* table = nullptr;
    std::memcpy(&table, static_cast<const void*>(&object), sizeof table);
    add_bytes(table, count * sizeof table);
  }
  // From the start of one member of an object to the end of a later one.
  template <class First, class Last>
  void add(const First& first, const Last& last) {
    add_bytes(&first,
              reinterpret_cast<const char*>(&last + 1) - reinterpret_cast<const char*>(&first));
  }
  // Only whether it has a value, which is noted behind that.
  template <class T>
  void add_presence(const std::optional<T>& optional) {
    add_bytes(reinterpret_cast<const char*>(&optional) + sizeof(T), 1);
  }
  // A vector's items, and the place of the next.
  template <class Vector>
  void add_items(const Vector& items) {
    add_bytes(items.data(), std::min(items.size() + 1, items.capacity()) * sizeof(items[0]));
  }

  void clear() { count_ = 0; }

  // For a list that has itself gone cold, some time before prefetch().
  void prefetch_list() const {
    for (std::size_t at = 0; at < kUsualRanges; at += kCacheLine / sizeof(ranges_[0]))
      __builtin_prefetch(&ranges_[at]);
  }
  // A processor has room for only so many misses. With work to do meanwhile, ask in parts.
  void prefetch(std::size_t part = 0, std::size_t parts = 1) const {
    const std::size_t first = count_ * part / parts;
    const std::size_t end = count_ * (part + 1) / parts;
    for (const Lines lines : std::span(ranges_).subspan(first, end - first)) base::prefetch(lines);
  }

 private:
  static constexpr std::size_t kUsualRanges = 72;

  std::size_t count_ = 0;
  std::array<Lines, 127> ranges_;
};

// For one of many short runs, which a processor does not fetch ahead by itself.
inline void prefetch_start(const std::byte* bytes, std::size_t size) {
  constexpr std::size_t kMost = 1024;
  for (std::size_t at = 0; at < size && at < kMost; at += kCacheLine)
    __builtin_prefetch(bytes + at);
}

}  // namespace gridcast::base

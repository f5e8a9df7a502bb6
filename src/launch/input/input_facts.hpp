// What is known of rank 0's standard input. Launchers tell it to each other, and a named run's
// disks keep it. Of two accounts, the one that tells more counts.
#pragma once

#include <cstdint>
#include <tuple>

namespace gridcast::launch {

// The first bytes of an input: all of a file, or all that rank 0 can have read of a pipe.
struct InputPrefix {
  std::uint64_t length = 0;  // 0 if nothing is known.
  std::uint64_t checksum = 0;
  bool is_all = false;

  bool operator==(const InputPrefix&) const = default;
  auto fields() { return std::tie(length, checksum, is_all); }
};

struct InputFacts {
  enum class State : std::uint8_t { unknown, may_come, empty, unread, read };

  std::uint64_t since =
      0;  // The attempt of `create --from-checkpoint`, which voids what was known.
  State state = State::unknown;
  std::uint64_t head_size = 0;  // 0 if there are no bytes, or if it is not known which.
  std::uint64_t head = 0;       // A checksum of so many of its first bytes,
  bool is_all = false;          // and whether those are known to be all.
  std::uint64_t file = 0;       // One of its size and of many more, if it is a file.
  InputPrefix prefix = {};      // The others can be compared at once, and this may take long.

  bool tells_more_than(const InputFacts& other) const {
    return std::tuple(since, state, head_size != 0, is_all, prefix.length, prefix.is_all) >
           std::tuple(other.since, other.state, other.head_size != 0, other.is_all,
                      other.prefix.length, other.prefix.is_all);
  }
  void add(const InputFacts& other) {
    if (other.tells_more_than(*this)) *this = other;
  }
  bool operator==(const InputFacts&) const = default;
  auto fields() { return std::tie(since, state, head_size, head, is_all, file, prefix); }
};

}  // namespace gridcast::launch

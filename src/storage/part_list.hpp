// The ranks of which a disk has a part or a copy, by their files' names alone.
#pragma once

#include <map>

#include "storage/record.hpp"

namespace gridcast::storage {

// Every launcher hears every other's, and a shared folder has all ranks. So it holds ranges.
class PartList {
 public:
  void add(const Stamp& checkpoint, const std::set<std::uint64_t>& ranks);
  std::vector<std::uint64_t> ranks_below(std::uint64_t limit, const Stamp& checkpoint) const;

  bool operator==(const PartList&) const = default;
  auto fields() { return std::tie(ranges_); }

 private:
  std::map<Stamp, std::vector<std::pair<std::uint64_t, std::uint64_t>>> ranges_;  // First and last.
};

}  // namespace gridcast::storage

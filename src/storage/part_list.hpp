// The ranks of which a disk has a part or a copy, by their files' names alone.
#pragma once

#include <map>

#include "storage/record.hpp"

namespace gridcast::storage {

// Every launcher hears every other's, and a shared folder has all ranks. So it holds ranges.
class PartList {
 public:
  void add(const Stamp& checkpoint, const std::set<std::uint64_t>& ranks);
  void add_unread(const Stamp& checkpoint, std::string why) {
    unread_[checkpoint] = std::move(why);
  }
  std::vector<std::uint64_t> ranks_below(std::uint64_t limit, const Stamp& checkpoint) const;
  // Empty unless its folder could not be listed, and so may have any part.
  std::string why_unread(const Stamp& checkpoint) const {
    return unread_.contains(checkpoint) ? unread_.at(checkpoint) : "";
  }

  bool operator==(const PartList&) const = default;
  auto fields() { return std::tie(ranges_, unread_); }

 private:
  std::map<Stamp, std::vector<std::pair<std::uint64_t, std::uint64_t>>> ranges_;  // First and last.
  std::map<Stamp, std::string> unread_;
};

}  // namespace gridcast::storage

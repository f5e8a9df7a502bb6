// The nodes' state folders, and what a restart can find in them.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "launch/faults/fault.hpp"

namespace gridcast::launch {

class Disks {
 public:
  // Copies for `stale` are kept in `scratch`. Throws std::invalid_argument.
  Disks(const std::filesystem::path& state, const std::filesystem::path& scratch,
        const std::vector<NodeId>& nodes);

  const std::filesystem::path& root() const { return root_; }
  std::filesystem::path folder(NodeId node) const;

  // Copies each folder that has had its first files written since the last call.
  void note_first_contents();
  // While none of the node's processes runs.
  void prepare(NodeId node, Disk disk);

 private:
  bool note_first_contents(NodeId node);

  std::filesystem::path root_;
  std::filesystem::path copies_;
  std::set<NodeId> uncopied_;
};

// Makes writes in `folder` fail, for this process and its children. It is safe between fork and
// exec.
void fill_disk(const char* folder);

}  // namespace gridcast::launch

// Which version of each file a job runs. Neighbours compare their builds when they meet, but a rank
// may load code at any later time, and its file may have changed by then.
//
// All ranks that load a path for the first time must load the same version, or else the later one's
// node ends. Once any rank has reloaded a path, its versions are the program's own business.
//
// A rank tells its node of what it has loaded before its next call. Every node, an idle spare too,
// keeps the least entry of each path, passes each change on, and sends all over a link that comes
// up. That news travels ahead of the node's part in any call. So of two members with different
// versions, the later has heard of the earlier before it is prepared, and the call succeeds
// nowhere.
#pragma once

#include <map>
#include <optional>

#include "grid/loaded_file.hpp"
#include "membership/messages.hpp"

namespace gridcast::membership {

class CodeLedger {
 public:
  // These return what the neighbours have yet to hear.
  CodeNews note_own(const std::vector<LoadedFile>& files);
  CodeNews hear(const CodeNews& news);
  CodeNews all() const;

  // Why this node must end, if one of its ranks has another version of a file than the job.
  const std::optional<std::string>& complaint() const { return complaint_; }

 private:
  bool takes(const CodeNews::Entry& entry);

  std::map<std::uint64_t, CodeNews::Entry> entries_;  // Both by the path's checksum.
  std::map<std::uint64_t, std::string> complaints_;   // Its ranks have these entries' versions.
  std::optional<std::string> complaint_;
};

}  // namespace gridcast::membership

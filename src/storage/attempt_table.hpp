// Says again what a folder's claims and records say by their names. NFS may answer a listing from
// its cache, but shows a file's latest contents to whoever opens it. So two jobs that share the
// folder see each other here.
//
// Row N is attempt N's: its nonce, and 1 + the call of its last record. No attempt writes another's
// row, unless two have one number. The greater nonce then takes it.
#pragma once

#include "storage/open_folder.hpp"
#include "storage/record.hpp"

namespace gridcast::storage {

// All of these may block, and throw std::system_error.
class AttemptTable {
 public:
  struct Newest {
    AttemptId claim;
    Stamp record;  // Only a hint: the table has no checksum.
  };

  explicit AttemptTable(const OpenFolder& folder);

  Newest read() const;  // A file that is missing is empty.
  void note_claim(const AttemptId& attempt) const;
  void note_record(const Stamp& record) const;

 private:
  const OpenFolder& folder_;
  std::filesystem::path file_;  // For messages.
};

}  // namespace gridcast::storage

// A checksum of an executable or a library that two compilations of the same source share. It
// leaves out what only debuggers read, where the names of folders and drafts end up, and the build
// id, which follows from that. Every other byte counts, even one that is appended to the file.
#pragma once

#include <cstdint>
#include <string>

#include "os/descriptor.hpp"

namespace gridcast::os {

struct CodeDigest {
  std::uint64_t code = 0;
  std::string build_id_note;  // The whole section, if the file has one.
};

// All of a file that is not ELF counts.
CodeDigest code_digest(const Descriptor& file);

}  // namespace gridcast::os

// The envelope of every file of a checkpoint, as docs/checkpoint-format.md lays it out. Users have
// stored such files, so a change needs a new version, and this one must still be read.
#pragma once

#include <functional>

#include "base/codec.hpp"
#include "storage/open_folder.hpp"

namespace gridcast::storage {

// What a file keeps through renamings and reboots, and what no copy of it can be given.
struct FileOrigin {
  std::uint64_t inode = 0;
  std::uint64_t birth = 0;          // In nanoseconds, or 0 where the file system does not tell.
  std::uint64_t folders_birth = 0;  // Likewise. It shows a copy that is made of hard links.

  auto fields() { return std::tie(inode, birth, folders_birth); }
};

struct StoredFile {
  base::Bytes header;
  base::Bytes body;
  FileOrigin origin;

  // Of a record: whether it was written as another file. One that has no seal does not show that.
  bool is_copy() const;
};

// Hears of each piece of a long task, which tells a busy disk from one that hangs.
using OnProgress = std::function<void()>;

// Returns once the contents are synced. The name is not, until its folder is. Throws
// std::system_error.
void write_stored_file(const OpenFolder& folder, const OpenFolder::Name& name,
                       std::span<const std::byte> header, std::span<const std::byte> body,
                       const OnProgress& on_progress = {});
// Likewise. Its body is a *seal*, which holds its own origin.
void write_sealed_file(const OpenFolder& folder, const OpenFolder::Name& name,
                       std::span<const std::byte> header);

// Throws std::runtime_error, whose text follows the file's name: "is damaged".
StoredFile read_stored_file(const OpenFolder& folder, const OpenFolder::Name& name);

}  // namespace gridcast::storage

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
  std::uint64_t disks_birth = 0;    // Of `disk` beside it, which shows those in an emptied folder.

  auto fields() { return std::tie(inode, birth, folders_birth, disks_birth); }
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

// False only if it is known to be something else. One that was cut short is still such a file.
bool may_be_stored_file(const OpenFolder& folder, const OpenFolder::Name& name);

// For one that is too long to be held in memory. What it throws of its own file is a plain
// std::runtime_error, as above.
class OpenStoredFile {
 public:
  OpenStoredFile(const OpenFolder& folder, const OpenFolder::Name& name);

  const base::Bytes& header() const { return header_; }
  std::size_t body_size() const { return body_size_; }
  base::Bytes peek(std::size_t offset, std::size_t size) const;  // Into the body, with no check.
  // In pieces. It throws after the last if they are not what was written.
  void read_body(const std::function<void(std::span<const std::byte>)>& take) const;
  // Like write_stored_file(), with this header or its own.
  void copy_to(const OpenFolder& folder, const OpenFolder::Name& name,
               std::span<const std::byte> header = {}) const;

 private:
  os::Descriptor in_;
  base::Bytes header_;
  std::size_t body_size_ = 0;
  std::uint64_t body_checksum_ = 0;
};

// `write` makes a file under a draft's name, which then takes the place of `name`. That renaming is
// not synced.
inline constexpr std::string_view kDraftPrefix = "draft-";
void replace_file(const OpenFolder& folder, const OpenFolder::Name& name,
                  const std::function<void(const OpenFolder::Name&)>& write);

std::uint64_t random_name();  // Never 0.

}  // namespace gridcast::storage

// The envelope of every file of a checkpoint, as docs/checkpoint-format.md lays it out. Users have
// stored such files, so a change needs a new version, and this one must still be read.
#pragma once

#include <filesystem>

#include "base/codec.hpp"

namespace gridcast::storage {

struct StoredFile {
  base::Bytes header;
  base::Bytes body;
};

// Returns once the contents are synced. The name is not, until its folder is. Throws
// std::system_error.
void write_stored_file(const std::filesystem::path& file, std::span<const std::byte> header,
                       std::span<const std::byte> body);
void sync_folder(const std::filesystem::path& folder);

// Throws std::runtime_error, whose text follows the file's name: "is damaged".
StoredFile read_stored_file(const std::filesystem::path& file);

}  // namespace gridcast::storage

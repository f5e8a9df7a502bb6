// A result that the user has asked to have in a file.
#pragma once

#include <filesystem>
#include <functional>
#include <ostream>

namespace gridcast::cli {

// For before the work, so that a bad path wastes none. Changes nothing, and does nothing for an
// empty path. Throws std::invalid_argument.
void check_writable(const std::string& flag, const std::filesystem::path& file);

// Leaves the old file or the whole new one, even if the disk is full or other machines write it
// too. Only what cannot be replaced, such as a pipe, is written in place. Throws
// std::invalid_argument for a bad path, and std::runtime_error if a write fails.
void write_file(const std::filesystem::path& file, const std::function<void(std::ostream&)>& write);

}  // namespace gridcast::cli

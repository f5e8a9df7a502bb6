// Writing in a state folder, which may lie where other users can plant links and files.
#pragma once

#include <filesystem>
#include <string_view>

namespace gridcast::observe {

// If need be. Throws std::runtime_error if another user controls it.
void make_state_folder(const std::filesystem::path& state);

// Makes a node's folder and the state folder around it, if need be. Throws std::runtime_error if
// another user controls either, or if the node's folder is a symbolic link.
void make_node_folder(const std::filesystem::path& node_folder);

// Readers see the old file or the whole new one. It is written under the name `draft` first. A link
// at either name is replaced, and never followed. Throws std::runtime_error.
void replace_file(const std::filesystem::path& file, const std::filesystem::path& draft,
                  std::string_view contents);

}  // namespace gridcast::observe

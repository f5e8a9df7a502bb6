// Shows that a folder is no copy, on a file system that numbers its inodes anew at each mount and
// tells no birth times.
//
// No tool can give a file its change time. So before a record is written, an empty file is made and
// never touched again, and a second one has the first one's change time in its name. In any copy
// the two disagree. Both are named PREFIX.NUMBER.
#pragma once

#include "storage/open_folder.hpp"

namespace gridcast::storage {

// Does nothing where birth times are told. It gives up quietly, as the folder then only counts as a
// copy once its inodes have changed.
void drop_anchor(const OpenFolder& folder, const std::string& prefix);
bool is_anchored(const OpenFolder& folder, const std::string& prefix);

}  // namespace gridcast::storage

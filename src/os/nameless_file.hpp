// Memory that a launcher shares with the processes that it starts. It ends with the last of them.
#pragma once

#include <filesystem>
#include <memory>

#include "os/descriptor.hpp"

namespace gridcast::os {

// It begins as zeros. All these throw std::system_error.
Descriptor make_nameless_file(const char* label, std::size_t size);
// `file` is its place under /proc.
Descriptor open_nameless_file(const std::filesystem::path& file);

// The file must have this size. A forked child does not inherit the mapping.
std::shared_ptr<void> map_whole(const Descriptor& file, std::size_t size);

template <class Layout>
std::shared_ptr<Layout> map_whole(const Descriptor& file) {
  return std::static_pointer_cast<Layout>(map_whole(file, sizeof(Layout)));
}

}  // namespace gridcast::os

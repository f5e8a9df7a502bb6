#include "whole_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <system_error>

namespace ocean {
namespace {

void flush_to_disk(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY);
  const int error = descriptor < 0 || fsync(descriptor) != 0 ? errno : 0;
  close(descriptor);
  if (error != 0) throw std::system_error(error, std::generic_category(), path);
}

}  // namespace

void write_whole_file(const std::filesystem::path& file, std::string_view contents) {
  const std::filesystem::path draft = file.string() + ".new";
  std::ofstream out(draft, std::ios::binary);
  out << contents;
  out.close();
  if (!out) throw std::system_error(errno, std::generic_category(), draft);
  flush_to_disk(draft);
  std::filesystem::rename(draft, file);
  flush_to_disk(file.parent_path());
}

}  // namespace ocean

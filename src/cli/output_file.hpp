#pragma once

#include <cstring>
#include <filesystem>
#include <fstream>

namespace gridcast::cli {

template <class Write>
void write_file(const std::filesystem::path& file, Write write) {
  std::ofstream out(file);
  if (!out) {
    throw std::invalid_argument("cannot create " + file.string() + ": " + std::strerror(errno));
  }
  write(out);
  if (!out.flush()) {
    throw std::runtime_error("cannot write " + file.string() + ": " + std::strerror(errno));
  }
}

}  // namespace gridcast::cli

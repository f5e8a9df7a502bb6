#include "os/read_text.hpp"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

namespace gridcast::os {

std::string read_text(const std::filesystem::path& file) {
  std::ifstream in(file);
  if (!in || std::filesystem::is_directory(file)) {
    throw std::invalid_argument(fmt::format("cannot read the file {}", file.string()));
  }
  std::ostringstream text;
  text << in.rdbuf();
  return text.str();
}

}  // namespace gridcast::os

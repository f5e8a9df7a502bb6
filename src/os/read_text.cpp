#include "os/read_text.hpp"

#include <fmt/format.h>

#include <array>
#include <fstream>
#include <sstream>

namespace gridcast::os {

std::string read_text(const std::filesystem::path& file, std::string_view what) {
  constexpr std::size_t kMostMiB = 256;
  std::ifstream in(file);
  std::error_code ignored;
  const bool has_an_end = is_regular_file(file, ignored);
  if (has_an_end && in && file_size(file) > kMostMiB << 20) {
    throw std::invalid_argument(fmt::format("the {} {} is over {} MiB. Is it the right one?", what,
                                            file.string(), kMostMiB));
  }
  std::string text;
  for (std::array<char, 1 << 14> block{}; in;) {
    in.read(block.data(), block.size());
    const std::string_view more(block.data(), in.gcount());
    text += more;
    if (!has_an_end &&
        (more.find('\0') != std::string_view::npos || text.size() > kMostMiB << 20)) {
      throw std::invalid_argument(fmt::format("{} is no text, or has no end", file.string()));
    }
  }
  if (in.bad() || !in.eof()) {
    throw std::invalid_argument(fmt::format("cannot read the {} {}", what, file.string()));
  }
  return text;
}

std::vector<std::string> read_lines(const std::filesystem::path& file, std::string_view what) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string text = read_text(file, what);
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  const char newline = text.find('\n') == std::string::npos ? '\r' : '\n';
  std::vector<std::string> lines;
  std::istringstream in(text);
  for (std::string line; std::getline(in, line, newline);) lines.push_back(line);
  return lines;
}

}  // namespace gridcast::os

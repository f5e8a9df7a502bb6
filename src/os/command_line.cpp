#include "os/command_line.hpp"

#include <fstream>

namespace gridcast::os {

std::vector<std::string> command_line(const std::string& process) {
  std::ifstream in("/proc/" + process + "/cmdline");
  std::vector<std::string> words;
  for (std::string word; std::getline(in, word, '\0');) words.push_back(word);
  return words;
}

}  // namespace gridcast::os

#include "os/command_line.hpp"

#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <memory>

namespace gridcast::os {

namespace {

std::vector<std::string> words_in(const std::string& file) {
  std::ifstream in(file);
  std::vector<std::string> words;
  for (std::string word; std::getline(in, word, '\0');) words.push_back(word);
  return words;
}

void add(Environment& variables, std::string_view word) {
  const std::size_t equals = word.find('=');
  if (equals != std::string_view::npos)
    variables.emplace(word.substr(0, equals), word.substr(equals + 1));
}

}  // namespace

std::vector<std::string> command_line(const std::string& process) {
  return words_in("/proc/" + process + "/cmdline");
}

Environment first_environment(const std::string& process) {
  Environment variables = read_environment("/proc/" + process + "/environ");
  // A process that is not dumpable cannot read its own, and one that sets its title wipes it.
  if (variables.empty() && process == "self") {
    for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry)
      add(variables, *entry);
  }
  return variables;
}

Environment read_environment(const std::string& file) {
  Environment variables;
  for (const std::string& word : words_in(file)) add(variables, word);
  return variables;
}

std::string current_folder() {
  const std::unique_ptr<char, void (*)(void*)> name(::get_current_dir_name(), std::free);
  return name ? name.get() : "";
}

std::string parent_of(const std::string& process) {
  constexpr std::string_view kLabel = "PPid:\t";
  std::ifstream in("/proc/" + process + "/status");
  for (std::string line; std::getline(in, line);) {
    if (line.starts_with(kLabel)) return line.substr(kLabel.size());
  }
  return "";
}

}  // namespace gridcast::os

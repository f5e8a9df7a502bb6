#include "bootstrap/scripts.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <optional>

#include "os/command_line.hpp"
#include "os/program_digest.hpp"

namespace gridcast::bootstrap {
namespace {

// That this process interprets, if any. Another file among its arguments may be one that it writes.
std::optional<std::string> own_script() {
  const std::vector<std::string> command = os::command_line();
  if (command.empty()) return std::nullopt;
  const bool is_python =
      std::filesystem::path(command[0]).filename().string().starts_with("python");
  bool runs_a_file = true;
  for (const std::string& word : std::span(command).subspan(1)) {
    if (word.starts_with('-') && (word == "-" || word.find_first_of("cm") != word.npos))
      runs_a_file = false;
    if (word.starts_with('-')) continue;
    std::error_code ignored;
    if (is_executable_script(word)) return word;
    if (!is_python) break;
    if ((runs_a_file || word.ends_with(".py")) && std::filesystem::is_regular_file(word, ignored))
      return word;
  }
  return std::nullopt;
}

// As the library is loaded, since the program may go to another folder, or its script be edited,
// before it joins.
const std::uint64_t script_digest = []() noexcept -> std::uint64_t {
  try {
    const std::optional<std::string> script = own_script();
    return script ? os::file_digest(*script) : 0;
  } catch (const std::exception&) {
    return 0;
  }
}();

bool is_shell(const std::filesystem::path& program) {
  constexpr std::array kShells = {"sh", "bash", "dash", "ksh", "zsh", "csh", "tcsh"};
  return std::ranges::count(kShells, program.filename().string()) > 0;
}

}  // namespace

bool is_executable_script(const std::string& path) {
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored) || ::access(path.c_str(), X_OK) != 0)
    return false;
  std::ifstream in(path);
  return in.get() == '#' && in.get() == '!';
}

std::uint64_t own_script_digest() { return script_digest; }

std::string digest_of_scripts(const std::string& program, std::span<const std::string> command) {
  std::string digest;
  bool follows_a_shell = false;
  for (const std::string& word : command) {
    const std::string& file = &word == command.data() ? program : word;
    if (word.starts_with('-')) continue;
    // After -c, the word may be an executable's name, and that is part of the build too.
    std::error_code ignored;
    if (follows_a_shell ? std::filesystem::is_regular_file(file, ignored)
                        : is_executable_script(file))
      digest += fmt::format("{:016x}", os::file_digest(file));
    follows_a_shell = is_shell(word);
  }
  return digest;
}

}  // namespace gridcast::bootstrap

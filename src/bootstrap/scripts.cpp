#include "bootstrap/scripts.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <optional>

#include "config/quantities.hpp"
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

// The system's own are left out, as its libraries are.
std::optional<std::string> script_on_path(const std::string& name) {
  const char* path = std::getenv("PATH");
  for (const std::string_view folder : config::words(path == nullptr ? "" : path, ":")) {
    const std::string file = fmt::format("{}/{}", folder, name);
    if (folder != "/bin" && folder != "/usr/bin" && is_executable_script(file)) return file;
  }
  return std::nullopt;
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
  constexpr std::size_t kMostWordsSought = 256;  // This runs for every node that is started.
  std::string digest;
  const auto add = [&](std::size_t place, const std::string& file) {
    digest += fmt::format("{}={:x} ", place, os::file_digest(file));
  };
  if (is_executable_script(program)) add(0, program);
  // The words of a shell's command count too.
  const std::string arguments = fmt::format("{}", fmt::join(command.subspan(1), " "));
  std::vector<std::string> words(command.begin() + 1, command.end());
  for (const std::string_view word : config::words(arguments, " \t\n;&|()'\""))
    words.emplace_back(word);
  bool shell_lacks_file = is_shell(program);
  for (std::size_t at = 0; at < words.size(); ++at) {
    const std::string& word = words[at];
    std::error_code ignored;
    if (std::filesystem::is_regular_file(word, ignored)) {
      const bool is_a_shells = std::exchange(shell_lacks_file, false) && at + 1 < command.size();
      if (is_a_shells || word.ends_with(".sh") || word.ends_with(".py") ||
          is_executable_script(word))
        add(at + 1, word);
    } else if (at < kMostWordsSought) {
      if (const std::optional<std::string> found = script_on_path(word)) add(at + 1, *found);
    }
    const bool gives_a_command =
        word.starts_with('-') && word.ends_with('c') && !word.starts_with("--");
    shell_lacks_file = is_shell(word) || (shell_lacks_file && !gives_a_command);
  }
  return digest;
}

}  // namespace gridcast::bootstrap

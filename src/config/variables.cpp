#include "config/variables.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <set>

#include "config/quantities.hpp"

namespace gridcast::config {
namespace {

// Settings are compared by their own rules. The rest describe a shell, a login or a task's place.
constexpr std::string_view kAlwaysMayDiffer =
    "GRIDCAST_* _ SHLVL OLDPWD HOST HOSTNAME TMPDIR SSH_* SUDO_* XDG_* DBUS_* KRB5CCNAME "
    "MOTD_SHOWN TERM TERMCAP TERM_* COLORTERM LS_COLORS LINES COLUMNS DISPLAY XAUTHORITY GPG_TTY "
    "TMUX TMUX_PANE STY INVOCATION_ID JOURNAL_STREAM SYSTEMD_EXEC_PID PBS_NODENUM PBS_VNODENUM "
    "PBS_TASKNUM LSF_PM_TASKID FLUX_TASK_*";

std::string signature(const std::string& text, const Key& key, std::size_t bytes) {
  const Digest digest = key.derive("variables", std::as_bytes(std::span(text)));
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(bytes), ""));
}

// A word NAME=SIGNATURE for each variable. Those whose names are over `letters` long share one for
// each beginning, such as MOD*=SIGNATURE.
std::string listing(const os::Environment& variables, std::size_t letters, const Key& key) {
  std::map<std::string, std::string> groups;
  for (const auto& [name, value] : variables) {
    groups[name.size() > letters ? name.substr(0, letters) + '*' : name] +=
        fmt::format("{}={}{}", name, value, '\0');
  }
  std::string text;
  for (const auto& [name, group] : groups) {
    text += fmt::format("{}={} ", name, signature(group, key, letters == 0 ? 8 : 2));
  }
  return text;
}

}  // namespace

std::string variables_digest(const os::Environment& own, const os::Environment& inherited,
                             std::string_view may_differ, const Key& key) {
  os::Environment changed;
  std::ranges::set_difference(own, inherited, std::inserter(changed, changed.end()));
  for (const auto& [name, value] : inherited) {
    if (!own.contains(name)) changed[name] = '\0';  // No value can be that.
  }
  const std::string patterns = fmt::format("{} {}", kAlwaysMayDiffer, may_differ);
  for (const std::string_view word : words(patterns, ", ")) {
    std::erase_if(changed, [pattern = std::string(word)](const auto& it) {
      return ::fnmatch(pattern.c_str(), it.first.c_str(), 0) == 0;
    });
  }
  if (changed.empty()) return "";
  // The first word decides, and the rest only let a message name the culprits.
  constexpr std::size_t kLongest = 2500;
  for (std::size_t letters = 64;; letters = letters * 3 / 4) {
    std::string text = listing(changed, 0, key) + listing(changed, letters, key);
    if (text.size() <= kLongest) return text;
  }
}

std::string explain_variables(std::string_view own, std::string_view other) {
  std::map<std::string_view, int> times;
  for (const std::string_view digest : {own, other}) {
    for (const std::string_view word : words(digest, " ")) ++times[word];
  }
  std::set<std::string_view> names;
  for (const auto& [word, count] : times) {
    if (count == 1) names.insert(word.substr(0, word.find('=')));
  }
  if (names.size() > 1) names.erase("*");
  return fmt::format(
      "differ in {0}{1}, as two members of an ensemble would. If they are one job all the same, "
      "give all of it --may-differ {0}, or GRIDCAST_MAY_DIFFER={0}",
      fmt::to_string(fmt::join(names, ",")), names.contains("PWD") ? " (the folder)" : "");
}

}  // namespace gridcast::config

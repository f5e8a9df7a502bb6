// Forges a sound history, and checks it.
#pragma once

#include <sstream>

#include "history/checker.hpp"

namespace gridcast::history {

using Edits = std::vector<std::pair<std::string, std::string>>;

inline std::string breaches_of(std::string_view sound, const Edits& edits) {
  std::string history(sound);
  for (const auto& [text, replacement] : edits)
    history.replace(history.find(text), text.size(), replacement);
  Checker checker;
  std::istringstream lines(history);
  for (std::string line; std::getline(lines, line);) checker.read(line);
  std::string all;
  for (const Breach& breach : checker.breaches()) all += breach.describe() + '\n';
  return all;
}

}  // namespace gridcast::history

#include "launch/cluster/way_back.hpp"

#include <fmt/format.h>

#include "base/printable.hpp"

namespace gridcast::launch {
namespace {

std::string quoted_for_shell(const std::string& word) {
  constexpr std::string_view kPlain =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_@%+=:,./-";
  if (!word.empty() && word.find_first_not_of(kPlain) == std::string::npos) return word;
  std::string text = "'";
  for (const char letter : word) text += letter == '\'' ? "'\\''" : std::string(1, letter);
  return text + '\'';
}

}  // namespace

std::string way_back(std::vector<std::string> command, config::RunId run) {
  for (std::string& word : command) word = quoted_for_shell(word);
  if (run != config::RunId::none) command.at(1) += " --rejoin " + run_text(run);
  return fmt::to_string(fmt::join(command, " "));
}

void leave_ways_back(const bootstrap::Mailbox& mailbox, const WaysBack& ways) {
  mailbox.leave(bootstrap::Mailbox::kWaysBack, base::to_printable(ways));
}

WaysBack read_ways_back(const bootstrap::Mailbox& mailbox) {
  const std::string note = mailbox.read(bootstrap::Mailbox::kWaysBack).value_or("");
  return base::from_printable<WaysBack>(note).value_or(WaysBack());
}

std::string advice_on_return(const WaysBack& ways, const std::string& host, config::RunId run) {
  const auto way = ways.find(host);
  if (way != ways.end()) return fmt::format("run this on {}: {}", host, way->second);
  if (run == config::RunId::none) return "run the job's command on " + host;
  return fmt::format("run the job's command on {} with --rejoin {}", host, run_text(run));
}

}  // namespace gridcast::launch

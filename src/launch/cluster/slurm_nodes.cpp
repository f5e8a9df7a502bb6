#include "launch/cluster/slurm_nodes.hpp"

#include <cstdio>
#include <map>
#include <memory>

#include "config/quantities.hpp"

namespace gridcast::launch {
namespace {

std::map<std::string, std::string> ask_slurm() {
  if (std::getenv("SLURM_JOB_NODELIST") == nullptr) return {};
  const std::unique_ptr<FILE, int (*)(FILE*)> answer(
      ::popen("scontrol --all show node \"$SLURM_JOB_NODELIST\" < /dev/null 2> /dev/null", "re"),
      ::pclose);
  std::string text;
  for (int letter = 0; answer && (letter = std::fgetc(answer.get())) != EOF;)
    text += static_cast<char>(letter);
  std::map<std::string, std::string> addresses;
  std::string node;
  for (const std::string_view word : config::words(text, " \n")) {
    const std::string_view value = word.substr(word.find('=') + 1);
    if (word.starts_with("NodeName=")) node = value;
    if (word.starts_with("NodeAddr=")) addresses.emplace(node, value);
  }
  return addresses;
}

}  // namespace

std::optional<std::string> slurms_address_of(const std::string& node) {
  static const std::map<std::string, std::string> addresses = ask_slurm();
  const auto found = addresses.find(node);
  return found == addresses.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace gridcast::launch

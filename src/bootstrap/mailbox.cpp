#include "bootstrap/mailbox.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "observe/own_files.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr std::string_view kStop = "stop";

}  // namespace

bool Mailbox::leave(std::string_view name, std::string_view text) const {
  if (folder_.empty()) return false;
  try {
    observe::replace_file(folder_ / name, folder_ / fmt::format("draft-{}", ::gettid()), text);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

void Mailbox::rewrite(std::string_view name, std::string_view text) const {
  std::ofstream(folder_ / name) << text;
}

std::optional<std::string> Mailbox::read(std::string_view name) const {
  if (folder_.empty()) return std::nullopt;
  std::ifstream in(folder_ / name);
  if (!in) return std::nullopt;
  return std::string(std::istreambuf_iterator<char>(in), {});
}

std::optional<std::string> Mailbox::take(std::string_view name) const {
  std::optional<std::string> text = read(name);
  if (text) ::unlink((folder_ / name).c_str());
  return text;
}

bool Mailbox::order_stop(const StopOrder& order) const {
  return read(kStop) || leave(kStop, fmt::format("{} {}", order.code, order.why));
}

std::optional<StopOrder> Mailbox::stop_order() const {
  const std::optional<std::string> text = read(kStop);
  if (!text) return std::nullopt;
  return StopOrder{static_cast<int>(std::strtol(text->c_str(), nullptr, 10)),
                   text->substr(text->find(' ') + 1)};
}

bool Mailbox::any_joining() const {
  std::error_code ignored;
  return std::ranges::any_of(
      std::filesystem::directory_iterator(folder_, ignored),
      [](const auto& file) { return file.path().filename().string().starts_with(kJoining); });
}

}  // namespace gridcast::bootstrap

#include "bootstrap/loaded_code.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "base/printable.hpp"
#include "config/quantities.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr std::string_view kNote = "loaded-code";

std::uint64_t change_time_of(const std::string& file) {
  struct stat it {};
  ::stat(file.c_str(), &it);
  return it.st_ctim.tv_sec * std::uint64_t{1'000'000'000} + it.st_ctim.tv_nsec;
}

}  // namespace

void LoadedCode::leave(const Mailbox& launcher, std::string words, std::string_view modules) {
  LoadedCode code{std::move(words), {}, static_cast<std::uint64_t>(std::time(nullptr))};
  const auto add = [&](const std::string& file) { code.files.emplace(file, change_time_of(file)); };
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(" r-xp ") != line.npos && line.find('/') != line.npos)
      add(line.substr(line.find('/')));
  }
  for (const std::string_view line : config::words(modules, "\n")) {
    std::error_code ignored;
    add(std::filesystem::absolute(line.substr(line.find('=') + 1), ignored));
  }
  // One that has changed since the ranks started may not be what was loaded.
  const std::uint64_t started = change_time_of(launcher.place_of(Mailbox::kRun));
  if (std::ranges::all_of(code.files, [&](const auto& file) { return file.second < started; }))
    launcher.leave(kNote, base::to_printable(code));
}

LoadedCode LoadedCode::read(const Mailbox& mailbox) {
  return base::from_printable<LoadedCode>(mailbox.read(kNote).value_or("")).value_or(LoadedCode());
}

std::string LoadedCode::current_words() const {
  constexpr std::uint64_t kHour = 3600;
  const auto is_unchanged = [](const auto& file) {
    return change_time_of(file.first) == file.second;
  };
  return std::time(nullptr) - noted_at < kHour && std::ranges::all_of(files, is_unchanged) ? words
                                                                                           : "";
}

}  // namespace gridcast::bootstrap

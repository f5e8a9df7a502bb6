#include <fmt/format.h>
#include <fmt/ranges.h>

#include <fstream>

#include "history/checker.hpp"

namespace {

void read_file(gridcast::history::Checker& checker, const char* path) {
  std::ifstream file(path);
  if (!file) throw std::invalid_argument(fmt::format("cannot read {}", path));
  std::size_t number = 1;
  try {
    for (std::string line; std::getline(file, line); ++number) checker.read(line);
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("{}:{}: {}", path, number, error.what()));
  }
  if (file.bad()) throw std::invalid_argument(fmt::format("cannot read all of {}", path));
}

int check(std::span<char*> paths) {
  gridcast::history::Checker checker;
  if (!paths.empty() && std::string_view(paths.front()) == "--launcher") {
    checker.expect_launcher();
    paths = paths.subspan(1);
  }
  if (paths.empty()) throw std::invalid_argument("name the files that hold the history");
  for (const char* path : paths) read_file(checker, path);
  if (checker.outcomes().empty()) throw std::invalid_argument("no collective ended in it");

  const std::vector<gridcast::history::Breach> breaches = checker.breaches();
  for (const auto& breach : breaches) fmt::print("{}\n", breach.describe());
  fmt::print("{} breaches; collectives by error: {}\n", breaches.size(), checker.outcomes());
  if (std::fflush(stdout) != 0) throw std::runtime_error("cannot write standard output");
  return breaches.empty() ? 0 : 1;
}

}  // namespace

int main(int count, char** arguments) {
  try {
    return check(std::span(arguments, count).subspan(1));
  } catch (const std::exception& error) {
    fmt::print(stderr, "check-history: {}\n", error.what());
    return 2;
  }
}

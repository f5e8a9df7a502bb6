#include "launch/mpi/preparation.hpp"

#include <fmt/format.h>

#include <charconv>

#include "config/quantities.hpp"
#include "os/command_line.hpp"

namespace gridcast::launch {

Preparation::Preparation(asio::io_context& io, const std::string& command, std::uint64_t run)
    : process_(io,
               {"/bin/sh",
                {"sh", "-c", command},
                {{"PWD", os::current_folder()}, {"PREPARED_RUN", fmt::format("{:016x}", run)}}},
               {[this](OutputStream stream, auto line, Child::Break) { take(stream, line); },
                [](OutputStream) { return true; }}) {}

void Preparation::take(OutputStream stream, std::string_view line) {
  constexpr std::string_view kAsksForCheck = "check the end with: ";
  if (line.starts_with(kAsksForCheck)) {
    check_of_end_ = line.substr(kAsksForCheck.size());
    return;
  }
  if (stream == OutputStream::out) last_line_ = line;
  fmt::print(stderr, "[prepare] {}\n", line);
}

std::optional<PlaceFacts::Prepared> Preparation::collect() {
  const std::optional<Exit> exit = process_.collect();
  if (!exit) return std::nullopt;
  if (exit->status() != 0) return PlaceFacts::Prepared{.failure = exit->describe()};
  PlaceFacts::Prepared prepared;
  const std::vector<std::string_view> words = config::words(last_line_, " \t\r");
  if (words.size() != 1 || std::from_chars(words[0].begin(), words[0].end(), prepared.step) !=
                               std::from_chars_result{words[0].end(), std::errc()}) {
    prepared.failure = "did not print the number of a step as its last line";
  }
  return prepared;
}

}  // namespace gridcast::launch

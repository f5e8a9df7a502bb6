#include "launch/cluster/hosts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/host_name.hpp>
#include <asio/ip/tcp.hpp>
#include <filesystem>
#include <optional>
#include <set>

#include "config/quantities.hpp"
#include "launch/cluster/slurm_nodes.hpp"
#include "os/first_readings.hpp"
#include "os/read_text.hpp"
#include "os/unavailable.hpp"

namespace gridcast::launch {
namespace {

using config::parse_count;
using config::words;

void expand_ranges(const std::string& pattern, std::vector<std::string>& hosts) {
  const std::size_t open = pattern.find('[');
  const std::size_t close = pattern.find(']');
  if (open == std::string::npos && close == std::string::npos) return hosts.push_back(pattern);
  if (close == std::string::npos || close < open) {
    throw std::invalid_argument(fmt::format("the brackets in \"{}\" do not match", pattern));
  }
  const std::string ranges = pattern.substr(open + 1, close - open - 1);
  if (words(ranges, ",").empty()) {
    throw std::invalid_argument(fmt::format("\"{}\" has brackets with no range in them", pattern));
  }
  for (const std::string_view range : words(ranges, ",")) {
    const auto ends = words(range, "-");
    if (ends.empty() || ends.size() > 2 || parse_count(ends.front()) > parse_count(ends.back())) {
      throw std::invalid_argument(fmt::format("\"{}\" is not a range such as 0-31", range));
    }
    for (std::size_t at = parse_count(ends.front()); at <= parse_count(ends.back()); ++at) {
      if (hosts.size() >= Shape::kMaxNodes) throw std::invalid_argument("there are too many hosts");
      expand_ranges(fmt::format("{}{:0{}}{}", pattern.substr(0, open), at, ends.front().size(),
                                pattern.substr(close + 1)),
                    hosts);
    }
  }
}

void expand_list(std::string_view list, std::vector<std::string>& hosts) {
  std::string pattern;
  bool bracketed = false;
  for (const char letter : std::string(list) + ' ') {
    bracketed = letter == '[' || (bracketed && letter != ']');
    if (std::isspace(letter) == 0 && (bracketed || letter != ',')) {
      pattern += letter;
    } else if (!pattern.empty()) {
      expand_ranges(std::exchange(pattern, {}), hosts);
    }
  }
}

// Schedulers count a host's processes, which the grid decides here: Open MPI by `slots=4`, MPICH by
// `host:4`, LSF and Grid Engine by `host 4`, and PBS by repeating it. Grid Engine adds a queue.
std::vector<std::string> read_host_file(const std::string& file) {
  std::vector<std::string> hosts;
  for (int number = 0; std::string line : os::read_lines(file, "host file")) {
    ++number;
    line = line.substr(0, line.find('#'));
    if (std::ranges::any_of(line, [](unsigned char it) { return it == 0 || it > '~'; })) {
      throw std::invalid_argument(fmt::format(
          "line {} of the host file {} is not plain ASCII; save it as that", number, file));
    }
    bool follows_a_count = false;
    for (std::string_view word : words(line, " \t\r")) {
      const std::size_t at = word.find('@');
      if (word.find('=') != std::string_view::npos || word == "slots" ||
          (follows_a_count && at != std::string_view::npos))
        break;
      follows_a_count = word.find_first_not_of("0123456789") == std::string_view::npos;
      if (!follows_a_count) expand_list(word.substr(at + 1), hosts);  // Less any `user@`.
    }
  }
  for (std::string& host : hosts) {
    if (std::ranges::count(host, ':') == 1) host.erase(host.find(':'));
  }
  std::set<std::string> seen;
  std::erase_if(hosts, [&](const std::string& host) { return !seen.insert(host).second; });
  return hosts;
}

std::optional<asio::ip::address> look_up(const std::string& host, std::string_view known = {}) {
  asio::io_context io;
  asio::error_code error;
  asio::ip::tcp::resolver resolver(io);
  auto found = resolver.resolve(host, "", error);
  if (const auto slurms = error ? slurms_address_of(host) : std::nullopt)
    found = resolver.resolve(*slurms, "", error);
  if (error || found.empty()) return std::nullopt;
  for (const auto& entry : found) {
    if (entry.endpoint().address().to_string() == known) return entry.endpoint().address();
  }
  // IPv4 comes first on every machine. One that finds itself at a loopback address listens on all
  // its IPv4 addresses, and anybody could be at the others.
  for (const auto& entry : found) {
    if (entry.endpoint().address().is_v4()) return entry.endpoint().address();
  }
  return found.begin()->endpoint().address();
}

std::vector<std::string> read_hosts(const std::string& list) {
  std::vector<std::string> hosts;
  std::error_code ignored;
  if (list.find('/') != std::string::npos || std::filesystem::is_regular_file(list, ignored)) {
    hosts = read_host_file(list);
  } else {
    expand_list(list, hosts);
  }
  if (hosts.empty()) throw std::invalid_argument(fmt::format("\"{}\" names no host", list));
  return hosts;
}

}  // namespace

std::vector<std::string> expand_hosts(const std::string& list) {
  static os::FirstReadings<std::vector<std::string>> lists;
  return lists.of(list, read_hosts);
}

std::optional<std::string> look_up_address(const std::string& host, std::string_view known) {
  const auto address = look_up(host, known);
  return address ? std::optional(address->to_string()) : std::nullopt;
}

std::string numeric_address(const std::string& host) {
  if (const auto address = look_up_address(host)) return *address;
  throw os::Unavailable(fmt::format("the host \"{}\" has no address", host));
}

bool is_this_machine(const std::string& host) {
  if (host == asio::ip::host_name()) return true;
  const auto address = look_up(host);
  if (!address) return false;
  asio::io_context io;
  asio::error_code error;
  const asio::ip::tcp::endpoint any_port(*address, 0);
  asio::ip::tcp::socket(io, any_port.protocol()).bind(any_port, error);
  return !error;
}

}  // namespace gridcast::launch

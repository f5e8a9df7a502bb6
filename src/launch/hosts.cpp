#include "launch/hosts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/host_name.hpp>
#include <asio/ip/tcp.hpp>
#include <filesystem>
#include <optional>
#include <sstream>

#include "config/quantities.hpp"
#include "os/read_text.hpp"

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

std::optional<asio::ip::address> look_up(const std::string& host) {
  asio::io_context io;
  asio::error_code error;
  const auto found = asio::ip::tcp::resolver(io).resolve(host, "", error);
  if (error || found.empty()) return std::nullopt;
  // IPv4 comes first on every machine. One that finds itself at a loopback address listens on all
  // its IPv4 addresses, and anybody could be at the others.
  for (const auto& entry : found) {
    if (entry.endpoint().address().is_v4()) return entry.endpoint().address();
  }
  return found.begin()->endpoint().address();
}

}  // namespace

std::vector<std::string> expand_hosts(const std::string& list) {
  std::vector<std::string> hosts;
  std::error_code ignored;
  if (list.find('/') != std::string::npos || std::filesystem::is_regular_file(list, ignored)) {
    std::istringstream in(os::read_text(list, "host file"));
    for (std::string line; std::getline(in, line);) {
      // Open MPI's `slots=4` and MPICH's `host:4` count processes, which the grid decides here.
      for (std::string_view word :
           words(std::string_view(line).substr(0, line.find('#')), " \t\r")) {
        if (std::ranges::count(word, ':') == 1) word = word.substr(0, word.find(':'));
        if (word.find('=') == std::string_view::npos) expand_list(word, hosts);
      }
    }
  } else {
    expand_list(list, hosts);
  }
  if (hosts.empty()) throw std::invalid_argument(fmt::format("\"{}\" names no host", list));
  return hosts;
}

std::string numeric_address(const std::string& host) {
  if (const auto address = look_up(host)) return address->to_string();
  throw std::invalid_argument(fmt::format("the host \"{}\" has no address", host));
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

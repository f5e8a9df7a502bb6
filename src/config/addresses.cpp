#include "config/addresses.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "base/checksum.hpp"
#include "config/quantities.hpp"
#include "os/read_text.hpp"
#include "os/unavailable.hpp"

namespace gridcast::config {
namespace {

HostPort parse_host_port(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  const std::size_t port =
      colon == std::string_view::npos ? 0 : parse_count(text.substr(colon + 1));
  const std::vector<std::string_view> host = words(text.substr(0, colon), "[]");
  if (host.size() != 1 || port == 0 || port > UINT16_MAX) {
    throw std::invalid_argument(fmt::format("\"{}\" is not HOST:PORT", text));
  }
  if (is_link_local(host.front()) && host.front().find('%') == std::string_view::npos) {
    throw std::invalid_argument(fmt::format(
        "\"{}\" is link-local, and so needs its card, as in [fe80::1%eth2]:9000", text));
  }
  return {std::string(host.front()), static_cast<std::uint16_t>(port)};
}

NodeAddress parse_line(std::span<const std::string_view> items) {
  NodeAddress address{parse_host_port(items.front())};
  for (const std::string_view item : items.subspan(1)) {
    const std::vector<std::string_view> halves = words(item, "=");
    if (halves.size() == 2 && halves.front() == "host") {
      address.host_name = halves.back();
      continue;
    }
    const auto* const side = std::ranges::find_if(kDirections, [&](Direction direction) {
      return halves.size() == 2 && halves.front() == name(direction);
    });
    if (side == kDirections.end()) {
      throw std::invalid_argument(fmt::format("\"{}\" is not like east=HOST:PORT", item));
    }
    address.sides[*side] = parse_host_port(halves.back());
  }
  return address;
}

}  // namespace

bool is_link_local(std::string_view host) {
  const std::string bare(host.substr(0, host.find('%')));
  in6_addr address{};
  return ::inet_pton(AF_INET6, bare.c_str(), &address) == 1 && IN6_IS_ADDR_LINKLOCAL(&address);
}

std::string HostPort::text() const {
  if (is_ipv6(host)) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

const HostPort& NodeAddress::facing(Direction direction) const {
  const auto found = sides.find(direction);
  return found == sides.end() ? main : found->second;
}

HostPort NodeAddress::way_to(const NodeAddress& neighbour, Direction side) const {
  const HostPort& far = neighbour.facing(opposite(side));
  if (!is_link_local(far.host)) return far;
  const HostPort& near = facing(side);
  if (!is_link_local(near.host)) {
    throw std::invalid_argument(
        fmt::format("{} is link-local, so the other end of its wire must be too, and not {}",
                    far.text(), near.text()));
  }
  return {far.host.substr(0, far.host.find('%')) + near.host.substr(near.host.find('%')), far.port};
}

std::vector<NodeAddress> read_addresses(const std::filesystem::path& file) {
  std::vector<NodeAddress> addresses;
  for (int number = 0; const std::string& line : os::read_lines(file, "address file")) {
    ++number;
    const auto items = words(std::string_view(line).substr(0, line.find('#')), " \t\r");
    try {
      if (!items.empty()) addresses.push_back(parse_line(items));
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("{}:{}: {}", file.string(), number, error.what()));
    }
  }
  return addresses;
}

std::string addresses_text(std::span<const NodeAddress> addresses) {
  std::string text;
  for (const NodeAddress& address : addresses) {
    text += address.main.text();
    for (const auto& [side, place] : address.sides) {
      text += fmt::format(" {}={}", name(side), place.text());
    }
    if (!address.host_name.empty()) text += " host=" + address.host_name;
    text += '\n';
  }
  return text;
}

void write_addresses(const std::filesystem::path& file, std::span<const NodeAddress> addresses) {
  if (!(std::ofstream(file) << addresses_text(addresses)).flush()) {
    throw os::Unavailable("cannot write the address file " + file.string());
  }
}

observe::Hosts host_names(std::span<const NodeAddress> addresses) {
  observe::Hosts names;
  for (const NodeAddress& address : addresses) {
    if (address.host_name.empty() && address.main.host.starts_with("127.")) return {};
    names.push_back(address.host_name.empty() ? address.main.host : address.host_name);
  }
  return observe::unless_all_one(std::move(names));
}

Placement machines_of(std::span<const NodeAddress> addresses) {
  std::map<std::string_view, std::uint16_t> numbers;
  std::vector<std::uint16_t> machine_of_node;
  for (const NodeAddress& address : addresses) {
    const std::string& host = address.host_name.empty() ? address.main.host : address.host_name;
    machine_of_node.push_back(numbers.try_emplace(host, numbers.size()).first->second);
  }
  return Placement(std::move(machine_of_node));
}

std::string job_name_from(std::string_view places) {
  return fmt::format("{:016x}", base::checksum(places));
}

std::vector<NodeAddress> loopback_addresses(std::size_t nodes) {
  std::random_device random;
  const unsigned block = std::uniform_int_distribution(1U, 254U)(random);
  // Below the ports that the kernel hands to outgoing connections.
  const auto port = std::uniform_int_distribution<std::uint16_t>(20000, 32767)(random);
  std::vector<NodeAddress> addresses;
  addresses.reserve(nodes);
  for (std::size_t node = 0; node < nodes; ++node) {
    addresses.push_back({{fmt::format("127.{}.{}.{}", block, node / 256, node % 256), port}});
  }
  return addresses;
}

}  // namespace gridcast::config

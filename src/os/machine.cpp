#include "os/machine.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <memory>
#include <random>

#include "base/checksum.hpp"

namespace gridcast::os {
namespace {

std::string namespace_name(const std::string& kind) {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/thread-self/ns/" + kind, ignored);
}

template <class Visit>
void for_each_address(int family, Visit visit) {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> all(first, ::freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != family) continue;
    if ((entry->ifa_flags & (IFF_UP | IFF_LOOPBACK)) == IFF_UP) visit(*entry);
  }
}

std::vector<std::string> addresses_of(int family) {
  std::vector<std::string> addresses;
  for_each_address(family, [&](const ifaddrs& entry) {
    const void* address = &reinterpret_cast<sockaddr_in*>(entry.ifa_addr)->sin_addr;
    if (family == AF_INET6) {
      const auto* const place = reinterpret_cast<sockaddr_in6*>(entry.ifa_addr);
      if (place->sin6_scope_id != 0) return;
      address = &place->sin6_addr;
    }
    std::array<char, INET6_ADDRSTRLEN> text{};
    addresses.emplace_back(::inet_ntop(family, address, text.data(), text.size()));
  });
  return addresses;
}

}  // namespace

std::vector<Interface> interfaces() {
  std::vector<Interface> all;
  for_each_address(AF_INET, [&](const ifaddrs& entry) {
    all.push_back({static_cast<int>(::if_nametoindex(entry.ifa_name)),
                   ntohl(reinterpret_cast<sockaddr_in*>(entry.ifa_addr)->sin_addr.s_addr)});
  });
  return all;
}

std::vector<std::string> interface_addresses() {
  std::vector<std::string> addresses = addresses_of(AF_INET);
  for (std::string& address : addresses_of(AF_INET6)) addresses.push_back(std::move(address));
  return addresses;
}

std::string clock_name() { return namespace_name("time"); }

// Virtual machines that were restored from one snapshot share a boot id, but not their addresses.
// Those of IPv6 may come and go, so they count only where there are no others.
std::uint64_t machine_identity() {
  std::string boot;
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot)) return std::random_device()();
  std::vector<std::string> addresses = addresses_of(AF_INET);
  if (addresses.empty()) addresses = addresses_of(AF_INET6);
  const std::string facts = fmt::format("{} {} {} {}", boot, clock_name(), namespace_name("net"),
                                        fmt::join(addresses, " "));
  return base::checksum(std::as_bytes(std::span(facts)));
}

}  // namespace gridcast::os

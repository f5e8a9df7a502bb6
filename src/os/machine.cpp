#include "os/machine.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "base/checksum.hpp"

namespace gridcast::os {
namespace {

std::string namespace_name(const std::string& kind) {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/thread-self/ns/" + kind, ignored);
}

}  // namespace

std::vector<Interface> interfaces() {
  std::vector<Interface> all;
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return all;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    if ((entry->ifa_flags & (IFF_UP | IFF_LOOPBACK)) != IFF_UP) continue;
    all.push_back({static_cast<int>(::if_nametoindex(entry->ifa_name)),
                   ntohl(reinterpret_cast<sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr)});
  }
  ::freeifaddrs(first);
  return all;
}

std::vector<std::uint32_t> interface_addresses() {
  std::vector<std::uint32_t> addresses;
  for (const Interface& interface : interfaces()) addresses.push_back(interface.address);
  return addresses;
}

std::string clock_name() { return namespace_name("time"); }

// Virtual machines that were restored from one snapshot share a boot id, but not their addresses.
std::uint64_t machine_identity() {
  std::string boot;
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot)) return std::random_device()();
  const std::string facts = fmt::format("{} {} {} {}", boot, clock_name(), namespace_name("net"),
                                        fmt::join(interface_addresses(), " "));
  return base::checksum(std::as_bytes(std::span(facts)));
}

}  // namespace gridcast::os

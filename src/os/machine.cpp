#include "os/machine.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#ifdef __x86_64__
#include <cpuid.h>
#endif

#include <algorithm>
#include <fstream>
#include <random>

#include "base/checksum.hpp"

namespace gridcast::os {
namespace {

std::string namespace_name(const std::string& kind) {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/thread-self/ns/" + kind, ignored);
}

std::string first_word(const std::filesystem::path& file) {
  std::string word;
  std::ifstream(file) >> word;
  return word;
}

bool may_be_virtual() {
#ifdef __x86_64__
  constexpr unsigned kHypervisor = 1U << 31U;
  unsigned features = 0;
  unsigned unused = 0;
  return __get_cpuid(1, &unused, &unused, &features, &unused) == 0 || (features & kHypervisor) != 0;
#else
  return true;
#endif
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

// Virtual functions and USB adapters often have the same address on every machine.
std::vector<std::string> hardware_addresses(const std::filesystem::path& devices) {
  constexpr std::string_view kNone = "00:00:00:00:00:00";
  constexpr std::string_view kGivenByTheMaker = "048c";  // As the second digit.
  std::vector<std::string> addresses;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(devices, ignored)) {
    const std::filesystem::path& card = entry.path();
    const std::string address = first_word(card / "address");
    if (address.size() == kNone.size() && address != kNone &&
        kGivenByTheMaker.find(address[1]) != std::string_view::npos &&
        first_word(card / "addr_assign_type") == "0" &&
        std::filesystem::read_symlink(card / "device/subsystem", ignored).filename() == "pci" &&
        !std::filesystem::exists(card / "device/physfn", ignored)) {
      addresses.push_back(address);
    }
  }
  std::ranges::sort(addresses);
  return addresses;
}

std::uint64_t lasting_machine_identity() {
  const std::string network = namespace_name("net");
  if (network.empty()) return std::random_device()();
  if (may_be_virtual()) return machine_identity();
  const std::vector<std::string> cards = hardware_addresses("/sys/class/net");
  if (cards.empty()) return machine_identity();
  const std::string facts = fmt::format("{} {}", network, fmt::join(cards, " "));
  return base::checksum(std::as_bytes(std::span(facts)));
}

}  // namespace gridcast::os

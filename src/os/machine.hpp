// What a process can tell about the machine that it runs on.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace gridcast::os {

struct Interface {
  int index = 0;
  std::uint32_t address = 0;  // In host order.
};

// One for each IPv4 address of the interfaces that are up, loopback aside.
std::vector<Interface> interfaces();
// Those in numeric form, and the IPv6 addresses that need no scope.
std::vector<std::string> interface_addresses();

// Differs between the time namespaces of one kernel.
std::string clock_name();

// Equal for processes that share a clock and a loopback interface.
std::uint64_t machine_identity();

}  // namespace gridcast::os

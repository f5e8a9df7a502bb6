// What a process can tell about the machine that it runs on.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace gridcast::os {

struct Interface {
  int index = 0;
  std::uint32_t address = 0;  // In host order.
};

// One for each IPv4 address of the interfaces that are up, loopback aside.
std::vector<Interface> interfaces();
std::vector<std::uint32_t> interface_addresses();

// Differs between the time namespaces of one kernel.
std::string clock_name();

// Equal for processes that share a clock and a loopback interface.
std::uint64_t machine_identity();

// The addresses that were built into the network cards, in order. `devices` is /sys/class/net.
std::vector<std::string> hardware_addresses(const std::filesystem::path& devices);

// Two processes that run at once with this the same share a network namespace. It outlasts a reboot
// only on real hardware, since a virtual machine can be started again while it still runs.
std::uint64_t lasting_machine_identity();

}  // namespace gridcast::os

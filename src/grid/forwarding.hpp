// What it costs a node to pass on a packet that is meant for another.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace gridcast {

enum class Forwarding : std::uint8_t {
  router,  // A router beside the node passes it on, and the node's port stays free.
  port,    // The node takes it in through its port, and sends it out again.
};

inline constexpr std::array<std::string_view, 2> kForwardingNames = {"router", "port"};

constexpr std::string_view name(Forwarding forwarding) {
  return kForwardingNames.at(static_cast<std::size_t>(forwarding));
}

// The emulator was made for the machine with routers, and real nodes mostly have one network card.
constexpr Forwarding default_forwarding(bool emulated) {
  return emulated ? Forwarding::router : Forwarding::port;
}

}  // namespace gridcast

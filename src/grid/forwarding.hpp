// What it costs a node to pass on a packet that is meant for another. That tells the three kinds of
// machine apart, which the settings `ports` and `forwarding` choose between.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace gridcast {

enum class Forwarding : std::uint8_t {
  router,  // A router beside the node passes it on, and the node's port stays free.
  port,    // The node takes it in through its port, and sends it out again.
  links,   // The same, but each link has a port of its own, so only the links are spent.
};

// The values of the setting. With four ports, both mean the same.
inline constexpr std::array<std::string_view, 2> kForwardingNames = {"router", "port"};

constexpr std::string_view name(Forwarding forwarding) {
  return kForwardingNames[forwarding == Forwarding::router ? 0 : 1];
}

// On how many links a node can send at once, and receive.
constexpr std::size_t ports_of(Forwarding forwarding) {
  return forwarding == Forwarding::links ? 4 : 1;
}

// The emulator was made for the machine with routers, and real nodes mostly have one network card.
constexpr Forwarding default_forwarding(bool emulated) {
  return emulated ? Forwarding::router : Forwarding::port;
}

}  // namespace gridcast

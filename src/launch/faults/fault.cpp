#include "launch/faults/fault.hpp"

#include <fmt/format.h>

#include "config/settings.hpp"

namespace gridcast::launch {

void require_possible(FaultKind kind, bool emulated) {
  if (kind != FaultKind::slow || emulated) return;
  throw std::invalid_argument(
      "a `slow` fault needs emulated links; with emulation off, slow the real link instead, as "
      "`tools/kernel-grid link` does");
}

std::string Fault::describe() const {
  std::string text(kFaultKindNames[static_cast<std::size_t>(kind)]);
  if (!nodes.empty()) {
    text += fmt::format(" node{} {}", nodes.size() > 1 ? "s" : "", config::nodes_text(nodes));
  }
  if (!links.empty()) {
    text += fmt::format(" link{} {}", links.size() > 1 ? "s" : "",
                        config::links_text(links, one_way ? '>' : '-'));
  }
  const double seconds = std::chrono::duration<double>(duration).count();
  if (kind == FaultKind::pause || kind == FaultKind::stall) {
    text += fmt::format(" for {:.3g} s", seconds);
  }
  if (kind == FaultKind::flap) text += fmt::format(" every {:.3g} s", seconds);
  if (kind == FaultKind::corrupt) text += fmt::format(" in {:.3g}% of packets", 100 * share);
  if (kind == FaultKind::slow) text += fmt::format(" to {:.3g}% of its bandwidth", 100 * share);
  if (kind == FaultKind::restart) {
    text += fmt::format(" with disk {}", kDiskNames[static_cast<std::size_t>(disk)]);
  }
  return text;
}

}  // namespace gridcast::launch

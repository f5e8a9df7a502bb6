#include "launch/fault.hpp"

#include <fmt/format.h>

#include "runtime/settings.hpp"

namespace gridcast::launch {

std::string Fault::describe() const {
  std::string text(kFaultKindNames[static_cast<std::size_t>(kind)]);
  if (!nodes.empty()) {
    text += fmt::format(" node{} {}", nodes.size() > 1 ? "s" : "", runtime::nodes_text(nodes));
  }
  if (!links.empty()) {
    text += fmt::format(" link{} {}", links.size() > 1 ? "s" : "",
                        runtime::links_text(links, one_way ? '>' : '-'));
  }
  if (kind == FaultKind::pause) {
    text += fmt::format(" for {:.3g} s", std::chrono::duration<double>(duration).count());
  }
  if (kind == FaultKind::restart) {
    text += fmt::format(" with disk {}", kDiskNames[static_cast<std::size_t>(disk)]);
  }
  return text;
}

}  // namespace gridcast::launch

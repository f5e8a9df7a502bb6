#include "launch/retired_nodes.hpp"

#include "base/printable.hpp"

namespace gridcast::launch {
namespace {

std::vector<NodeId> nodes_in(std::string_view line) {
  return base::from_printable<std::vector<NodeId>>(line).value_or(std::vector<NodeId>());
}

}  // namespace

std::optional<std::string> RetiredNodes::take_news() {
  std::vector<NodeId> retired = launcher_.processes.retired();
  if (retired == published_) return std::nullopt;
  published_ = std::move(retired);
  return base::to_printable(published_);
}

void RetiredNodes::hear(std::size_t machine, std::string_view line) {
  by_machine_[machine] = nodes_in(line);
  // An earlier launcher here may have published it.
  if (machine == launcher_.layout.self) published_ = by_machine_[machine];
  std::vector<NodeId> all;
  for (const auto& [other, nodes] : by_machine_) all.insert(all.end(), nodes.begin(), nodes.end());
  launcher_.mailbox.leave(bootstrap::Mailbox::kRetiredNodes, base::to_printable(all));
}

std::vector<NodeId> read_retired_nodes(const bootstrap::Mailbox& mailbox) {
  return nodes_in(mailbox.read(bootstrap::Mailbox::kRetiredNodes).value_or(""));
}

}  // namespace gridcast::launch

#include "launch/process/retired_nodes.hpp"

#include "base/printable.hpp"

namespace gridcast::launch {
namespace {

struct News {
  std::string host;
  std::vector<NodeId> nodes;
  auto fields() { return std::tie(host, nodes); }
};

}  // namespace

std::optional<std::string> RetiredNodes::take_news() {
  tell_commands();  // The disk may have been full.
  std::vector<NodeId> retired = launcher_.processes.retired();
  if (retired == published_) return std::nullopt;
  published_ = std::move(retired);
  return base::to_printable(News{own_host(), published_});
}

void RetiredNodes::hear(std::size_t machine, std::string_view line) {
  const News news = base::from_printable<News>(line).value_or(News());
  by_machine_[machine] = news.nodes;
  // An earlier launcher in this place may have published it. A standby has other hardware.
  if (machine == launcher_.layout.self) {
    published_ = news.nodes;
    of_this_host_ = news.host == own_host() ? news.nodes : std::vector<NodeId>();
  }
  std::vector<NodeId> all;
  for (const auto& [other, nodes] : by_machine_) all.insert(all.end(), nodes.begin(), nodes.end());
  unwritten_ = base::to_printable(all);
  tell_commands();
}

void RetiredNodes::tell_commands() {
  if (unwritten_ && launcher_.mailbox.leave(bootstrap::Mailbox::kRetiredNodes, *unwritten_))
    unwritten_.reset();
}

std::vector<NodeId> read_retired_nodes(const bootstrap::Mailbox& mailbox) {
  const std::string note = mailbox.read(bootstrap::Mailbox::kRetiredNodes).value_or("");
  return base::from_printable<std::vector<NodeId>>(note).value_or(std::vector<NodeId>());
}

}  // namespace gridcast::launch

#include <fmt/format.h>

#include <algorithm>

#include "observe/wording.hpp"
#include "report/schedule_formats.hpp"

namespace gridcast::report {
namespace {

constexpr std::array kLight = {"→", "↓", "←", "↑"};
constexpr std::array kHeavy = {"⇒", "⇓", "⇐", "⇑"};

// Three columns and two lines for each node: itself, and the links to its east and its south.
class Drawing {
 public:
  Drawing(const Schedule& schedule, std::span<const verifier::Traffic::Flow> flows)
      : schedule_(schedule), shape_(schedule.map.shape()), bytes_(shape_.size()) {
    for (const verifier::Traffic::Flow& flow : flows) {
      NodeId at = flow.from;
      for (const Direction direction : flow.route.directions()) {
        most_ = std::max(most_, bytes_[index(at)][index(direction)] += flow.bytes);
        at = shape_.neighbour(at, direction).value_or(at);
      }
    }
  }

  std::string text() const {
    std::string header = "    ";
    for (int column = 0; column < shape_.columns; ++column) {
      header += fmt::format("{:<3}", column % 100);
    }
    std::string all = line(header);
    for (int row = 0; row < shape_.rows; ++row) {
      std::string nodes = fmt::format("{:3} ", row);
      std::string below = "    ";
      for (int column = 0; column < shape_.columns; ++column) {
        const NodeId node = shape_.node(row, column);
        nodes += glyph(node) + link_pair(node, Direction::east);
        below += link_pair(node, Direction::south) + ' ';
      }
      all += line(nodes) + line(below);
    }
    return all +
           fmt::format("    R root, x dead, // cut, ⇒ over half of the busiest link's {}, → less\n",
                       observe::short_size(static_cast<double>(most_)));
  }

 private:
  static std::string line(std::string text) {
    text.erase(text.find_last_not_of(' ') + 1);
    return text + '\n';
  }

  char glyph(NodeId node) const {
    if (!schedule_.map.live(node)) return 'x';
    return node == schedule_.root ? 'R' : 'o';
  }

  std::string arrow(NodeId tail, Direction direction) const {
    const std::uint64_t bytes = bytes_[index(tail)][index(direction)];
    if (bytes == 0) return " ";
    return (2 * bytes > most_ ? kHeavy : kLight)[index(direction)];
  }

  std::string link_pair(NodeId node, Direction direction) const {
    const auto next = shape_.neighbour(node, direction);
    if (!next) return "  ";
    if (schedule_.map.is_cut(node, direction)) return "//";
    const std::string away = arrow(node, direction);
    const std::string back = arrow(*next, opposite(direction));
    return direction == Direction::east ? back + away : away + back;
  }

  const Schedule& schedule_;
  const Shape& shape_;
  std::vector<std::array<std::uint64_t, kDirections.size()>> bytes_;
  std::uint64_t most_ = 0;
};

}  // namespace

std::string draw(const Schedule& schedule, std::span<const verifier::Traffic::Flow> flows) {
  return Drawing(schedule, flows).text();
}

std::string route_text(const Route& route) {
  std::string text;
  for (const Direction direction : route.directions()) text += "ESWN"[index(direction)];
  return text;
}

}  // namespace gridcast::report

#include "grid/shape.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

namespace gridcast {
namespace {

std::optional<int> parse_dimension(std::string_view text) {
  int value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value < 1) return std::nullopt;
  return value;
}

}  // namespace

std::string_view name(Direction direction) {
  constexpr std::array<std::string_view, 4> kNames = {"east", "south", "west", "north"};
  return kNames[index(direction)];
}

Duration LinkSpeed::transmission(std::size_t bytes) const {
  // Rounded up by hand: every packet asks, and libm's page would be cold.
  const double exact = static_cast<double>(bytes) * 1e9 / bytes_per_second;
  const auto whole = static_cast<Duration::rep>(exact);
  return Duration(static_cast<double>(whole) < exact ? whole + 1 : whole);
}

std::optional<Shape> Shape::parse(std::string_view text, bool wrap) {
  const std::size_t cross = text.find('x');
  if (cross == std::string_view::npos) return std::nullopt;
  const auto rows = parse_dimension(text.substr(0, cross));
  const auto columns = parse_dimension(text.substr(cross + 1));
  if (!rows || !columns || *rows > kMaxNodes / *columns) return std::nullopt;
  return Shape{*rows, *columns, wrap};
}

std::pair<int, int> Shape::apart(NodeId one, NodeId other) const {
  const auto shorter = [](int offset, int length, bool is_ring) {
    return is_ring ? std::min(std::abs(offset), length - std::abs(offset)) : std::abs(offset);
  };
  return {shorter(row(one) - row(other), rows, columns_are_rings()),
          shorter(column(one) - column(other), columns, rows_are_rings())};
}

std::string Shape::describe() const {
  return fmt::format("{}x{} {}", rows, columns, wrap ? "torus" : "mesh");
}

std::string Shape::describe(NodeId node) const {
  return fmt::format("node {} at ({},{})", index(node), row(node), column(node));
}

}  // namespace gridcast

#include "engine/rounds.hpp"

namespace gridcast::engine {

bool Rounds::advance(const Waves& waves, std::uint32_t tag, std::array<std::uint32_t, 2> amounts) {
  const plan::RowAndColumn& lines = waves.view.lines.value();
  const auto has_heard = [&](Line line) { return heard_[line] == lines[line].size(); };
  const auto tell = [&](Line line) {
    if (std::exchange(has_told_[line], true)) return;
    for (const Direction link : lines[line])
      waves.send(Route(link), labelled(waves.label, opcodes_[line], tag, amounts[line]));
  };
  tell(kRow);
  if (!has_heard(kRow)) return false;
  tell(kColumn);
  return has_heard(kColumn);
}

}  // namespace gridcast::engine

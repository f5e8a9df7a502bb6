#include "verifier/output.hpp"

#include <algorithm>

namespace gridcast::verifier {

std::optional<LaneId> Output::write(const Written& written) {
  std::size_t at = first_ending_after(written.offset);
  if (at < written_.size() && written_[at].offset < written.end()) {
    split_at(written.offset);
    split_at(written.end());
    at = first_ending_after(written.offset);
    auto covered = written_.begin() + at;
    for (; covered != written_.end() && covered->offset < written.end(); ++covered) {
      if (covered->lane != written.lane) return covered->lane;
    }
    written_.erase(written_.begin() + at, covered);
  }
  written_.insert(written_.begin() + at, written);
  join_to_previous(at + 1);
  join_to_previous(at);
  return std::nullopt;
}

std::optional<Output::Written> Output::read(plan::Range range) const {
  const std::size_t at = first_ending_after(range.offset);
  if (at == written_.size() || written_[at].offset > range.offset) return std::nullopt;
  const Written& found = written_[at];
  const std::size_t size = std::min(range.end(), found.end()) - range.offset;
  return Written{range.offset, found.piece.part(range.offset - found.offset, size), found.lane};
}

std::size_t Output::first_ending_after(std::size_t offset) const {
  return std::ranges::upper_bound(written_, offset, {}, &Written::end) - written_.begin();
}

void Output::split_at(std::size_t offset) {
  const std::size_t at = first_ending_after(offset);
  if (at == written_.size() || written_[at].offset >= offset) return;
  Written& front = written_[at];
  const Written back{offset, front.piece.part(offset - front.offset, front.end() - offset),
                     front.lane};
  front.piece.size -= back.piece.size;
  written_.insert(written_.begin() + at + 1, back);
}

void Output::join_to_previous(std::size_t at) {
  if (at == 0 || at >= written_.size()) return;
  Written& previous = written_[at - 1];
  const Written& next = written_[at];
  if (previous.end() == next.offset && previous.lane == next.lane &&
      next.piece.continues(previous.piece)) {
    previous.piece.size += next.piece.size;
    written_.erase(written_.begin() + at);
  }
}

}  // namespace gridcast::verifier

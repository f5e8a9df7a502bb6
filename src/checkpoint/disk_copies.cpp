// Copies that reach a disk without staying in memory (choose_disk_copies() in grid/partners.hpp).
//
// The writing phase goes on until all are written. Each time that every disk is ready for more:
//
//   disk copies  exchange  each writer gets one image, in the draft that it is not using
#include <algorithm>

#include "checkpoint/checkpoint_steps.hpp"

namespace gridcast::checkpoint {

std::vector<DiskCopy> DiskSteps::disk_copies() const {
  const std::shared_ptr<const engine::NewEra> era = world_.session->latest_era();
  const RankTable& homes = world_.identity().homes;
  return choose_disk_copies(
      {homes.shape(), homes.per_node(), Holders(homes.holders().spares(), era->moves)},
      store_.domains(*era));
}

// By rank.
std::vector<Rank> DiskSteps::writers_of_copies() {
  std::vector<Rank> writers =
      store_.keepers(*world_.session->latest_era(), world_.identity().homes).partners;
  for (const auto [of, writer] : disk_copies()) writers[of] = writer;
  return writers;
}

// Ranks may differ in this if the era has just ended with a takeover, but that ends the phase too.
void DiskSteps::note_unsent_copies() {
  store_.unsent = {disk_copies()};
  if (!store_.unsent.copies.empty()) store_.unsent.sizes = store_.sizes;
  if (is_unsent(self_)) store_.unsent.own = store_.confirmed.own;
}

bool DiskSteps::is_unsent(Rank rank) const {
  return std::ranges::binary_search(store_.unsent.copies, rank, {}, &DiskCopy::of);
}

void DiskSteps::send_copies_if_due() {
  if (whole_ == Collective::restore || all_.is_busy != 0 || store_.unsent.copies.empty()) return;
  Outcome outcome = send_copies().wait();
  dismiss(outcome);
  all_.is_busy = 1;  // Even if the phase was given up, the next must wait for a poll.
  if (error_of(outcome) == Error::refused) state_.untold_refusal = std::move(outcome);
}

Request DiskSteps::send_copies() {
  CheckpointStore::Unsent& unsent = store_.unsent;
  Pattern pattern;
  Images& coming = store_.draft.copies;
  std::set<Rank> writers;
  Request request = step("disk copies", [&] {
    pattern.name = pattern_name(pattern_name("disk copies", unsent.copies).c_str(), unsent.sizes);
    for (const auto [of, writer] : unsent.copies) {
      if (!writers.insert(writer).second) break;
      if (of == self_) pattern.sends = {{writer, unsent.sizes[of]}};
      if (writer == self_) pattern.receives = {{of, unsent.sizes[of]}};
    }
    if (!pattern.receives.empty()) coming.make_room_for(pattern.receives, ImageMemory::real());
    const auto going = pattern.sends.empty() ? std::span<std::byte>() : unsent.own.bytes();
    const auto output = pattern.receives.empty() ? std::span<std::byte>() : coming.bytes();
    return Communicator::typed(pattern, going, output);
  });
  if (has_failed(request)) return request;
  unsent.copies.erase(unsent.copies.begin(), unsent.copies.begin() + std::ssize(writers));
  if (!pattern.sends.empty()) unsent.own = {};
  if (!pattern.receives.empty()) write_copy(coming);
  return request;
}

void DiskSteps::write_copy(const Images& image) noexcept {
  const storage::PartId part{state_.record->run, state_.writing,
                             static_cast<std::uint64_t>(image.list().front().peer)};
  state_.parts.emplace_back(part, true);
  state_.late_look.reset();
  begin(DiskPhase::writing, [path = settings_.folder, part, image, keeps = state_.is_keeping,
                             room = room_to_leave(), on_progress = settings_.on_disk_progress] {
    const storage::CheckpointFolder folder(path);
    folder.claim(part.run, part.checkpoint.attempt);
    storage::KeptCheckpoints(folder.files(), part.run).leave_room(room);
    folder.write_part(part, true, image.bytes(), on_progress);
    if (keeps) folder.keep_parts(std::array{std::pair(part, true)});
  });
}

}  // namespace gridcast::checkpoint

// Saves and restores of a job in which some ranks have second partners (grid/second_partners.hpp).
//
// A save's `copy` takes an image to all its partners, so one outcome confirms all. A restore
// fetches from a second partner as from any other holder, and has one more step before `remake`:
//
//   seconds  exchange  each such image goes to its present second partners
//
// Several ranks may have one image among their `seconds`. The survey names one, which alone sends
// it.
#include "checkpoint/checkpoint_steps.hpp"

namespace gridcast::checkpoint {

// To the end of `pattern_`.
void CheckpointSteps::add_second_partners(const std::function<std::size_t(Rank)>& size_of) {
  for (const auto [of, keeper] : second_partners()) {
    if (of == self_) pattern_.sends.push_back({keeper, size_of(of)});
    if (keeper == self_) pattern_.receives.push_back({of, size_of(of)});
  }
}

// The input for `pattern_`, whose messages must lie end to end. Each is the held image of its
// receiver, or else that `image`. They are copied into `room` unless they lie so already.
std::span<std::byte> CheckpointSteps::lay_out(const Images& held, Images& room,
                                              std::optional<Rank> image) {
  if (pattern_.sends.empty() || pattern_.sends.size() == held.list().size()) {
    room = {};
    return pattern_.sends.empty() ? std::span<std::byte>() : held.bytes();
  }
  room.make_room_for(pattern_.sends, memory_);
  for (std::byte* next = room.bytes().data(); const auto& [peer, size] : pattern_.sends)
    memory_.copy(held.of(image.value_or(peer)), std::exchange(next, next + size));
  return room.bytes();
}

Call CheckpointSteps::copy_with_second_partners(PendingCall& pending,
                                                const std::vector<std::size_t>& sizes) {
  pattern_ = {.name = pattern_name(with_damage("copy").c_str(), sizes),
              .sends = {{partners()[self_], sizes[self_]}},
              .receives = copies_to_keep(sizes)};
  const std::size_t firsts = pattern_.receives.size();
  add_second_partners([&](Rank rank) { return sizes[rank]; });

  CheckpointShare& draft = store_.draft;
  if (packed_) {
    draft.own = std::exchange(*packed_, {});
  } else {
    draft.own.make_room_for({{self_, sizes[self_]}}, memory_);
    image().pack(draft.own.bytes());
  }
  const std::span<std::byte> input = lay_out(draft.own, store_.outgoing, self_);
  draft.copies.make_room_for(pattern_.receives, memory_);
  const std::span<std::byte> output = draft.copies.bytes();
  draft.seconds = draft.copies.split_off_after(firsts);
  store_.confirm_by(pending);
  return exchange(input, output);
}

// Every rank has its own image by now.
StepSequence CheckpointSteps::remake_second_copies() {
  Images going;
  Images coming;
  const auto spell = [&](PendingCall& /*pending*/) {
    add_second_partners([this](Rank rank) -> std::size_t { return holdings_[rank].size; });
    pattern_.name = pattern_name(with_damage("seconds").c_str(), holdings_);
    if (!pattern_.receives.empty()) {
      store_.draft = {};  // So this needs no memory beyond a save's.
      coming.make_room_for(pattern_.receives, memory_);
    }
    return exchange(lay_out(store_.confirmed.own, going, self_), coming.bytes());
  };
  Request request = step("seconds", spell);
  Outcome outcome = co_await request;
  if (!failed(outcome)) store_.confirmed.seconds = std::move(coming);
  co_return outcome;
}

}  // namespace gridcast::checkpoint

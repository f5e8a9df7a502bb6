// Saves and restores of a job in which some ranks have a second partner (grid/second_partners.hpp).
//
// A save's `copy` takes an image to both partners, so one outcome confirms all. A restore fetches
// from a second partner as from any other holder, and has one more step before `remake`:
//
//   seconds  exchange  each such image goes to its present second partner
//
// Invariant: no two ranks have the same image among their `seconds`, since a step that succeeds
// replaces those on all.
#include "client/checkpoint_steps.hpp"

namespace gridcast::client {

// To the end of `pattern_`.
void CheckpointSteps::add_second_partners(const std::function<std::size_t(Rank)>& size_of) {
  for (const auto [of, keeper] : second_partners()) {
    if (of == self_) pattern_.sends.push_back({keeper, size_of(of)});
    if (keeper == self_) pattern_.receives.push_back({of, size_of(of)});
  }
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
  std::span<std::byte> input = draft.own.bytes();
  if (pattern_.sends.size() > 1) {  // An exchange's messages lie end to end.
    store_.outgoing.make_room_for(pattern_.sends, memory_);
    input = store_.outgoing.bytes();
    memory_.copy(draft.own.bytes(), input.data());
    memory_.copy(draft.own.bytes(), input.data() + sizes[self_]);
  } else {
    store_.outgoing = {};
  }
  draft.copies.make_room_for(pattern_.receives, memory_);
  const std::span<std::byte> output = draft.copies.bytes();
  draft.seconds = draft.copies.split_off_after(firsts);
  store_.confirm_by(pending);
  return exchange(input, output);
}

// Every rank has its own image by now.
Outcome CheckpointSteps::remake_second_copies() {
  Images coming;
  const auto spell = [&](PendingCall& /*pending*/) {
    add_second_partners([this](Rank rank) -> std::size_t { return holdings_[rank].size; });
    pattern_.name = pattern_name(with_damage("seconds").c_str(), holdings_);
    if (!pattern_.receives.empty()) {
      store_.draft = {};  // So this needs no memory beyond a save's.
      coming.make_room_for(pattern_.receives, memory_);
    }
    const std::span<const std::byte> own = store_.confirmed.own.bytes();
    return exchange(own.first(pattern_.sends.empty() ? 0 : own.size()), coming.bytes());
  };
  Outcome outcome = step("seconds", spell).wait();
  if (!failed(outcome)) store_.confirmed.seconds = std::move(coming);
  return outcome;
}

}  // namespace gridcast::client

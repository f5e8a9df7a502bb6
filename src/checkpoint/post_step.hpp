// One of the collectives of which a save or a restore consists.
#pragma once

#include <fmt/format.h>

#include "checkpoint/client_names.hpp"

namespace gridcast::checkpoint {

using Amend = std::function<void(engine::CollectiveArgs&)>;

// Issues the Call that `spell(pending)` returns. If that throws, the step is refused on all ranks.
// Its buffers are the library's own, so the node uses them where they lie. `spell` may give
// `pending` those buffers with an input that is yet to be filled. `amend` adds what no Call says.
template <class Spell>
Request post_step(CommHandle& handle, Collective whole, const char* name, Spell spell,
                  const Amend& amend = {}) {
  return client::post(handle, {}, [&](PendingCall& pending) {
    pending.part_of = whole;
    pending.yields_to_replay = whole == Collective::begin_timestep;
    Call call = spell(pending);
    call.signature = fmt::format("gridcast {} {}", gridcast::name(whole), name);
    client::CheckedCall checked = client::check(call, handle.identity());
    checked.issue.input_copy = pending.buffers.unfinished_copy();
    if (!checked.issue.input_copy) pending.buffers = CallBuffers(checked.input, checked.output);
    checked.issue.input = client::address_of(checked.input.data());
    checked.issue.output = client::address_of(checked.output.data());
    if (amend) amend(checked.issue);
    return std::move(checked.issue);
  });
}

}  // namespace gridcast::checkpoint

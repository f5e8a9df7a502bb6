#include "checkpoint/restore_alone.hpp"

#include "checkpoint/checkpoint_steps.hpp"

namespace gridcast::checkpoint {
namespace {

using Newcomer = Replay::Newcomer;

// Returns false if all are to go back.
bool fetch_and_write(CommHandle& world, const RankState& state, OutcomeData& report) try {
  Session& session = *world.session;
  CheckpointStore& store = CheckpointStore::of(world);
  Replay& replay = store.replay;
  const StateImage image(state, store.memory);
  if (!session.serve_replay([&] { return replay.newcomer == Newcomer::has_image; })) return false;
  const std::span<const std::byte> own = store.confirmed.own.bytes();
  image.require_fit(own);
  const ResultViews results = store.results.open_those_in(own, store.memory, session);
  std::optional<engine::Moment> moment;
  session.under_lock([&] {
    if (replay.replayer) moment = replay.replayer->front().moment;
  });
  const auto write_state = [&] {
    image.unpack(store.results.restore(results, own, store.memory));
    if (replay.replayer) replay.newcomer = Newcomer::has_restored;
  };
  report.sequence = store.confirmed.save - 1;
  return moment && session.take_over(replay.base, *moment, write_state);
} catch (const std::exception& error) {
  world.session->spoil_record(fmt::format("the newcomer of rank {} could not restore: {}",
                                          world.identity().rank, error.what()));
  return false;
}

}  // namespace

std::optional<Outcome> restore_alone(CommHandle& world, const RankState& state) {
  Session& session = *world.session;
  CheckpointStore& store = CheckpointStore::of(world);
  if (session.out_of_reach()) return std::nullopt;
  bool is_due = false;
  session.under_lock([&] {
    is_due = store.replay.newcomer == Newcomer::lacks_image ||
             store.replay.newcomer == Newcomer::has_image;
  });
  if (!is_due) return std::nullopt;
  const auto report = std::make_shared<OutcomeData>(
      OutcomeData{.identity = world.status->identity,
                  .collective = Collective::restore,
                  .members = session.snapshot(*world.status).members});
  if (!fetch_and_write(world, state, *report)) {
    session.forgo_replay("a newcomer could not restore");
    store.sizes.clear();  // It has yet to restore, like any other newcomer.
    return std::nullopt;
  }
  store.disk.may_replace = true;
  store.settings.on_restored();
  return Access::outcome(report);
}

}  // namespace gridcast::checkpoint

// The steps of a save or a restore. checkpoints.cpp has their messages and invariants, and
// hand_over.cpp those by which a save moves ranks.
#pragma once

#include <fmt/format.h>
#include <xxhash.h>

#include "client/disk_steps.hpp"
#include "client/state_image.hpp"
#include "grid/movers.hpp"

namespace gridcast::client {

// The survey's result is each field's maximum over all ranks.
struct Holding {
  std::uint64_t size = 0;  // Of this rank's image, or 0 if nobody has it.
  std::uint64_t has_own = 0;
  std::uint64_t copy_on = 0;    // 1 + the rank that has its copy.
  std::uint64_t escrow_on = 0;  // Likewise.

  Rank keeper() const { return static_cast<Rank>(copy_on) - 1; }
  bool is_to_fetch(std::uint64_t Holding::*kept_on) const {
    return has_own == 0 && this->*kept_on != 0;
  }
};

// Only a pattern with a name is planned at full speed, and a name stands for one set of messages.
// Nodes forget names when an era ends, and within one, a step's messages follow from `agreed`.
template <class T>
std::string pattern_name(const char* step, const std::vector<T>& agreed) {
  const std::span bytes = std::as_bytes(std::span(agreed));
  return fmt::format("gridcast {} {}", step, XXH3_64bits(bytes.data(), bytes.size()));
}

// One save or restore, on one rank.
class CheckpointSteps {
 public:
  CheckpointSteps(CommHandle& handle, const RankState& state, Collective whole)
      : handle_(handle),
        session_(*handle.session),
        store_(session_.checkpoints()),
        state_(state),
        whole_(whole),
        self_(handle.identity().rank),
        ranks_(handle.identity().size) {
    if (is_world() && !session_.out_of_reach()) store_.catch_up(handle.identity().incarnation);
    if (is_world() && store_.settings.uses_disks()) disk_.emplace(handle, whole);
  }

  Outcome save();
  Request start_save();
  Outcome restore();
  Outcome flush();

 private:
  template <class Spell>
  Request step(const char* name, Spell spell);
  bool is_world() const { return handle_.identity().id == engine::CommunicatorId::world; }
  void check_call();
  const StateImage& image();
  Call exchange(std::span<const std::byte> input, std::span<std::byte> output) const;
  std::vector<PeerCount> copies_to_keep(const std::vector<std::size_t>& sizes);
  const std::vector<Rank>& partners() { return store_.partners(*era_, handle_.identity().homes); }

  Call copy(PendingCall& pending, const std::vector<std::size_t>& sizes);
  Outcome stop();
  Outcome find_checkpoint();
  Outcome survey();
  Outcome fetch(Images CheckpointShare::*kept, std::uint64_t Holding::*kept_on);
  Outcome remake();
  Outcome no_checkpoint(const OutcomeData& survey) const noexcept;

  Wish own_wish();
  Outcome hand_over(const std::vector<Wish>& wishes, Outcome saved);
  Outcome choose_movers(const std::vector<Wish>& wishes, std::vector<NodeId>& movers);
  Outcome entrust(const std::vector<NodeId>& movers);
  RankTable present_ranks() const;

  CommHandle& handle_;
  Session& session_;
  CheckpointStore& store_;
  ImageMemory& memory_ = session_.image_memory();
  const RankState& state_;
  const Collective whole_;
  const Rank self_;
  const int ranks_;

  std::optional<DiskSteps> disk_;
  std::shared_ptr<const engine::NewEra> era_;
  std::optional<StateImage> image_;
  Pattern pattern_;
  std::vector<std::size_t> sizes_;
  std::vector<Holding> holdings_;
};

template <class Spell>
Request CheckpointSteps::step(const char* name, Spell spell) {
  return post_step(handle_, whole_, name, [&](PendingCall& pending) {
    check_call();
    pattern_ = {};
    return spell(pending);
  });
}

}  // namespace gridcast::client

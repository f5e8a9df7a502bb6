// What one rank holds of the job's checkpoints. It belongs to the session, so it outlives every
// call that uses its memory. Only the thread that is in a call on the world touches it, or
// else the attendant (client/session_mending.cpp).
#pragma once

#include <atomic>

#include "base/codec.hpp"
#include "checkpoint/checkpoint_settings.hpp"
#include "checkpoint/client_names.hpp"
#include "checkpoint/disk_state.hpp"
#include "checkpoint/image_memory.hpp"
#include "checkpoint/partner_choices.hpp"
#include "checkpoint/replay.hpp"
#include "checkpoint/saved_results.hpp"

namespace gridcast::checkpoint {

// The images (see state_image.hpp) of some ranks, end to end, as an exchange receives them.
// Copies share their memory.
class Images {
 public:
  // Forgets what it held. The memory is used again, since fresh pages are slow, unless a copy of
  // this still has it.
  void make_room_for(std::vector<PeerCount> images, ImageMemory& memory);
  const std::vector<PeerCount>& list() const { return list_; }  // In the order in which they lie.
  std::span<std::byte> bytes() const { return {bytes_.get(), size_}; }
  std::span<std::byte> of(Rank rank) const;
  // It keeps its first `count` images, and gives the rest, which stay where they lie.
  Images split_off_after(std::size_t count);

 private:
  std::vector<PeerCount> list_;
  std::shared_ptr<std::byte[]> bytes_;
  std::size_t room_ = 0;
  std::size_t size_ = 0;
};

// A rank's share of one checkpoint.
struct CheckpointShare {
  Images own;
  Images copies;      // Of the ranks whose partner it is.
  Images seconds;     // Of those whose second partner it is.
  Images escrow;      // What it keeps as a stand-in: after a restore, or while ranks move.
  Sequence save = 0;  // That made it, as in an engine::Moment, or 0 if this rank does not know.
  base::Bytes names;  // Only on rank 0: the engine::StoredNames for its record, if any.

  std::span<std::byte> image_of(Rank rank) const;  // Wherever it lies.
};

using engine::GridDamage;

class CheckpointStore final : public client::CheckpointLayer {
 public:
  CheckpointStore(CheckpointSettings given, ImageMemory& images_memory,
                  std::shared_ptr<PartnerChoices> choices)
      : settings(std::move(given)), memory(images_memory), choices_(std::move(choices)) {}
  static CheckpointStore& of(const CommHandle& handle) {
    return static_cast<CheckpointStore&>(handle.session->checkpoints());
  }

  void note_map_of_save(GridDamage damage) noexcept override { saved_under_ = std::move(damage); }
  void note_names(base::Bytes names) noexcept override { noted_names_ = std::move(names); }
  void note_opened(const std::shared_ptr<client::ResultView>& result) override {
    results.note_opened(result);
  }
  // Once the step that they were noted for has succeeded.
  void confirm_names() { confirmed.names = std::exchange(noted_names_, {}); }
  Outcome restore_for_newcomers(CommHandle& world) override;
  PendingCall* begin_mending(std::unique_ptr<CommHandle> side) noexcept override;
  PendingCall* go_on_mending() noexcept override;
  void drop_mending() noexcept override;
  client::ReplayLayer& replay_layer() override { return replay; }

  // First in every save and restore. It waits for a save that is open as a request. A new
  // incarnation holds nothing, since it cannot know what was confirmed while it was out.
  void catch_up(int incarnation);
  void take_stock(int incarnation);  // The same, for one who knows that no save is open.
  // The draft becomes the checkpoint if this call succeeds.
  void confirm_by(PendingCall& call) {
    call.notes_success_in = &is_draft_confirmed_;
    call.notes_save_in = &draft.save;
  }
  void note_request(std::weak_ptr<PendingCall> request) { request_ = std::move(request); }
  bool has_open_request() const;
  // Whether this process or its launcher knows that one was confirmed, held or not.
  bool has_had_checkpoint() const {
    return has_forgotten_one_ || !confirmed.own.list().empty() || settings.launcher_knows_of_one();
  }
  // With none open: the share that is the draft once this has caught up.
  CheckpointShare& unused() { return is_draft_confirmed_ ? confirmed : draft; }
  // In how many a blocking save of this rank's image should go, so that its draft holds only one.
  std::uint32_t pieces_wanted(std::size_t size, bool is_packed) const;
  // Gives the draft its memory now, if there is any to be had, so that no save touches fresh pages.
  void warm_draft();
  FailureDomains domains(const engine::NewEra& era) const;
  const Keepers& keepers(const engine::NewEra& era, const RankTable& homes);
  std::shared_ptr<const Overlap> overlap(const engine::NewEra& era, const RankTable& ranks) {
    return choices_->overlap(ranks, domains(era));
  }
  // These two are for new_partners.cpp. The second takes an encoded GridDamage, since what follows
  // from an agreed outcome must need no memory.
  bool would_change_partners(const GridDamage& damage, const engine::NewEra& era,
                             const RankTable& homes);
  void choose_partners_by(base::Bytes damage, const engine::NewEra& era) noexcept;
  base::Bytes agreed_damage(const engine::NewEra& era) const {
    return damage_era_ == era.version() ? agreed_damage_ : base::Bytes();
  }

  const CheckpointSettings settings;
  ImageMemory& memory;
  std::function<void()> before_stop;  // It is guarded by the session's lock.
  SavedResults results;
  DiskWork disk;
  // Of the checkpoint that is being written. See disk_copies.cpp.
  struct Unsent {
    std::vector<DiskCopy> copies;
    std::vector<std::size_t> sizes;  // By rank.
    Images own;
  } unsent;
  CheckpointShare confirmed;
  CheckpointShare draft;
  Images outgoing;                 // A rank with two partners sends its image twice from here.
  std::vector<std::size_t> sizes;  // Of every rank's confirmed image. Empty if unknown.
  SaveTimer timer{settings.timing};
  Replay replay{settings};
  std::optional<std::vector<NodeId>> idle_since_base;  // Ascending. Only a node's first rank knows.
  bool is_save_put_off = false;         // Since some rank had not read its state in time.
  Wish wish_in_last_save = Wish::stay;  // Since the last restore.
  bool is_declared_replayable = false;  // The timestep that this rank is in.
  bool has_saved_by_request = false;
  bool has_taken_entrusted = false;  // From its node, which has them at most once.
  std::optional<std::pair<engine::Era, engine::ReplayNumber>> seconds_remade_in;  // Alike on all.
  std::optional<Outcome>
      flush_beside_leavers;  // Of the last restore. See client/session_leaving.cpp.
  std::shared_ptr<const engine::NewEra> era_of_request;  // Until this has caught up with it.
  bool may_lack_room_for_forms =
      false;  // With disks, from a restore to the next save. Alike on all.

 private:
  using EraVersion = std::pair<engine::Era, engine::ReplayNumber>;

  void follow_map_of_request(const engine::NewEra& era) noexcept;

  std::unique_ptr<CommHandle> side_;
  std::optional<StepSequence> mending_;
  int incarnation_ = 0;
  bool has_forgotten_one_ = false;
  GridDamage saved_under_;   // Any thread may write it, just before the draft is confirmed.
  base::Bytes noted_names_;  // Likewise.
  std::atomic<bool> is_draft_confirmed_ = false;
  std::weak_ptr<PendingCall> request_;
  std::shared_ptr<PartnerChoices> choices_;
  std::shared_ptr<const Keepers> keepers_;
  EraVersion partners_era_;
  GridDamage harmless_damage_;  // It is known to give `keepers_`.
  base::Bytes agreed_damage_;   // If there is any, it replaces that of this era's first map:
  EraVersion damage_era_;
};

}  // namespace gridcast::checkpoint

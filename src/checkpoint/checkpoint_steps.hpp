// The steps of a save or a restore. checkpoints.cpp has their messages and invariants, and
// hand_over.cpp those by which a save moves ranks.
#pragma once

#include <fmt/format.h>
#include <xxhash.h>

#include "checkpoint/disk_steps.hpp"
#include "checkpoint/state_image.hpp"
#include "grid/movers.hpp"

namespace gridcast::checkpoint {

// The survey's result is the maximum of each 32 bits over all ranks. All that give a size agree.
struct Holding {
  std::uint64_t size : 61 = 0;  // Of this rank's image, or 0 if nobody has it.
  std::uint64_t is_leaving : 1 = 0;
  std::uint64_t has_own : 1 = 0;
  std::uint64_t has_saved_by_request : 1 = 0;
  std::uint32_t copy_on = 0;    // 1 + the rank that has its copy.
  std::uint32_t escrow_on = 0;  // Likewise.
  std::uint32_t second_on = 0;  // Likewise.
  // Only in the survey's last entry, whose `escrow_on` is whether a node has entrusted images. All
  // bytes are sent and hashed, so none may be padding.
  std::uint32_t knows_of_checkpoint = 0;

  using Place = std::uint32_t Holding::*;

  Rank keeper(Place place = &Holding::copy_on) const { return static_cast<Rank>(this->*place) - 1; }
  bool is_to_fetch(Place place) const { return has_own == 0 && this->*place != 0; }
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
  enum class Saves : std::uint8_t { nothing, blocking, by_request };

  CheckpointSteps(CommHandle& handle, const RankState& state, Collective whole,
                  Saves saves = Saves::nothing)
      : handle_(handle),
        session_(*handle.session),
        store_(CheckpointStore::of(handle)),
        state_(state),
        whole_(whole),
        saves_(saves),
        self_(handle.identity().rank),
        ranks_(handle.identity().size) {
    if (is_world()) turn_.emplace(session_);
    if (is_world() && saves != Saves::nothing) {
      const bool was_declared = std::exchange(store_.is_declared_replayable, false);
      leaves_moves_to_timestep_ = was_declared && whole == Collective::save;
      if (whole != Collective::begin_timestep) pack_if_threads_run_on();
    }
    if (is_world() && (saves == Saves::by_request || whole == Collective::restore))
      session_.forgo_replay(whole == Collective::restore ? "restore() was called"
                                                         : "start_save() was called");
    if (is_world() && !session_.out_of_reach()) store_.catch_up(handle.identity().incarnation);
    if (is_world() && store_.settings.uses_disks()) disk_.emplace(handle, whole);
  }

  Outcome save();
  Outcome begin_timestep(Timestep declared);
  Request start_save();
  Outcome restore();
  Outcome flush();
  Outcome flush_and_end(JobEnd end);
  static StepSequence mend(CommHandle& side);

 private:
  friend class ReplaySteps;

  Request start_save_of_any_size();
  template <class Spell>
  Request step(const char* name, Spell spell, const Amend& amend = {});
  bool is_world() const { return handle_.identity().id == engine::CommunicatorId::world; }
  bool is_side() const { return handle_.identity().id == engine::CommunicatorId::side; }
  bool uses_disks() const { return store_.settings.uses_disks(); }
  void check_call();
  const StateImage& image();
  bool may_state_be_destroyed() const;
  void pack_if_threads_run_on();
  static Call maximum(std::span<const std::byte> own, std::span<std::byte> all);
  Call exchange(std::span<const std::byte> input, std::span<std::byte> output) const;
  std::vector<PeerCount> copies_to_keep(const std::vector<std::size_t>& sizes);
  const Keepers& keepers() { return store_.keepers(*era_, handle_.identity().homes); }
  const std::vector<Rank>& partners() { return keepers().partners; }
  const std::vector<SecondPartner>& second_partners() { return keepers().seconds; }
  // For pattern_name(), of a step whose messages change with the partners and stand-ins.
  std::string with_damage(const char* step) const {
    return store_.agreed_damage(*era_).empty() ? step
                                               : pattern_name(step, store_.agreed_damage(*era_));
  }

  // One of `count` equal pieces of every image. The last may overlap the one before.
  struct Piece {
    std::size_t number;
    std::size_t count;

    std::size_t length(std::size_t whole) const { return (whole + count - 1) / count; }
    std::size_t offset(std::size_t whole) const {
      return std::min(number * length(whole), whole - length(whole));
    }
  };
  // What a blocking save must know of all ranks.
  struct Agenda {
    std::size_t pieces = 1;
    bool stops = false;
    Wish own_wish = Wish::stay;
    std::vector<Petition> petitions;  // By rank, or empty if all stay.
  };

  Outcome agree_on(Agenda& agenda);
  base::Bytes damage_to_tell();
  Outcome hear_of_damage(base::Bytes told, std::size_t size);
  Outcome copy_in_pieces(std::size_t count);
  Call copy(PendingCall& pending, const std::vector<std::size_t>& sizes, Piece piece, bool blocks);
  void add_second_partners(const std::function<std::size_t(Rank)>& size_of);
  std::span<std::byte> lay_out(const Images& held, Images& room, std::optional<Rank> image = {});
  Call copy_with_second_partners(PendingCall& pending, const std::vector<std::size_t>& sizes);
  StepSequence remake_second_copies();
  Outcome stop(Outcome saved);
  Outcome find_checkpoint();
  StepSequence survey();
  StepSequence shelter_lone_images();
  void tell_of_mending() const;
  Request survey_in_groups(Rank group, std::vector<Holding>& held);
  bool spread_over_groups(Rank group);
  StepSequence fetch_lost_images();
  StepSequence fetch(Images CheckpointShare::*kept, Holding::Place place);
  bool each_has_one_partner();
  bool may_rely_on_stand_ins();
  std::vector<Holding::Place> safe_places();
  std::vector<ThirdCopy> stand_ins_beside(const std::vector<bool>& sends, Holding::Place place);
  StepSequence remake_lost_copies();
  StepSequence remake();
  Outcome end_restore(Outcome remade);
  void flush_beside_leavers();
  Outcome no_state(const OutcomeData& survey, bool was_confirmed) const noexcept;

  // What rank 0 has chosen for the ranks of one home. It is sent as it lies, so it has no padding.
  struct HomeInMove {
    std::int32_t moves = 0;
    // Of their third copies, if they get any: the first ranks of the nodes.
    Rank sender = -1;
    std::uint32_t count_of_stand_ins = 0;
    std::array<Rank, kMostStandIns + 1> stand_ins{};
    std::int32_t successor = -1;  // A node.
  };

  // These are in timesteps.cpp.
  std::optional<Outcome> begin_timestep_again();
  std::string difference_from_dead_rank(bool is_at_base);
  Outcome begin_timestep_with_all();
  struct Timing;
  void add_news_of_node(Timing& own);
  bool have_spares_missed_the_base(const engine::NodeCounters& known);
  Timing own_timing();
  bool may_a_record_be_full();
  Outcome agree_on_timing(Timing& all);
  Outcome save_through_replays(std::optional<Outcome> last_try);
  void note_confirmation() noexcept;
  engine::DigestKeepers digest_keepers();

  std::optional<engine::NodeCounters> counters_if_speaker();
  Petition own_petition();
  Outcome hand_over(const std::vector<Petition>& petitions, Outcome saved);
  Outcome choose_movers(const std::vector<Petition>& petitions, std::vector<HomeInMove>& homes);
  void plan_moves(const std::vector<Petition>& petitions, std::vector<HomeInMove>& homes);
  std::vector<ThirdCopy> third_copies(const std::vector<HomeInMove>& homes) const;
  std::vector<engine::RankTrade> images_for_homes(const std::vector<HomeInMove>& homes) const;
  Outcome entrust_to_successor(const std::vector<HomeInMove>& homes);
  std::span<std::byte> lay_out_held(const std::vector<PeerCount>& images);
  Call exchange_third_copies(std::vector<ThirdCopy> copies, const std::vector<std::size_t>& sizes);
  void keep_third_copies();
  Outcome entrust(const std::vector<HomeInMove>& homes);
  StepSequence take_images_sent_home(std::vector<Rank> at_home);
  std::vector<PeerCount> entrusted_images() const;
  StepSequence take_entrusted_images();
  RankTable present_ranks() const;
  Map map_of(const engine::NodeCounters& known) const;

  // See ProcessMutex. It ends early if the program's own code is to run.
  std::optional<os::StandardArithmetic> arithmetic_{std::in_place};
  CommHandle& handle_;
  Session& session_;
  CheckpointStore& store_;
  ImageMemory& memory_ = store_.memory;
  const RankState& state_;
  const Collective whole_;
  const Saves saves_;
  const Rank self_;
  const int ranks_;

  std::optional<Session::ProgramsTurn> turn_;
  std::optional<DiskSteps> disk_;
  std::shared_ptr<const engine::NewEra> era_;
  std::optional<StateImage> image_;
  ResultViews results_to_restore_;
  // If either of these is set, `state_` may be gone by now.
  std::optional<Images> packed_;  // It is empty once the draft has it.
  std::exception_ptr why_not_packed_;
  Pattern pattern_;
  std::vector<std::size_t> sizes_;
  std::vector<Holding> holdings_;
  // A move would send all ranks back in this save(), and sends none in a later begin_timestep().
  bool leaves_moves_to_timestep_ = false;
  bool declares_ = false;         // This rank, of the timestep that begins.
  std::optional<Sequence> base_;  // The number of that call, if all have declared it.
  std::optional<std::vector<NodeId>> idle_nodes_;  // As it began, if this rank has asked.
};

template <class Spell>
Request CheckpointSteps::step(const char* name, Spell spell, const Amend& amend) {
  return post_step(
      handle_, whole_, name,
      [&](PendingCall& pending) {
        check_call();
        pattern_ = {};
        return spell(pending);
      },
      amend);
}

}  // namespace gridcast::checkpoint

// The first few calls that a rank has made since its checkpoint, with their inputs. If they turn
// out to be its last, it can make them again for a newcomer (session_leaving.cpp).
//
// Invariant: what is kept is the beginning of what the program has called, with no gap.
#pragma once

#include <atomic>

#include "client/state.hpp"

namespace gridcast::client {

// It is guarded by the session's lock, but for meets_leavers() and needs_place_of().
class LastCalls {
 public:
  // By which a newcomer asks for a call. The first asks for no more.
  static constexpr std::uint64_t kNoKey = 0;
  static constexpr std::uint64_t kKeyOfFlush = 1;
  static constexpr std::uint64_t kKeyOfNoCall = UINT64_MAX;
  static std::uint64_t key_of(const engine::CollectiveArgs& call, std::uint64_t place);

  struct Kept {
    std::uint64_t key = kKeyOfFlush;
    std::optional<engine::CollectiveArgs> call;  // None for a flush().
    base::Bytes input = {};
    std::size_t output_size = 0;
    std::shared_ptr<std::uint64_t> digest_of_inputs =
        {};  // Of all ranks. Written as the call succeeds.

    bool has_data() const { return call && call->collective != Collective::barrier; }
  };
  // What a newcomer asks for. The key is that of no call if its result would be in doubt.
  static Kept wish_for(PendingCall& pending, const engine::CollectiveArgs& call,
                       std::uint64_t place) noexcept;

  // The program's state is now the checkpoint, or will be unless a failure follows.
  void begin() noexcept;
  // From a restore in which ranks that have left took part, until the next.
  void set_meets_leavers(bool meets) { meets_leavers_ = meets; }
  bool meets_leavers() const { return meets_leavers_; }

  // Whether note() must be told where in the program the call is made. Otherwise 0 will do.
  bool needs_place_of(const PendingCall& pending, const engine::CollectiveArgs& call) const;
  // For each of the program's own calls. One that meets leavers gets its key for a signature.
  void note(PendingCall& pending, engine::CollectiveArgs& call, std::uint64_t place) noexcept;
  void note_flush() noexcept;
  void note_failure() { has_only_succeeded_ = has_room_ = false; }

  bool has_only_succeeded() const { return has_only_succeeded_; }  // False with no checkpoint.
  const std::vector<Kept>& kept() const { return kept_; }
  // Whether no other call since the checkpoint can have had this key, as turns of a loop do.
  bool is_unique(std::uint64_t key) const;

 private:
  void keep(Kept call);

  std::vector<Kept> kept_;
  bool has_only_succeeded_ = false;
  bool has_kept_all_ = false;
  std::atomic<bool> has_room_ = false;
  std::atomic<bool> meets_leavers_ = false;
};

}  // namespace gridcast::client

// What a session needs of the layer that keeps a rank's record and replays it
// (checkpoint/replay.hpp). session_replay.cpp has the session's own part.
#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "engine/commands.hpp"

namespace gridcast::client {

struct CommHandle;
struct PendingCall;

// Causes that may spoil only some ranks' records. The others are told which, by its place in the
// list.
inline constexpr std::string_view kMadeOtherCall = "a call was made on another communicator";
inline constexpr std::string_view kUsedMessage = "a message was sent or received";
inline constexpr std::string_view kReachedBound =
    "a rank's record reached its share of `record-size`";
inline constexpr std::string_view kLackedMemory = "a rank had no memory for its record";
inline constexpr std::array kCausesOfSomeRanks = {kMadeOtherCall, kUsedMessage, kReachedBound,
                                                  kLackedMemory};

class ReplayLayer {
 public:
  virtual ~ReplayLayer() = default;

  // The session calls these under its lock.
  // A call of the world is about to take its number. This may mark it as recorded or as a recall.
  virtual void on_call(const PendingCall& pending, engine::CollectiveArgs& call) noexcept = 0;
  // Before the session makes an outcome of it, or of a side call. It may write to a recall's
  // output.
  virtual void on_finished(PendingCall& pending, engine::Finished& finished) noexcept = 0;
  // Of a thread that waits for a call of the world.
  virtual void on_wait(bool has_begun) noexcept = 0;
  virtual void on_takeover(bool is_newcomer) noexcept = 0;
  virtual void on_new_era() noexcept = 0;
  // No death can be replayed until begin_timestep() has saved again. The first cause counts.
  virtual void spoil(std::string_view cause) noexcept = 0;
  virtual const std::string& why_spoilt() const noexcept = 0;  // Empty if it is not.
  // For the operator. Null unless it has changed, and a timestep has begun.
  virtual const engine::ReplayOutlook* take_new_outlook() = 0;
  // Whether this is a newcomer that has yet to have the record's last outcome.
  virtual bool is_behind() const noexcept = 0;

  // It calls these without its lock, on one thread at a time. Each returns the step that it has
  // begun, which must have its outcome before go_on(), or null if no more follow.
  virtual PendingCall* begin_steps(std::unique_ptr<CommHandle> side,
                                   std::shared_ptr<const engine::TakeoverNews> news) noexcept = 0;
  virtual PendingCall* go_on() noexcept = 0;
  virtual PendingCall* say_caught_up() noexcept = 0;  // And then redo the open batch.
  // The session is being destroyed.
  virtual void drop_steps() noexcept = 0;
};

// How far a rank has come with the takeover that holds its world.
struct Hold {
  enum class Next : std::uint8_t { steps, caught_up, nothing };

  std::shared_ptr<const engine::TakeoverNews> news;  // Null unless the world is held.
  Next next = Next::steps;
  bool has_asked_to_go_back = false;
  bool is_newcomer = false;
  bool is_ahead = false;                // Of a newcomer, though the world may be free.
  std::uint64_t replays_ended = 0;      // Those that have freed the world.
  PendingCall* step = nullptr;          // It may be of a replay that is over, or be a redo.
  bool is_advancing = false;            // Some thread is in the layer.
  int waiting_threads = 0;              // For calls of the world.
  std::optional<std::string> bulletin;  // The last that a newcomer has posted while it was behind.
};

}  // namespace gridcast::client

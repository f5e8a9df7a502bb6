// One rank's process: its program on a fiber, and its line to the node.
#pragma once

#include <deque>

#include "checkpoint/partner_choices.hpp"
#include "sim/clock.hpp"
#include "sim/fiber.hpp"
#include "sim/node_results.hpp"
#include "sim/simulation.hpp"

namespace gridcast::sim {

// What a rank's process needs of the node that it runs on.
class HostNode {
 public:
  virtual ~HostNode() = default;

  virtual NodeId node() const = 0;
  virtual int incarnation() const = 0;
  virtual bool killed() const = 0;
  virtual void attach() = 0;
  virtual void command(engine::Slot slot, engine::Command command) = 0;
  virtual void zero(std::span<std::byte> bytes) = 0;
  virtual std::shared_ptr<client::ResultView> open_result(std::uint64_t key, std::size_t size,
                                                          engine::Slot slot) = 0;
  virtual checkpoint::ImageMemory& image_memory() = 0;
  virtual std::shared_ptr<checkpoint::PartnerChoices> partner_choices() = 0;
  virtual void exited(Rank rank, const std::optional<std::string>& exception) = 0;
};

class RankProcess final : public Process, public std::enable_shared_from_this<RankProcess> {
 public:
  RankProcess(HostNode& home, Clock& clock, engine::Slot slot, Rank rank,
              const RankProgram& program);

  void start() { wake_at(now()); }
  void notify(engine::Notice notice);
  // Once the home is killed: runs the program's destructors.
  void unwind();

  Communicator join() override;
  ProcessId id() const override { return {home_.node(), slot_}; }
  Rank rank() const override { return rank_; }
  int incarnation() const override { return home_.incarnation(); }
  Time now() const override { return clock_.now(); }
  void sleep(Duration duration) override;

 private:
  class Line;
  struct Killed {};
  struct NotNeeded {};

  void run(const RankProgram& program);
  void wake_at(Time time);
  void suspend();
  void call_attendant();

  HostNode& home_;
  Clock& clock_;
  engine::Slot slot_;
  Rank rank_;
  Fiber fiber_;
  std::deque<engine::Notice> notices_;
  std::function<bool()> attend_;  // It runs outside the fiber.
  bool is_attending_ = false;
  bool is_attendant_called_ = false;
  bool awaits_notice_ = false;
  bool was_not_needed_ = false;
};

}  // namespace gridcast::sim

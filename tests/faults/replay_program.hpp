// One life of one rank of a ReplayScript, on the public API. It writes a history.
//
// Every input follows from the state, and every output goes into it. So a wrong replay shows in the
// last state, which is compared with an undisturbed run's.
#pragma once

#include "../checkpoint_lines.hpp"
#include "replay_script.hpp"
#include "trade.hpp"

namespace gridcast::faults {

class ReplayProgram {
 public:
  // What the program has of the world around it, and tells whoever tests it.
  class Stage {
   public:
    virtual ~Stage() = default;
    virtual void write(const std::string& line) = 0;
    virtual void sleep(Duration duration) = 0;
    virtual void complain(const std::string& complaint) = 0;
    // Past the last timestep, `step` is their number, and the call is a plain save.
    virtual void on_beginning(int /*step*/) {}
    virtual void on_begun(int /*step*/, const Outcome& /*outcome*/) {}
    virtual void on_spoiling(int /*step*/) {}  // Just before it does so.
    // It has had one of the random rank's. One of a batch is provisional until the batch's end.
    virtual void on_random_number(int /*step*/, bool /*is_provisional*/) {}
    virtual void on_restored(const Outcome& /*outcome*/) {}
    virtual bool dies_soon() { return false; }  // If so, it does.
    // `restores` must be the same on all ranks, though it depends on the faults.
    virtual void on_result(Rank rank, std::uint64_t digest, std::uint64_t restores) = 0;
  };

  // `life` is new for each process.
  ReplayProgram(const ReplayScript& script, Communicator& world, Stage& stage, long life);

  // Gives the outcome of finish(), or the first that no restore mends.
  Outcome run();

 private:
  struct OpenCall;
  struct Model {
    int step = 0;
    std::uint64_t digest = 0;
    std::uint64_t restores = 0;
    std::vector<std::uint64_t> field;
  };

  RankState state();
  Model first_model() const;
  Outcome recover();
  Outcome find_team();
  Outcome use_team();
  Outcome work();
  Outcome begin_timestep(const DrawnTimestep& timestep);
  Outcome make_calls(const DrawnTimestep& timestep);
  Outcome make_calls(std::span<const TimestepCall> calls);
  Outcome make_batch(std::span<const TimestepCall> calls);
  Outcome tell(const Outcome& outcome, std::uint64_t gave, std::uint64_t got);
  Outcome spoil(Spoiler spoiler);
  Outcome trade(bool crosses_a_save);
  Outcome share_random_numbers();
  std::uint64_t random_number() const;
  std::unique_ptr<OpenCall> spell(const TimestepCall& drawn) const;
  Outcome make(OpenCall& open, const TimestepCall& drawn);
  Outcome take_in(const OpenCall& open, const Outcome& outcome);

  const ReplayScript& script_;
  Communicator& world_;
  Stage& stage_;
  CheckpointLines lines_;
  Trader trader_;
  std::optional<MessageTrade> overtaken_;  // By a death. Its requests stay open over the restore.
  Model model_;
  std::optional<Communicator> row_;
  std::optional<Communicator> team_;
  bool has_sought_team_ = false;
  std::optional<std::pair<std::uint64_t, std::uint64_t>> batch_;  // What it has given and got.
  std::uint64_t shared_in_batch_ = 0;
};

}  // namespace gridcast::faults

// A model whose timesteps are replayable, in batches or not. Each ends with a *tally*, an allgather
// of a word that follows from all that its rank was ever given. The option `habit` makes it one
// that may not be replayed, on or beside the rank `odd_rank`:
//
//   random   that rank's word is new in each life
//   calls    all tally once more after each restore, and that rank's word is always 0
//   changes  all count their restores in the state, and that rank's word is always 0
#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <thread>

#include "line.hpp"
#include "step_call.hpp"

namespace audit {

class Replayed {
 public:
  using Error = gridcast::Error;

  Replayed(gridcast::Communicator world, const auto& options, int file)
      : world_(std::move(world)),
        folder_(options.folder),
        habit_(options.text("habit")),
        is_odd_(std::cmp_equal(options.number("odd_rank"), world_.rank())),
        seed_(options.number("seed")),
        least_steps_(options.number("least_steps")),
        work_(options.number("work_us")),
        field_(options.number("state_words")),
        file_(file) {
    std::ifstream script(folder_ / "script");
    for (ScriptLine line;
         script >> line.index >> line.turn >> line.op >> line.comm >> line.count >> line.root;) {
      if (line.comm == "world") turns_[line.turn].push_back(line);
    }
  }

  static Error run_without_checkpoints() { return Error::refused; }
  // Gives `none` once the job is over, or else what ended the incarnation.
  Error run_with_checkpoints() {
    for (;;) {
      Error error = restore();
      if (error == Error::none && habit_ == "changes") ++head_.restores;
      if (error == Error::none && habit_ == "calls") error = tally();
      for (first_step_ = head_.step; error == Error::none && head_.step < last_step();)
        error = timestep();
      if (error == Error::none) error = note("saved", world_.save(state()));
      if (error == Error::none) {
        AuditLine(file_, "finishing")("pid", ::getpid());
        error = note("finished", world_.finish());
      }
      if (error != Error::restore_needed) return error;
    }
  }

 private:
  struct Head {
    std::uint64_t step = 0;
    std::uint64_t restores = 0;
  };

  gridcast::RankState state() { return {{"head", head_}, {"field", field_}}; }

  AuditLine& describe(AuditLine&& line, const gridcast::Outcome& outcome) const {
    line("seq", outcome.sequence())("error", name(outcome.error()))("step", head_.step);
    return line("members", runs(outcome.members()))("provisional", outcome.provisional());
  }
  Error note(std::string_view event, const gridcast::Outcome& outcome) const {
    describe({file_, event}, outcome)("field", digest_of_words(field_))("restores", head_.restores);
    return outcome.error();
  }

  Error restore() {
    const gridcast::Outcome outcome = world_.restore(state());
    describe({file_, "restore"}, outcome)("alone",
                                          outcome && world_.next_sequence() <= outcome.sequence());
    if (outcome.error() != Error::no_checkpoint && outcome.error() != Error::state_lost)
      return outcome.error();
    head_ = {};
    std::ranges::fill(field_, world_.rank());
    return note("saved", world_.start_over(state()));
  }

  // No input may depend on when the job is told to stop. So a rank that is not replaying names a
  // timestep that none has reached.
  std::uint64_t last_step() const {
    std::error_code none;
    const std::string named = std::filesystem::read_symlink(folder_ / "last", none);
    return none ? UINT64_MAX : std::stoull(named);
  }
  void name_last_step_if_told() const {
    std::error_code is_named;
    if (std::filesystem::exists(folder_ / "stop"))
      std::filesystem::create_symlink(std::to_string(std::max(head_.step + 3, least_steps_)),
                                      folder_ / "last", is_named);
  }

  Error timestep() {
    const gridcast::Outcome begun = world_.begin_timestep(state(), gridcast::replayable);
    if (note("begun", begun) != Error::none) return begun.error();
    if (begun.saved() && head_.step != first_step_) name_last_step_if_told();
    std::this_thread::sleep_for(std::chrono::microseconds(Dice(now_ns()).below(1 + work_)));
    Dice dice(mix(seed_) + head_.step);
    std::optional<gridcast::Batch> batch;
    if (!dice.one_in(3)) batch.emplace(world_.begin_batch());
    Error error = tally();
    for (const ScriptLine& line : turns_[head_.step % 5]) {
      if (error == Error::none) error = make(line, /*as_request=*/dice.one_in(3));
    }
    if (error == Error::none) error = tally();
    if (batch) error = note("batch", batch->end());
    if (error == Error::none) ++head_.step;
    return error;
  }

  void absorb(std::uint64_t given) {
    for (std::uint64_t& word : field_) word = given = mix(word + given);
  }

  Error make(const ScriptLine& asked, bool as_request) {
    StepCall call(asked, world_);
    const gridcast::Outcome outcome =
        as_request ? world_.start(call.call()).wait() : world_.run(call.call());
    describe({file_, "call"}, outcome)("index", asked.index)("output", call.output())("total",
                                                                                      call.total());
    absorb(call.output());
    return outcome.error();
  }

  Error tally() {
    std::array<std::uint64_t, 1> mine{field_.back()};
    if (is_odd_ && !habit_.empty()) mine[0] = habit_ == "random" ? mix(born_at_ + head_.step) : 0;
    std::vector<std::uint64_t> all(world_.size());
    const gridcast::Outcome outcome = world_.allgather(mine, all);
    describe({file_, outcome.provisional() ? "tally" : "vote"}, outcome)("gave", mine[0])("got",
                                                                                          all);
    if (habit_.empty()) absorb(digest_of_words(all));
    return outcome.error();
  }

  gridcast::Communicator world_;
  const std::filesystem::path folder_;
  const std::string habit_;
  const bool is_odd_;
  const std::uint64_t seed_;
  const std::uint64_t least_steps_;
  const std::uint64_t work_;
  const std::int64_t born_at_ = now_ns();
  std::map<std::uint64_t, std::vector<ScriptLine>> turns_;
  Head head_;
  std::vector<std::uint64_t> field_;
  std::uint64_t first_step_ = 0;
  int file_;
};

}  // namespace audit

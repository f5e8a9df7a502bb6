// A model as the documents tell users to write one: timesteps, in batches or not, with saves and
// restores. It records every outcome, and digests of what it got, saved and was given back.
//
// usage: stepper FOLDER KEY=VALUE...   With messages=1, it runs the model of courier.hpp instead,
// and with replays=1 that of replayed.hpp.
#include <fcntl.h>

#include <deque>
#include <filesystem>
#include <fstream>
#include <map>
#include <thread>

#include "courier.hpp"
#include "line.hpp"
#include "replayed.hpp"
#include "step_call.hpp"

namespace audit {
namespace {

using gridcast::Communicator;
using gridcast::Error;
using gridcast::Outcome;

constexpr int kLastSaves = 5;  // In a row, so that ranks have had every chance to go home.

enum class Manner : std::uint8_t { blocking, requests, batch, batch_of_requests };
enum class Spoiling : std::uint8_t { none, abandon, mismatch, save };

struct StepperOptions {
  std::filesystem::path folder;
  std::map<std::string, std::string> values;
  std::string text(const std::string& key) const {
    return values.contains(key) ? values.at(key) : "";
  }
  std::uint64_t number(const std::string& key) const { return std::stoull("0" + text(key)); }
};

class Stepper {
 public:
  Stepper(Communicator world, const StepperOptions& options, int file)
      : world_(std::move(world)), options_(options), file_(file) {
    std::ifstream script(options.folder / "script");
    for (ScriptLine line;
         script >> line.index >> line.turn >> line.op >> line.comm >> line.count >> line.root;) {
      turns_[line.turn].push_back(line);
    }
    begin_afresh();
  }

  // These two give `none` once the job is over, or else what ended the incarnation.
  Error run_without_checkpoints() {
    for (;;) {
      head_.step = world_.next_sequence();
      const Error error = timestep(false);
      if (gridcast::needs_rejoin(error) || (error == Error::none && stops_)) return error;
    }
  }

  Error run_with_checkpoints() {
    if (world_.rejoined()) note("probe", world_, world_.barrier());
    for (;;) {
      Error error = restore();
      if (error == Error::no_checkpoint || error == Error::state_lost) {
        begin_afresh();
        error = save("start_over");
      }
      if (error == Error::none) error = find_rows();
      for (stops_ = false; error == Error::none && !stops_;) error = step_and_save();
      for (int turn = 0; turn < kLastSaves && error == Error::none; ++turn) error = save("save");
      if (error == Error::none) error = flush();
      if (error == Error::none) error = finish_job();
      if (error != Error::restore_needed) return error;
    }
  }

 private:
  struct Head {
    std::uint64_t step = 0;
    std::array<std::uint64_t, 2> save{};  // The attempt, and the save's number on the world.
    std::int64_t nonce = 0;               // No two saves are equal, even of the same step.
  };

  gridcast::RankState state() { return {{"head", head_}, {"field", field_}}; }

  void begin_afresh() {
    head_ = {};
    field_.assign(options_.number("state_words") + world_.rank() % 3, world_.rank());
  }

  void describe(AuditLine& line, const Communicator& comm, const Outcome& outcome) const {
    std::vector<Rank> members = outcome.members();
    // A failure in a batch is the batch's, in the world's ranks.
    const Communicator& of = outcome.provisional() && !outcome ? world_ : comm;
    for (Rank& rank : members) rank = of.world_rank(rank);
    line("comm", comm.name())("seq", outcome.sequence())("error", name(outcome.error()));
    line("members", runs(members))("step", head_.step)("provisional", outcome.provisional());
    if (outcome) return;
    line("left", runs(outcome.left()))("came", runs(outcome.came()));
    line("culprits", runs(outcome.culprits()));
    std::string reason = outcome.reason();
    std::erase_if(reason, [](char each) { return each == '"' || each == '\\' || each < ' '; });
    line("reason", reason);
  }

  Error note(std::string_view event, const Communicator& comm, const Outcome& outcome) const {
    AuditLine line(file_, event);
    describe(line, comm, outcome);
    return outcome.error();
  }

  void describe_state(AuditLine& line) const {
    line("save", head_.save)("nonce", head_.nonce)("field", digest_of_words(field_));
  }

  void describe_map(AuditLine& line) const {
    const gridcast::Statistics statistics = world_.statistics();
    std::uint64_t conflicts = 0;
    for (const auto& link : statistics.links) conflicts += link.conflicts;
    line("conflicts", conflicts)("moves", statistics.moves)("dead", statistics.dead_nodes);
  }

  Error restore() {
    head_.nonce = -now_ns();  // Whatever a restore leaves unwritten then shows.
    for (std::uint64_t& word : field_) word = ~word + 1;
    const Head before = head_;
    const std::uint32_t field = digest_of_words(field_);
    const Outcome outcome = world_.restore(state());
    AuditLine line(file_, "restore");
    describe(line, world_, outcome);
    describe_state(line);
    line("untouched", before.nonce == head_.nonce && field == digest_of_words(field_));
    line("next", world_.next_sequence());
    return outcome.error();
  }

  void announce_save(std::string_view kind) {
    head_.save = {options_.number("attempt"), world_.next_sequence()};
    head_.nonce = now_ns();
    AuditLine line(file_, "saving");
    describe_state(line("kind", kind)("step", head_.step));
  }

  Error note_save(std::string_view kind, const Outcome& outcome) {
    AuditLine line(file_, "saved");
    describe(line("kind", kind)("save", head_.save), world_, outcome);
    describe_map(line);
    return outcome.error();
  }

  Error save(std::string_view kind) {
    announce_save(kind);
    return note_save(kind, kind == "save" ? world_.save(state()) : world_.start_over(state()));
  }

  Error flush() {
    const Outcome outcome = world_.flush();
    AuditLine line(file_, "flushed");
    describe(line("save", head_.save), world_, outcome);
    return outcome.error();
  }

  Error finish_job() {
    AuditLine(file_, "finishing")("pid", ::getpid());
    return note("finished", world_, world_.finish());
  }

  Error find_rows() {
    if (!rows_) rows_ = world_.reopen("rows");
    if (rows_) return Error::none;
    const gridcast::Split split = world_.split_rows();
    rows_ = split.communicator;
    return note("split", world_, split.outcome);
  }

  Error begin_and_step(bool is_replayable) {
    announce_save("save");
    const Outcome outcome = world_.begin_timestep(
        state(), is_replayable ? gridcast::replayable : gridcast::Timestep::ordinary);
    if (outcome && !outcome.saved()) {
      AuditLine line(file_, "unsaved");
      describe(line("save", head_.save), world_, outcome);
    } else if (const Error error = note_save("save", outcome); error != Error::none) {
      return error;
    }
    return timestep(true);
  }

  Error step_and_save() {
    Dice dice(options_.number("seed") + mix(world_.next_sequence()));
    if (options_.number("saves_are_timed") != 0) return begin_and_step(dice.one_in(2));
    if (!dice.one_in(options_.number("save_every"))) return timestep(true);
    if (!dice.one_in(3) || options_.number("saves_block") != 0) {
      Error error = save("save");
      if (error == Error::none && dice.one_in(4)) error = flush();
      if (error == Error::none) error = timestep(true);
      return error == Error::none && dice.one_in(12) ? Error::restore_needed : error;
    }
    announce_save("start_save");
    gridcast::Request request = world_.start_save(state());
    head_.nonce = 0;  // The state may change at once.
    for (std::uint64_t& word : field_) word = ~word;
    std::this_thread::yield();
    for (std::uint64_t& word : field_) word = ~word;
    const Error stepped = timestep(true);
    const Error saved = note_save("start_save", request.wait());
    return stepped != Error::none ? stepped : saved;
  }

  // How it is made follows from its number, so a step that is redone is made in another manner.
  Error timestep(bool keeps_state) {
    Dice dice(mix(options_.number("seed")) + world_.next_sequence());
    const auto manner = static_cast<Manner>(keeps_state ? dice.below(4) : 2 + dice.below(2));
    const auto spoiling = manner >= Manner::batch && dice.one_in(options_.number("spoil_every"))
                              ? static_cast<Spoiling>(1 + dice.below(keeps_state ? 3 : 2))
                              : Spoiling::none;
    const std::vector<ScriptLine>& lines = turns_.at(head_.step % turns_.size());
    const Rank deviant = static_cast<Rank>(dice.below(world_.size()));
    const std::size_t spoil_at = dice.below(lines.size());
    std::this_thread::sleep_for(
        std::chrono::microseconds(Dice(now_ns()).below(1 + options_.number("work_us"))));

    const gridcast::Sequence number = world_.next_sequence();
    std::optional<gridcast::Batch> batch;
    if (manner >= Manner::batch) batch.emplace(world_.begin_batch());
    Step step{.batch = batch ? static_cast<std::int64_t>(number) : -1};
    bool abandons = false;
    for (std::size_t at = 0; at < lines.size() && !abandons; ++at) {
      if (at == spoil_at && deviant == world_.rank() && spoiling != Spoiling::none) {
        abandons = spoiling == Spoiling::abandon;
        deviate(spoiling);
        if (spoiling != Spoiling::save) continue;
      }
      if (lines[at].comm == "rows" && (!keeps_state || spoiling != Spoiling::none)) continue;
      make(step, lines[at], manner == Manner::requests || manner == Manner::batch_of_requests);
    }
    std::array<std::int64_t, 1> stops{std::filesystem::exists(options_.folder / "stop")};
    std::optional<Outcome> vote;
    if (!abandons) vote = world_.allreduce(stops, stops, Op::min);
    for (auto& [call, request] : step.open) finish(step, *call, request.wait());
    if (vote) step.fails_with(vote->error());
    if (batch) {
      const Outcome outcome = abandons ? batch->abandon() : batch->end();
      AuditLine line(file_, "batch");
      describe(line("batch", number), world_, outcome);
      line("spoiling", static_cast<int>(spoiling))("deviant", deviant);
      line("kept", std::ranges::all_of(step.given, [](const auto& each) {
             return each.first->output() == each.second;
           }));
      describe_map(line);
      const bool is_expected =
          outcome.error() == Error::refused || outcome.error() == Error::mismatch;
      if (spoiling != Spoiling::none && is_expected) return stops_ = false, Error::none;
      step.fails_with(outcome.error());
    } else {
      note("vote", world_, *vote);
    }
    if (step.error != Error::none) return step.error;
    stops_ = stops[0] != 0 && std::ssize(vote->members()) == world_.size();
    std::uint64_t all = 0;
    for (const auto& [call, output] : step.given) all += mix(mix(call->line().index) + output);
    for (std::uint64_t& word : field_) word = all = word * 3 + all + 1;
    ++head_.step;
    return Error::none;
  }

  struct Step {
    std::int64_t batch = -1;
    std::deque<StepCall> calls = {};
    std::vector<std::pair<StepCall*, gridcast::Request>> open = {};
    std::vector<std::pair<StepCall*, std::uint32_t>> given = {};
    Error error = Error::none;
    void fails_with(Error next) {
      if (error == Error::none || gridcast::needs_rejoin(next)) error = next;
    }
  };

  void deviate(Spoiling spoiling) {
    std::array<std::int32_t, 7> odd{};
    if (spoiling == Spoiling::mismatch) world_.allreduce(odd, odd, Op::max).error();
    if (spoiling == Spoiling::save) note("save_in_batch", world_, world_.save(state()));
  }

  Communicator& comm_of(const ScriptLine& line) { return line.comm == "rows" ? *rows_ : world_; }

  void make(Step& step, const ScriptLine& line, bool as_request) {
    Communicator& comm = comm_of(line);
    StepCall& call = step.calls.emplace_back(line, comm);
    if (as_request) {
      step.open.emplace_back(&call, comm.start(call.call()));
    } else {
      finish(step, call, comm.run(call.call()));
    }
  }

  void finish(Step& step, StepCall& call, const Outcome& outcome) {
    AuditLine line(file_, "call");
    describe(line("index", call.line().index), comm_of(call.line()), outcome);
    line("batch", step.batch)("output", call.output());
    line("intact", call.is_intact())("zeroed", call.is_zeroed())("total", call.total());
    line("algorithm", outcome.algorithm());
    step.given.emplace_back(&call, call.output());
    step.fails_with(outcome.error());
  }

  Communicator world_;
  std::optional<Communicator> rows_;
  const StepperOptions& options_;
  int file_;
  std::map<std::uint64_t, std::vector<ScriptLine>> turns_;
  Head head_;
  std::vector<std::uint64_t> field_;
  bool stops_ = false;
};

template <class Model>
int take_part(const StepperOptions& options, const std::string& process) {
  int start = 0;
  const auto path = [&] {
    return options.folder / (process + "." + std::to_string(start) + ".jsonl");
  };
  while (std::filesystem::exists(path())) ++start;
  const int file = ::open(path().c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  gridcast::JoinOptions join;
  const std::string strike = options.text("strike." + process + "." + std::to_string(start));
  if (!strike.empty()) join.settings["strike"] = strike;
  try {
    for (Communicator world = gridcast::join(join);; world = world.rejoin()) {
      AuditLine(file, "joined")("rejoined", world.rejoined())("me", world.rank())("pid",
                                                                                  ::getpid());
      Model stepper(world, options, file);
      const Error error = options.number("state_words") != 0 ? stepper.run_with_checkpoints()
                                                             : stepper.run_without_checkpoints();
      AuditLine(file, "ended")("error", name(error))("pid", ::getpid());
      if (error == Error::none || error == Error::stopped) return 0;
      if (!gridcast::needs_rejoin(error)) gridcast::abort(3);
      if (options.number("has_spares") != 0) return 1;
    }
  } catch (const gridcast::JoinError& error) {
    AuditLine(file, "refused")("message", error.what())("pid", ::getpid());
    return 1;
  }
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  audit::StepperOptions options{.folder = argv[1], .values = {}};
  for (const std::string argument : std::span(argv + 2, argc - 2)) {
    const std::size_t equals = argument.find('=');
    options.values[argument.substr(0, equals)] = argument.substr(equals + 1);
  }
  const char* process = std::getenv("GRIDCAST_PROCESS");
  if (process == nullptr) process = std::getenv("GRIDCAST_RANK");
  if (options.number("replays") != 0) return audit::take_part<audit::Replayed>(options, process);
  return options.number("messages") != 0 ? audit::take_part<audit::Courier>(options, process)
                                         : audit::take_part<audit::Stepper>(options, process);
}

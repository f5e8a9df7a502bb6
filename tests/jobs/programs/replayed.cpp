// Eight replayable timesteps, each with every kind of collective of the world. Its arguments:
//
//   RANK@STEP.CALL   that rank dies once, just before that call. Call 0 is begin_timestep().
//   +RANK@STEP.CALL  likewise, but it is the rank's newcomer that dies
//   RANK@STEP.0!     it dies in the middle of that call's save, as the library reads its state
//   RANK@STEP.CALL?  it only stops there
//   holdRANK@STEP.CALL  it waits there, while there is a file called `hold`
//   any other word   a habit, which has() names below
//
// Each life says where it begins and with what it ends. The result is a hash of all that the rank
// was given.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <numeric>
#include <thread>

namespace {

using gridcast::Call;
using gridcast::Collective;
using gridcast::Communicator;
using gridcast::Outcome;
using Words = std::vector<std::uint64_t>;

constexpr int kTimesteps = 8;

void sleep_until_stopped(const std::stop_token& stop) {
  while (!stop.stop_requested()) std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

void booby_trap(void* address) {
  const auto page = static_cast<std::size_t>(::getpagesize());
  (void)std::signal(SIGSEGV, SIG_DFL);
  ::prctl(PR_SET_DUMPABLE, 0);
  ::mprotect(static_cast<char*>(address) - reinterpret_cast<std::uintptr_t>(address) % page, page,
             PROT_NONE);
}

class Model {
 public:
  Model(Communicator world, std::vector<std::string> arguments)
      : world_(std::move(world)), arguments_(std::move(arguments)) {}

  int run() {
    std::jthread other;
    if (has("threads")) other = std::jthread(sleep_until_stopped);
    const auto begin = [this] { field_[0] = static_cast<std::uint64_t>(world_.rank()); };
    const Outcome end =
        world_.survive([this] { return state(); }, begin, [this] { return work(); });
    if (!end) say("ended with " + end.message());
    return end || end.error() == gridcast::Error::moved ? 0 : 1;
  }

 private:
  gridcast::RankState state() { return {{"step", step_}, {"field", field_}}; }
  bool has(const std::string& word) const { return std::ranges::count(arguments_, word) > 0; }
  bool newcomer_has(const std::string& habit) const { return world_.rejoined() && has(habit); }
  void say(const std::string& words) {
    std::cout << "rank " + std::to_string(world_.rank()) + " " + words + ".\n" << std::flush;
  }

  std::string moment_in_run() const { return std::to_string(step_) + "." + std::to_string(call_); }
  void pass_moment() {
    ++call_;
    const std::string moment =
        (world_.rejoined() ? "+" : "") + std::to_string(world_.rank()) + "@" + moment_in_run();
    const auto is_due = [this](const std::string& word) {
      return has(word) && ::open(word.c_str(), O_CREAT | O_EXCL | O_CLOEXEC, 0600) >= 0;
    };
    if (is_due(moment)) (void)std::raise(SIGKILL);
    if (is_due(moment + "!")) booby_trap(&field_[field_.size() * 3 / 4]);
    if (is_due("hold" + moment)) {
      say("holds");
      while (::access("hold", F_OK) == 0) std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
    if (!is_due(moment + "?")) return;
    say("stops " + std::to_string(::getpid()));
    ::kill(::getpid(), SIGSTOP);
  }

  Words input(std::size_t count) const {
    Words words(count);
    for (std::size_t at = 0; at < count; ++at) words[at] = (field_[0] + at) * 0x9e3779b97f4a7c15U;
    return words;
  }
  void absorb(const Words& words) {
    for (const std::uint64_t word : words) field_[0] = (field_[0] ^ word) * 0x100000001b3U + 1;
    field_[1 + field_[0] % (field_.size() - 1)] += field_[0];
  }

  Outcome make(const Call& call) {
    if (!has("polls")) return world_.run(call);
    gridcast::Request request = world_.start(call);
    for (;; std::this_thread::sleep_for(std::chrono::microseconds(200))) {
      if (const std::optional<Outcome> outcome = request.test()) return *outcome;
    }
  }

  // Unless an earlier call has failed. With no `outputs`, the call is in place.
  void call(std::size_t inputs, std::optional<std::size_t> outputs,
            const std::function<Call(Words&, Words&)>& spell) {
    if (!outcome_) return;
    pass_moment();
    Words in = input(inputs);
    const bool differs = newcomer_has("differs") || newcomer_has("differs_at_" + moment_in_run());
    if (differs && !has_restored_twice_) in.assign(inputs, 7);
    Words out(outputs.value_or(0));
    outcome_ = make(spell(in, outputs ? out : in));
    if (!outcome_) say("failed in " + std::to_string(outcome_.sequence()));
    if (!outcome_) return;
    absorb(outputs ? out : in);
    if (outcome_.sequence() + 1 != world_.next_sequence()) say("is out of step");
  }
  void plain(Collective collective, std::size_t inputs, std::optional<std::size_t> outputs,
             gridcast::Counts counts = {}) {
    call(inputs, outputs, [&](Words& in, Words& out) {
      Call made = Communicator::typed(collective, in, out);
      made.counts = counts;
      return made;
    });
  }

  void shared_results() {
    const auto ranks = static_cast<std::size_t>(world_.size());
    plain(Collective::broadcast, 30'000, std::nullopt);
    plain(Collective::allreduce, 20'000, std::nullopt);
    plain(Collective::allgather, 50, 50 * ranks);
    plain(Collective::reduce, 300, 300);
    call(9, 9, [](Words& in, Words& out) {
      const auto either = [](std::uint64_t left, std::uint64_t right) { return left ^ right; };
      return Communicator::typed(Collective::allreduce, in, out, 0, {},
                                 gridcast::custom<std::uint64_t>(either));
    });
    call(0, 0, [](Words& /*in*/, Words& /*out*/) { return Call(); });
    plain(Collective::reduce_scatter, 40 * ranks, 40);
  }

  void blocks() {
    const auto ranks = static_cast<std::size_t>(world_.size());
    std::vector<std::size_t> counts(ranks);
    std::iota(counts.begin(), counts.end(), 0);
    plain(Collective::scatter, 1000 * ranks, 1000);
    plain(Collective::gather, counts[world_.rank()], ranks * (ranks - 1) / 2, counts);
    if (has("long_gather")) plain(Collective::gather, 7500, 7500 * ranks);
    if (has("only_with_the_root")) return;
    plain(Collective::halo, 400, 400);
    plain(Collective::alltoall, 3 * ranks, std::nullopt);
    const int next = (world_.rank() + 1) % world_.size();
    const int last = (world_.rank() + world_.size() - 1) % world_.size();
    const gridcast::Pattern ring{.sends = {{next, 5}, {last, 2}, {next, 6}},
                                 .receives = {{next, 2}, {last, 5}, {last, 6}}};
    call(13, 13, [&](Words& in, Words& out) { return Communicator::typed(ring, in, out); });
  }

  // From rank 4 to rank 5, which receives it only after a call of the world.
  void pass_a_message() {
    Words word = input(1);
    if (!outcome_) return;
    if (world_.rank() == 4) outcome_ = world_.send(word, 5);
    if (outcome_) outcome_ = world_.barrier();
    if (outcome_ && world_.rank() == 5) outcome_ = world_.receive(word, 4);
    if (outcome_) absorb(word);
  }

  void sum_over_column() {
    if (step_ > 1) columns_ = world_.reopen("columns");
    if (step_ == 1) columns_ = world_.split_columns().communicator;
    Words word = input(1);
    outcome_ = columns_.value().allreduce(word, word, gridcast::Op::sum);
    absorb(word);
  }

  void sum_over_row_in_a_batch() {
    if (step_ == 0) rows_ = world_.split_rows().communicator;
    if (step_ > 0) rows_ = world_.reopen("rows");
    Words word = input(1);
    outcome_ = world_.batch([&] { (void)rows_.value().allreduce(word, word, gridcast::Op::sum); });
    absorb(word);
  }

  // In a batch, none of these waits for a commit.
  void solver() {
    for (int iteration = 0; iteration < 2; ++iteration) {
      plain(Collective::halo, 40, 40);
      plain(Collective::allreduce, 2, std::nullopt);
    }
    plain(Collective::broadcast, 5, std::nullopt);
  }

  void batch_of_all_calls() {
    gridcast::Batch batch = world_.begin_batch();
    shared_results();
    blocks();
    solver();
    if (has("middling_broadcast")) {  // Its best algorithm depends on where the ranks are.
      call(400, std::nullopt, [](Words& in, Words& out) {
        return Communicator::typed(Collective::broadcast, in, out, 3);
      });
    }
    if (outcome_) pass_moment();
    if (outcome_ && newcomer_has("abandons") && !has_restored_twice_) outcome_ = batch.abandon();
    if (outcome_ && newcomer_has("drops") && !has_restored_twice_) {
      { const gridcast::Batch dropped = std::move(batch); }
      outcome_ = world_.barrier();
      return;
    }
    if (outcome_) outcome_ = batch.end();
    if (outcome_ && step_ == 4) say("committed " + std::to_string(outcome_.sequence()));
  }

  void timestep() {
    call_ = -1;
    pass_moment();
    const bool declares = !has("undeclared") || step_ != 4 || world_.rank() != 2;
    outcome_ = world_.begin_timestep(
        state(), declares ? gridcast::replayable : gridcast::Timestep::ordinary);
    if (outcome_.saved() && world_.rank() == 0) say("saved " + std::to_string(step_));
    if (outcome_ && has("batches")) return batch_of_all_calls();
    shared_results();
    if (has("long_sum")) plain(Collective::allreduce, 50'003, 50'003);
    if (has("message_at_" + std::to_string(step_))) pass_a_message();
    blocks();
    if (outcome_ && has("batch_on_a_row")) sum_over_row_in_a_batch();
    if (outcome_ && has("rows")) outcome_ = world_.split_rows().outcome;
    if (outcome_ && has("columns_at_1_and_7") && step_ % 6 == 1) sum_over_column();
  }

  Outcome work() {
    say("from " + std::to_string(step_));
    const bool is_first = !std::exchange(has_restored_, true);
    has_restored_twice_ = !is_first;
    outcome_ = {};
    if (has("barrier_first")) outcome_ = world_.barrier();
    if (newcomer_has("changes_state") && is_first) ++field_.back();
    while (outcome_ && step_ < kTimesteps) {
      timestep();
      if (outcome_) ++step_;
    }
    call_ = -1;
    if (outcome_) pass_moment();
    if (outcome_) outcome_ = world_.save(state());
    if (outcome_) say("result " + std::to_string(std::reduce(field_.begin(), field_.end())));
    if (outcome_) say("successes " + std::to_string(world_.successes()));
    return outcome_;
  }

  Communicator world_;
  const std::vector<std::string> arguments_;
  int step_ = 0;
  Words field_ = Words(50'000);
  int call_ = 0;
  bool has_restored_ = false;
  bool has_restored_twice_ = false;
  Outcome outcome_;
  std::optional<Communicator> columns_;
  std::optional<Communicator> rows_;
};

}  // namespace

int main(int count, char** arguments) {
  return Model(gridcast::join(), {arguments + 1, arguments + count}).run();
}

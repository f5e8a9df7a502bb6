// usage: pairs_up_anew HOW SAVES FLUSH VICTIM...
//
// Ranks sum in pairs for eight steps, and pair up anew before step 4. The victims die before
// step 6. HOW is `split`, `subgroup`, `named` for a subgroup that each step names and reopens if it
// can, or `remade` for one that it makes in any case. SAVES lists the steps after which they save,
// as digits. After step FLUSH they flush too. A rank that sums with the wrong mate fails.
#include <csignal>
#include <gridcast/gridcast.hpp>
#include <iostream>
#include <string>

namespace {

using gridcast::Communicator;
using gridcast::Error;
using gridcast::Outcome;

class Model {
 public:
  explicit Model(std::span<char*> words) : how_(words[1]), saves_(words[2]), flush_(words[3]) {
    for (const char* const victim : words.subspan(4))
      is_victim_ = is_victim_ || (std::stoi(victim) == world_.rank() && !world_.rejoined());
  }

  Outcome run() {
    for (;;) {
      Outcome outcome = world_.restore({{"step", step_}});
      if (outcome) say("restored step " + std::to_string(step_));
      if (outcome.error() == Error::state_lost) say("starts over");
      if (outcome.error() == Error::no_checkpoint || outcome.error() == Error::state_lost)
        outcome = world_.start_over({{"step", step_ = 0}});
      if (outcome) outcome = work();
      if (outcome) outcome = world_.finish();
      if (outcome.error() != Error::restore_needed) return outcome;
    }
  }

 private:
  void say(const std::string& text) {
    if (world_.rank() == world_.size() - 1) std::cout << text << std::endl;
  }
  int mate() const { return world_.rank() ^ (step_ < 4 ? 1 : 2); }
  bool names_each_step() const { return how_ == "named" || how_ == "remade"; }
  std::string name() const { return names_each_step() ? "pair" + std::to_string(step_) : "pair"; }

  Outcome pair_up(Communicator& all, bool may_reopen) {
    if (may_reopen) pair_ = all.reopen(name());
    if (may_reopen && pair_) {
      say("reopened");
      return {};
    }
    const std::array ranks{std::min(all.rank(), mate()), std::max(all.rank(), mate())};
    const gridcast::Split made =
        how_ == "split" ? all.split(name(), ranks[0]) : all.subgroup(name(), ranks);
    pair_ = made.communicator;
    return made.outcome;
  }

  Outcome timestep(Communicator& all) {
    if (is_victim_ && step_ == 6) std::raise(SIGKILL);
    std::array sum{world_.rank()};
    Outcome outcome = pair_.value().allreduce(sum, sum, gridcast::Op::sum);
    if (outcome && sum[0] != world_.rank() + mate()) {
      std::cout << "has the wrong mate in step " << step_ << std::endl;
      std::exit(1);
    }
    if (!outcome) return outcome;
    const std::string done = std::to_string(++step_);
    if (step_ == 4 || names_each_step()) outcome = pair_up(all, how_ == "named");
    if (outcome && saves_.find(done) != std::string::npos) outcome = world_.save({{"step", step_}});
    if (outcome && flush_ == done) outcome = world_.flush();
    return outcome ? world_.barrier() : outcome;
  }

  Outcome work() {
    if (!all_) all_ = world_.reopen("all");
    if (!all_) {
      const gridcast::Split made = world_.duplicate("all");
      if (!made.communicator) return made.outcome;
      all_ = made.communicator;
    }
    Outcome outcome = pair_up(all_.value(), how_ != "remade");
    while (outcome && step_ < 8) outcome = timestep(all_.value());
    return outcome;
  }

  Communicator world_ = gridcast::join();
  std::string how_;
  std::string saves_;
  std::string flush_;
  bool is_victim_ = false;
  int step_ = 0;
  std::optional<Communicator> all_;  // It is kept across restores.
  std::optional<Communicator> pair_;
};

}  // namespace

int main(int count, char** words) {
  const Outcome outcome = Model(std::span(words, count)).run();
  if (!outcome) std::cout << outcome << std::endl;
  return outcome ? 0 : 1;
}

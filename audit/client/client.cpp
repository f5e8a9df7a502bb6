// A rank that keeps several communicators busy, each from its own thread, and comes back after an
// eviction or a restart. usage: client FOLDER KEY=VALUE...  (job.py explains the keys.)
#include <fcntl.h>
#include <malloc.h>
#include <sys/time.h>

#include <atomic>
#include <cfenv>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <numeric>

#include "bad_wire.hpp"
#include "caller.hpp"
#include "footprint.hpp"

namespace audit {
namespace {

constexpr Sequence kVoteEvery = 8;
constexpr Sequence kSubgroupEvery = 3;
constexpr Sequence kNestedSubgroupEvery = 11;
constexpr Sequence kCallsOfABriefSplit = 3;

struct Options {
  std::filesystem::path folder;
  std::map<std::string, std::string> values;

  std::string text(const std::string& key) const {
    return values.contains(key) ? values.at(key) : "";
  }
  std::uint64_t number(const std::string& key) const {
    return values.contains(key) ? std::stoull(values.at(key)) : 0;
  }
  std::vector<std::string> words(const std::string& key) const {
    std::vector<std::string> found;
    std::istringstream list(text(key));
    for (std::string word; std::getline(list, word, ',');) found.push_back(word);
    return found;
  }
  std::vector<Rank> ranks(const std::string& key) const {
    std::vector<Rank> found;
    for (const std::string& word : words(key)) found.push_back(std::stoi(word));
    return found;
  }
  std::vector<Collective> collectives(const std::string& key) const {
    std::vector<Collective> found;
    for (const std::string& word : words(key)) {
      int number = 0;
      while (name(static_cast<Collective>(number)) != word) ++number;
      found.push_back(static_cast<Collective>(number));
    }
    return found;
  }
};

class Incarnation {
 public:
  Incarnation(const Communicator& world, const Options& options, int file)
      : options_(options),
        file_(file),
        world_(caller(world, true)),
        lasting_(options.words("splits")) {}

  // False if it was evicted.
  bool run() {
    for (const std::string& name : lasting_) start_thread(world_->comm().reopen(name));
    reopened_subgroup_ = finish_brief_splits(*world_);
    while (!world_->evicted() && world_->comm().successes() < lasting_.size()) {
      start_thread(world_->split(lasting_[world_->comm().successes()], options_.number("seed")));
    }
    while (!is_evicted() && !stopping_) step_world();
    world_->drain();
    if (stopping_) std::ofstream(options_.folder / "leaving").close();
    if (options_.values.contains("die_at_end") &&
        options_.number("die_at_end") == Sequence(world_->comm().rank())) {
      std::raise(SIGKILL);
    }
    threads_.clear();
    record_usage();
    return !is_evicted();
  }

 private:
  bool is_evicted() const { return world_->evicted() || (idle_ && idle_->evicted()); }

  std::unique_ptr<AuditCaller> caller(const Communicator& comm, bool is_world) const {
    const std::string name = comm.name();
    const bool is_long =
        options_.text("long_on").find(name.substr(name.rfind('/') + 1)) != std::string::npos;
    const bool is_lasting = name.find("/brief") == name.npos && name.find("/sub") == name.npos;
    const AuditScript script{
        .seed = options_.number("seed"),
        .least_bytes = options_.number("least_bytes"),
        .most_bytes = options_.number("bytes"),
        .long_bytes = is_long ? options_.number("long_bytes") : 0,
        .misuse_odds = options_.number("misuse"),
        .long_misuse_odds = options_.number("long_misuse"),
        .abandons = is_world && options_.number("abandons") != 0,
        .split_odds = is_world || (options_.number("nests") && is_lasting)
                          ? options_.number("brief_splits")
                          : 0,
        .idle_odds = options_.number("idle"),
        .camps = options_.number("camps") != 0,
        .churns = options_.number("churns") != 0,
        .skew_ms = options_.number("skew_ms"),
        .only = options_.collectives("only"),
        .roots = options_.ranks("roots"),
        .halos = is_world || name.ends_with("/rows") || name.ends_with("/columns"),
        .all_types = options_.number("all_types") != 0,
        .has_land = options_.number("has_land") != 0,
        .trade_odds = options_.number("trades"),
        .throw_odds = options_.number("throws"),
        .window = options_.number("window"),
        .deadline = options_.number("deadline_ms") * 1ms};
    return std::make_unique<AuditCaller>(comm, script, file_);
  }

  void step_world() {
    const Sequence sequence = world_->next();
    if (idle_ && sequence % kSubgroupEvery == 0 && sequence != reopened_subgroup_) {
      use_subgroup(*idle_, *world_);
    }
    if (sequence % kVoteEvery == 0) {
      const bool enough = sequence >= options_.number("calls") &&
                          std::filesystem::exists(options_.folder / "stop") && !an_order_waits();
      stopping_ = world_->vote(enough, options_.number("survivors"));
      return record_usage();
    }
    call_or_split(*world_);
  }

  void call_or_split(AuditCaller& caller) {
    const Sequence sequence = caller.next();
    const AuditStep step = caller.script().step(sequence);
    if (step.collective != Collective::split) return caller.call(step);
    use_briefly(caller.split("brief" + std::to_string(sequence), step.salt));
  }

  // The process's memory, and the times at which its node did not run.
  void record_usage() {
    std::vector<std::array<std::int64_t, 2>> pauses;
    for (const auto& [from, to] : world_->comm().statistics().pauses) {
      pauses.push_back({from.time_since_epoch() / 1ns, to.time_since_epoch() / 1ns});
    }
    AuditLine(file_, "usage")("peak", peak_footprint())("own", HeldBuffer::most_bytes_at_once())(
        "pauses", pauses);
  }

  static std::string subgroup_name(AuditCaller& pacer, Sequence sequence) {
    const std::string& path = pacer.comm().name();
    return "sub" + std::to_string(sequence) + "-" + path.substr(path.rfind('/') + 1);
  }

  // It has a few ranks in any order, or all but a few. The others go on with `pacer`'s next call.
  void use_subgroup(AuditCaller& parent, AuditCaller& pacer) {
    Dice dice(mix(options_.number("seed")) + mix(pacer.next()));
    std::vector<Rank> ranks(parent.comm().size());
    std::iota(ranks.begin(), ranks.end(), 0);
    const std::size_t few = std::min<std::size_t>(1 + dice.below(4), ranks.size());
    const std::size_t size = dice.one_in(4) && few < ranks.size() ? ranks.size() - few : few;
    while (ranks.size() > size) ranks.erase(ranks.begin() + dice.below(ranks.size()));
    std::swap(ranks.front(), ranks[dice.below(size)]);
    if (parent.script().churns && !dice.one_in(4)) ranks = own_line(parent, dice.one_in(2));
    if (std::ranges::count(ranks, parent.comm().rank()) == 0) return;
    const bool is_hurried = &parent == &pacer && dice.one_in(parent.script().misuse_odds);
    if (!is_hurried) std::this_thread::sleep_for(Dice(now_ns()).below(100) * 1ms);
    use_briefly(parent.subgroup(subgroup_name(pacer, pacer.next()), ranks,
                                is_hurried ? ranks[dice.below(ranks.size())] : -1));
  }

  static std::vector<Rank> own_line(AuditCaller& parent, bool is_row) {
    std::vector<Rank> ranks;
    for (Rank rank = 0; rank < parent.comm().size(); ++rank) {
      if (parent.line_of(rank, is_row) == parent.line_of(parent.comm().rank(), is_row))
        ranks.push_back(rank);
    }
    return ranks;
  }

  // The others may have been in the middle of one when this rank died. Returns the number of the
  // last subgroup among them.
  Sequence finish_brief_splits(AuditCaller& parent) {
    Sequence reopened_subgroup = 0;
    for (Sequence sequence = parent.next() >> 32 << 32; sequence <= parent.next(); ++sequence) {
      const std::string below = &parent == world_.get() ? "idle/" : "";
      if (const auto subgroup = parent.comm().reopen(below + subgroup_name(parent, sequence))) {
        reopened_subgroup = sequence;
        use_briefly(subgroup);
      }
      if (parent.script().step(sequence).collective != Collective::split) continue;
      use_briefly(parent.comm().reopen("brief" + std::to_string(sequence)));
    }
    return reopened_subgroup;
  }

  // The mask is for one that lost all its members, and starts again from a high number.
  void use_briefly(const std::optional<Communicator>& comm) {
    if (!comm) return;
    const auto brief = caller(*comm, false);
    while (!brief->evicted() && (brief->next() & 0xffffffff) < kCallsOfABriefSplit) {
      brief->call(brief->script().step(brief->next()));
    }
  }

  void start_thread(const std::optional<Communicator>& comm) {
    if (!comm) return;
    if (comm->name().ends_with("idle")) {
      idle_ = caller(*comm, false);
      return;
    }
    threads_.emplace_back([this, part = caller(*comm, false)] {
      const bool nests = options_.number("nests") != 0;
      const Sequence reopened_subgroup = nests ? finish_brief_splits(*part) : 0;
      while (!part->evicted()) {
        if (nests && part->next() % kNestedSubgroupEvery == 0 &&
            part->next() != reopened_subgroup) {
          use_subgroup(*part, *part);
        }
        if (part->next() % kVoteEvery != 0) {
          call_or_split(*part);
        } else if (part->vote(stopping_, 0)) {
          return;
        }
      }
    });
  }

  const Options& options_;
  int file_;
  std::unique_ptr<AuditCaller> world_;
  std::unique_ptr<AuditCaller> idle_;  // Makes no calls, and is the parent of subgroups.
  Sequence reopened_subgroup_ = 0;
  std::vector<std::string> lasting_;
  std::atomic<bool> stopping_ = false;
  std::vector<std::jthread> threads_;
};

// What a program may do to its own process: interrupt system calls, and change its arithmetic.
void begin_nuisances() {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  ::sigaction(SIGALRM, &action, nullptr);
  const itimerval often{.it_interval = {0, 700}, .it_value = {0, 700}};
  ::setitimer(ITIMER_REAL, &often, nullptr);
  std::fesetround(FE_UPWARD);
}

// Children that end in each way, at once or a second later, while the parent's calls are open.
void keep_forking(const std::stop_token& stop) {
  std::signal(SIGCHLD, SIG_IGN);
  for (Dice dice(now_ns()); !stop.stop_requested(); std::this_thread::sleep_for(300ms)) {
    const std::uint64_t way = dice.below(6);
    if (::fork() != 0) continue;
    if (way % 2 == 0) ::sleep(1);
    if (way < 2) std::raise(SIGKILL);
    std::exit(way < 4 ? 0 : 3);
  }
}

Communicator come_back(Communicator& old, int file) {
  const auto claim_that_it_fails = [&](std::string_view what) {
    const bool is_over = gridcast::needs_rejoin(old.barrier().error());
    AuditLine(file, "claim")("what", what)("got", is_over)("due", true);
  };
  claim_that_it_fails("calls fail until rejoin()");
  try {
    Communicator world = old.rejoin();
    claim_that_it_fails("an older communicator goes on failing");
    return world;
  } catch (const gridcast::JoinError&) {  // As it must in a job with spares.
    AuditLine(file, "cannot_rejoin")("pid", ::getpid());
    throw;
  }
}

int take_part(const Options& options, const std::string& rank) {
  int start = 0;
  const auto path = [&] {
    return options.folder / (rank + "." + std::to_string(start) + ".jsonl");
  };
  while (std::filesystem::exists(path())) ++start;
  const int file = ::open(path().c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  AuditLine{file, "started"};
  if (std::stoi(rank) % options.number("ranks_per_node") != 0) count_borrowed_memory();
  gridcast::JoinOptions join;
  const std::string strike = options.text("strike." + rank + "." + std::to_string(start));
  if (!strike.empty()) join.settings["strike"] = strike;
  if (options.number("mixed_tags"))
    join.settings["vmac"] = Dice(now_ns()).one_in(3) ? "false" : "true";
  std::jthread forker;
  if (options.number("forks")) forker = std::jthread(keep_forking);
  try {
    for (Communicator world = gridcast::join(join);; world = come_back(world, file)) {
      AuditLine(file, "joined")("rejoined", world.rejoined())("me", world.rank());
      if (options.number("nuisances")) begin_nuisances();
      if (options.number("bad_wires")) spoil_wires(file, options.number("bad_wires") == 2);
      std::jthread obeying;
      if (options.number("orders"))
        obeying = obey_orders(world, options.folder / ("order." + rank), file);
      if (Incarnation(world, options, file).run()) break;
    }
  } catch (const gridcast::JoinError& error) {
    AuditLine(file, "refused")("message", error.what());
    return 1;
  }
  AuditLine{file, "left"};
  return 0;
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  audit::Options options{.folder = argv[1], .values = {}};
  for (const std::string argument : std::span(argv + 2, argc - 2)) {
    const std::size_t equals = argument.find('=');
    options.values[argument.substr(0, equals)] = argument.substr(equals + 1);
  }
  ::mallopt(M_MMAP_THRESHOLD, 1 << 20);  // Or freed buffers would count as the library's memory.
  const char* process = std::getenv("GRIDCAST_PROCESS");
  return audit::take_part(options, process != nullptr ? process : std::getenv("GRIDCAST_RANK"));
}

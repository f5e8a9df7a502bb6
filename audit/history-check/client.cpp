// A rank that makes seeded calls through the public API, and records what it sent and got back.
//
//   client FOLDER seed=1 bytes=65536 splits=40 wrong=20 deadlines=0 pace_us=2000 window=4 copies=1
//
// Each communicator is run by a thread of its own, and its call N follows from the seed, its name
// and N alone. So a rank that comes back needs only what admission tells it. The job ends once the
// file FOLDER/stop exists.
#include <malloc.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <filesystem>
#include <fstream>
#include <list>
#include <utility>

#include "exchange.hpp"
#include "record.hpp"

using namespace std::chrono_literals;
using gridcast::Communicator;
using gridcast::Outcome;
using gridcast::Sequence;

namespace {

struct Options {
  std::string folder;
  u64 seed = 1;
  u64 bytes = 65536;  // Of the longest vector.
  u64 splits = 0;     // These three are shares of the calls, per mille.
  u64 wrong = 0;
  u64 deadlines = 0;
  u64 pace_us = 2000;
  u64 window = 4;   // Open requests on one communicator.
  u64 copies = 1;   // Whether to make calls for which the library may copy buffers.
  u64 throws = 0;   // Per mille of the requests, beside which an exception is thrown and caught.
  u64 customs = 0;  // Per mille of the calls, which have custom elements, some of them large.
  u64 haste = 1;    // Divides every deadline.
  u64 longest = 0;  // Whether most calls are of the full length.
};
Options& options = *new Options;

int g_rank = -1;
gridcast::Grid g_grid;
std::atomic<bool> g_drop_a_request = false;
std::atomic<int> g_exit_in_call = -1;
std::mutex& g_world_mutex = *new std::mutex;
std::optional<Communicator>& g_world = *new std::optional<Communicator>;

int hurried(int milliseconds) { return milliseconds / static_cast<int>(options.haste); }

bool stopping() { return access((options.folder + "/stop").c_str(), F_OK) == 0; }

// The little that the fault driver must know while the job runs.
void tell_driver(const std::string& what) {
  static const int file =
      open((options.folder + "/events").c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  const std::string line =
      what + " " + std::to_string(g_rank) + " " + std::to_string(getpid()) + "\n";
  if (write(file, line.data(), line.size()) < 0) _exit(9);
}

void record_statistics(const Communicator& world) {
  const gridcast::Statistics counted = world.statistics();
  u64 conflicts = 0, unwell = 0;
  for (const auto& link : counted.links) {
    conflicts += link.conflicts;
    unwell += link.health != gridcast::LinkHealth::good;
  }
  std::string cuts;
  for (const auto& [from, to] : counted.cut_links)
    cuts += std::to_string(from) + "-" + std::to_string(to) + " ";
  std::ifstream status("/proc/self/status");
  u64 peak = 0;
  for (std::string word; status >> word && !peak;) {
    if (word == "VmHWM:") status >> peak;
  }
  RecordLine("stats")
      .add("conflicts", counted.emulated ? conflicts : 0)
      .add("reruns", counted.reruns)
      .add("unwell", unwell)
      .add("cuts", cuts)
      .add("epoch", counted.maps.empty() ? 0 : static_cast<u32>(counted.maps.back().epoch))
      .add("peak", peak * 1024)
      .add("own", Exchange::most_held());
}

[[noreturn]] void exit_now(int code) {
  RecordLine("ending").add("how", "exit").add("code", code);
  if (!g_ending.exchange(true)) std::exit(code);
  for (;;) pause();
}

// A communicator's place in the program, which every rank works out alike.
struct Identity {
  std::string key = "world";  // Differs between colours.
  std::string name = "w";     // What split() is given.
  int depth = 0;
  bool whole_nodes = true;
  Sequence length = ~Sequence{0};

  bool endless() const { return length == ~Sequence{0}; }
  SeededDice dice(Sequence n, int purpose) const {
    return {hash(options.seed, digest(key), n, purpose)};
  }
  bool votes_at(Sequence n) const { return endless() && n % 8 == 7; }
};

// A communicator that is made at call n of its parent, or for a subgroup just before it.
struct Birth {
  enum Kind { rows, columns, duplicate, colours, subgroup } kind;
  Identity child;
  u64 salt = 0;

  int colour(int world_rank) const {
    const int node = world_rank / g_grid.ranks_per_node;
    if (kind == rows) return node / g_grid.columns;
    if (kind == columns) return node % g_grid.columns;
    if (kind == duplicate) return 0;
    const u64 bits = hash(salt, salt & 8 ? node : world_rank);
    if (kind == subgroup) return bits % 8 <= salt % 7 ? 0 : -1;
    return (bits >> 20) % 10 == 0 ? -1 : static_cast<int>(bits % (1 + salt % 4));
  }
  int key(int world_rank) const {
    return salt & 16 ? 0 : static_cast<int>(hash(salt, world_rank, 1) % 7) - 3;
  }
};

std::optional<Birth> birth_at(const Identity& parent, Sequence n, bool subgroup) {
  if (options.splits == 0 || parent.depth > 1 || (subgroup && parent.depth == 0)) return {};
  SeededDice dice = parent.dice(n, subgroup ? 1 : 2);
  const bool lasting = parent.depth == 0 && n < 4 && dice.per_mille(500);
  const u64 share = parent.depth == 0 ? options.splits : options.splits / 2;
  if (!lasting && (!dice.per_mille(share) || parent.votes_at(n))) return {};
  Birth birth{subgroup ? Birth::subgroup
                       : static_cast<Birth::Kind>(lasting ? n : std::min<u64>(3, dice.below(6))),
              parent, lasting ? mix(options.seed / 2) : dice.next()};
  const std::string step = (subgroup ? "g" : "s") + std::to_string(n);
  birth.child.key += "/" + step + ":" + std::to_string(birth.colour(g_rank));
  birth.child.name += step;
  birth.child.depth++;
  birth.child.whole_nodes &= birth.kind < Birth::colours;
  if (!lasting) birth.child.length = dice.below(dice.pick({3, 8, 24}));
  return birth;
}

Spec draw_spec(const Identity& identity, Sequence n, int size) {
  SeededDice dice = identity.dice(n, 3);
  Spec spec;
  if (dice.per_mille(200)) {  // Float sums that come again and again.
    spec.repeat = static_cast<int>(dice.below(12));
    spec.key = spec.repeat;
    spec.collective = std::array{Collective::allreduce, Collective::allreduce, Collective::reduce,
                                 Collective::reduce_scatter}[spec.repeat % 4];
    spec.type = spec.repeat % 2 ? Type::f32 : Type::f64;
    spec.count = std::array<u64, 3>{24, options.bytes / 128, options.bytes / 8}[spec.repeat / 4];
    if (spec.blocked()) spec.count = spec.count / size + 1;
    spec.root = size / 2;
    return spec;
  }
  spec.key = dice.next();
  spec.collective = static_cast<Collective>(dice.below(10));
  if (spec.is(Collective::split) || (spec.is(Collective::halo) && !identity.whole_nodes)) {
    spec.collective = Collective::allreduce;
  }
  spec.type = dice.per_mille(250) ? Type::u64 : static_cast<Type>(dice.below(9));
  spec.op =
      dice.per_mille(500) ? Op::sum : static_cast<Op>(dice.below(spec.type >= Type::c64 ? 2 : 4));
  if (dice.per_mille(options.customs)) spec.type = Type::byte;
  if (spec.type == Type::byte) {
    spec.op = Op::custom;
    spec.operation = static_cast<int>(dice.below(3));
    if (options.customs && size <= 64)
      spec.triples = dice.pick({1, 1, 1, 1, 100, 4200, 7300, 21845});
  }
  spec.root = static_cast<int>(dice.below(size));
  const u64 most = options.longest ? options.bytes
                                   : dice.pick<u64>({40, 600, 20000, options.bytes, options.bytes});
  u64 elements =
      dice.below(std::min(most, options.bytes) / spec.element() + 1 + (spec.triples > 1));
  if (spec.is(Collective::halo)) elements /= 4;
  spec.count = spec.blocked() ? (elements + size - 1) / size : elements;
  if (spec.blocked() && dice.per_mille(400)) {
    for (int rank = 0; rank < size; ++rank) {
      spec.counts.push_back(dice.per_mille(200) ? 0 : dice.below(2 * spec.count + 1));
    }
    if (dice.per_mille(200)) spec.counts[dice.below(size)] += elements / 2;
  }
  return spec;
}

// Changes one thing in a call, so that it no longer agrees with the others'.
void spoil(Spec& spec, SeededDice dice, int size) {
  const u64 how = dice.below(5);
  spec.repeat = -1;
  if (spec.is(Collective::barrier) || how == 0) {
    spec.counts.clear();
    spec.op = Op::sum;
    spec.type = Type::u64;
    spec.triples = 1;
    spec.collective = spec.is(Collective::allreduce) ? Collective::barrier : Collective::allreduce;
  } else if (how == 1 && spec.rooted()) {
    spec.root = (spec.root + 1) % size;
  } else if (how == 2 && spec.reduces() && spec.op != Op::custom) {
    spec.op = spec.op == Op::sum ? Op::prod : Op::sum;
  } else if (how == 2 && spec.reduces()) {
    spec.operation = (spec.operation + 1) % 3;
  } else if (how == 3 && spec.type == Type::u64) {
    spec.type = Type::i64;
  } else {
    ++(spec.counts.empty() ? spec.count : spec.counts[dice.below(size)]);
  }
}

// Runs one communicator to its end, or to the end of this node's incarnation.
class Strand {
 public:
  Strand(Communicator comm, Identity identity, const char* how)
      : comm_(std::move(comm)),
        identity_(std::move(identity)),
        dice_{hash(options.seed, g_rank, digest(identity_.key))} {
    place_ = {comm_.grid(), {}, comm_.rank()};
    for (int rank = 0; rank < comm_.size(); ++rank) place_.roster.push_back(comm_.world_rank(rank));
    next_ = comm_.next_sequence();
    heard_ = how == std::string_view("reopen") ? -1 : now();
    line("opened", next_)
        .add("how", how)
        .add("roster", place_.roster)
        .add("me", place_.me)
        .add("members", comm_.members())
        .add("successes", comm_.successes());
    const gridcast::Position at = comm_.position(place_.me);
    if (at.row * g_grid.columns + at.column != g_rank / g_grid.ranks_per_node)
      breach("C4", "position()");
  }

  // Takes up every communicator that may descend from `parent`, which is null if it is closed.
  void reopen_below(const Identity& parent, Communicator* handle, Communicator& world) {
    const Sequence end =
        handle ? std::min(handle->next_sequence() + 1, parent.length) : parent.length;
    if (end == ~Sequence{0}) return;
    for (Sequence n = 0; n < end; n = n < 4 || end < n + 300 ? n + 1 : std::max(n + 1, end - 300)) {
      for (const bool subgroup : {true, false}) {
        const std::optional<Birth> birth = birth_at(parent, n, subgroup);
        if (!birth || birth->colour(g_rank) < 0) continue;
        std::optional<Communicator> found =
            (handle && !subgroup ? *handle : world).reopen(birth->child.name);
        if (!found) {
          reopen_below(birth->child, nullptr, world);
          continue;
        }
        auto strand = std::make_unique<Strand>(*found, birth->child, "reopen");
        strand->reopen_below(birth->child, &*found, world);
        adopt(std::move(strand), handle == &comm_ ? n : 0);
      }
    }
  }
  void reopen_all() { reopen_below(identity_, &comm_, comm_); }

  // Whether the node's incarnation is still alive.
  bool run() {
    while (alive_ && !voted_to_stop_ && next_ < identity_.length) step();
    settle(0);
    if (alive_)
      line("closed", comm_.next_sequence())
          .add("successes", comm_.successes())
          .add("members", comm_.members());
    while (!finished_.empty()) check_oldest_finished();
    children_.clear();
    return alive_;
  }

 private:
  struct Open {
    Sequence n;
    std::unique_ptr<Exchange> exchange;
    bool zero_copy = true;
    bool wrong = false;
    std::optional<gridcast::Request> request = {};
    std::optional<Outcome> outcome = {};
  };
  struct Child {
    Sequence born;
    bool endless;
    std::jthread thread;
  };
  struct CommLine : RecordLine {
    CommLine(const char* kind, const std::string& key, Sequence n) : RecordLine(kind) {
      add("comm", key).add("seq", n);
    }
  };

  CommLine line(const char* kind, Sequence n) const { return {kind, identity_.key, n}; }
  std::string where(Sequence n) const { return identity_.key + " #" + std::to_string(n); }

  void adopt(std::unique_ptr<Strand> strand, Sequence born) {
    const bool endless = strand->identity_.endless();
    children_.push_back({born, endless, std::jthread([strand = std::move(strand)]() mutable {
                           strand->run();
                           strand.reset();
                         })});
  }

  void step() {
    const Sequence n = next_++;
    made_[n] = now();
    children_.remove_if([&](const Child& child) { return !child.endless && child.born + 40 < n; });
    if (dice_.per_mille(700)) {
      const u64 pause = options.pace_us * (dice_.per_mille(10) ? 20 : 2) + 1;
      std::this_thread::sleep_for(std::chrono::microseconds(dice_.below(pause)));
    }
    if (const auto birth = birth_at(identity_, n, true)) make_subgroup(*birth, n);
    if (!alive_) return;
    if (identity_.votes_at(n)) return vote(n);
    if (const auto birth = birth_at(identity_, n, false)) return split(*birth, n);
    exchange(n);
  }

  void vote(Sequence n) {
    std::array<int, 1> mine{stopping()}, any{};
    line("call", n).add("args", "vote");
    const Outcome outcome = comm_.allreduce(mine, any, Op::max);
    catch_up(n);
    const bool right = outcome ? any[0] >= mine[0] && any[0] <= 1 : any[0] == 0;
    returned(n, outcome, right ? "" : "result: the vote").add("bits", any[0]);
    voted_to_stop_ = outcome && any[0];
    if (identity_.depth > 0 || !outcome) return;
    if (outcome.members().front() == g_rank)
      tell_driver("members:" + std::to_string(outcome.members().size()));
    if (now() > statistics_due_ || voted_to_stop_)
      record_statistics(comm_), statistics_due_ = now() + 0.5;
  }

  void split(const Birth& birth, Sequence n) {
    const std::string& name = birth.child.name;
    line("call", n)
        .add("args", "split " + name)
        .add("kind", static_cast<int>(birth.kind))
        .add("colour", birth.colour(g_rank))
        .add("key", birth.key(g_rank));
    gridcast::Split made = birth.kind == Birth::rows      ? comm_.split_rows(name)
                           : birth.kind == Birth::columns ? comm_.split_columns(name)
                           : birth.kind == Birth::duplicate
                               ? comm_.duplicate(name)
                               : comm_.split(name, birth.colour(g_rank), birth.key(g_rank));
    catch_up(n);
    returned(n, made.outcome, "");
    if (made.communicator.has_value() != (made.outcome && birth.colour(g_rank) >= 0)) {
      breach("C1", where(n) + ": a communicator if and only if the split succeeded with a colour");
    }
    if (made.communicator)
      adopt(std::make_unique<Strand>(std::move(*made.communicator), birth.child, "split"), n);
  }

  void make_subgroup(const Birth& birth, Sequence n) {
    if (birth.colour(g_rank) < 0) return;
    std::vector<int> ranks, world_ranks;
    for (int rank = 0; rank < comm_.size(); ++rank) {
      if (birth.colour(place_.roster[rank]) == 0) ranks.push_back(rank);
    }
    std::ranges::stable_sort(ranks, {}, [&](int rank) { return birth.key(place_.roster[rank]); });
    for (int rank : ranks) world_ranks.push_back(place_.roster[rank]);
    SeededDice shared = identity_.dice(n, 5);
    const int deadline_ms =
        shared.per_mille(options.deadlines) ? hurried(shared.pick({60, 200, 600})) : 0;
    if (deadline_ms && ranks[shared.below(ranks.size())] == place_.me) {
      std::this_thread::sleep_for(1ms * deadline_ms * shared.pick({3, 15, 30}) / 10);
    }
    RecordLine("subgroup")
        .add("comm", birth.child.key)
        .add("roster", world_ranks)
        .add("heard", heard_)
        .add("deadline", deadline_ms / 1000.0);
    if (deadline_ms) comm_.set_deadline(1ms * deadline_ms);
    gridcast::Split made = comm_.subgroup(birth.child.name, ranks);
    comm_.set_deadline({});
    RecordLine("subgrouped")
        .add("comm", birth.child.key)
        .add("error", gridcast::name(made.outcome.error()))
        .add("left", made.outcome.left())
        .add("came", made.outcome.came())
        .add("culprits", made.outcome.culprits())
        .add("message", made.outcome.message());
    if (gridcast::needs_rejoin(made.outcome.error())) alive_ = false;
    if (made.communicator)
      adopt(std::make_unique<Strand>(std::move(*made.communicator), birth.child, "subgroup"), n);
    if (alive_ && dice_.per_mille(100)) {
      const Outcome again = comm_.subgroup(birth.child.name, ranks).outcome;
      RecordLine("subgrouped_again")
          .add("comm", birth.child.key)
          .add("first", gridcast::name(made.outcome.error()))
          .add("error", gridcast::name(again.error()));
      if (gridcast::needs_rejoin(again.error())) alive_ = false;
    }
  }

  void exchange(Sequence n) {
    const int size = comm_.size();
    Spec spec = draw_spec(identity_, n, size);
    SeededDice shared = identity_.dice(n, 4);
    const bool planted = shared.per_mille(options.wrong);
    const int deadline_ms = !planted && shared.per_mille(options.deadlines)
                                ? hurried(shared.pick({60, 200, 200, 600, 1500}))
                                : 0;
    const bool pipelined = shared.per_mille(300);  // The deadline may pass behind an earlier call.
    int role = 0;  // 1 differs or is late, and 2 is wrong by itself.
    SeededDice own{0};
    for (u64 count = shared.pick({0, 1, 1, 1, 2, 3}); count > 0; --count) {
      const bool me = static_cast<int>(shared.below(size)) == place_.me;
      const SeededDice drawn{shared.next()};
      if (me) own = drawn, role = 1 + own.per_mille(400);
    }
    if (planted && role == 1) spoil(spec, own, size);

    Open open{n, std::make_unique<Exchange>(
                     spec, place_, options.copies && dice_.per_mille(250) ? dice_.next() | 1 : 0)};
    gridcast::Call call = open.exchange->call();
    open.wrong = planted && role == 2;
    if (open.wrong) make_wrong(call, *open.exchange, own);
    if (deadline_ms) {
      if (!pipelined) settle(0);
      if (role) std::this_thread::sleep_for(1ms * deadline_ms * own.pick({3, 7, 12, 15, 30}) / 10);
      comm_.set_deadline(1ms * deadline_ms);
    }
    const bool blocking = !deadline_ms && (options.window == 0 || dice_.per_mille(300));
    open.zero_copy = call.zero_copy = !options.copies || dice_.per_mille(600);
    {
      CommLine called = line("call", n);
      called.add("args", spec.text());
      if (spec.rooted()) called.add("root", spec.root);
      if (open.wrong) called.add("wrong", call.refusal);
      if (deadline_ms) called.add("deadline", deadline_ms / 1000.0);
    }
    if (blocking) {
      open.outcome = comm_.run(call);
      catch_up(n);
      return finish(std::move(open));
    }
    open.request = comm_.start(call);
    if (deadline_ms) line("issued", n), comm_.set_deadline({});
    if (open.request->sequence() != n) breach("O3", where(n) + ": Request::sequence()");
    if (!open.zero_copy && !open.exchange->overlaps() && dice_.per_mille(500))
      open.exchange->overwrite_input();
    // Only a request that has yet to write its output is sure to be open, and so to make exit(0) a
    // death.
    if (g_exit_in_call > 0 ||
        (!open.zero_copy && !open.wrong && !open.exchange->output().empty())) {
      if (const int code = g_exit_in_call.exchange(-1); code >= 0) exit_now(code);
    }
    if (dice_.per_mille(options.throws)) throw_and_catch();
    if (g_drop_a_request.exchange(false)) return drop(std::move(open));
    open_.push_back(std::move(open));
    settle(deadline_ms && !pipelined
               ? 0
               : dice_.below(2 * options.window + 1) / 2 + (options.window > 1));
  }

  void throw_and_catch() {
    try {
      throw std::runtime_error("unrelated");
    } catch (const std::exception&) {
      RecordLine("threw");
      std::this_thread::sleep_for(1us * dice_.pick({0, 0, 500, 5000}));
    }
  }

  void make_wrong(gridcast::Call& call, const Exchange& exchange, SeededDice dice) const {
    const Spec& spec = exchange.spec();
    if (spec.rooted() && dice.per_mille(500)) {
      call.root = dice.pick({-1, comm_.size()});
    } else if (spec.is(Collective::allreduce) && spec.count > 0 && !exchange.overlaps() &&
               dice.per_mille(700)) {
      call.input = call.input.subspan(spec.element());
    } else {
      call.refusal = "planted by " + std::to_string(g_rank) + ".";
    }
  }

  // Destroys a request that is probably open, and then its buffers. The node ends either way.
  void drop(Open open) {
    RecordLine("ending").add("how", "drop");
    open.request.reset();
    open.exchange->overwrite_input();
    std::this_thread::sleep_for(20ms);
    if (!open.exchange->unchanged())
      breach("A10", where(open.n) + ": written after its request was destroyed");
    comm_.abandon();
    alive_ = false;
  }

  // Takes outcomes until at most `most` requests are open, and watches their order meanwhile.
  void settle(std::size_t most) {
    for (int polls = dice_.pick({0, 3, 40}); open_.size() > most; --polls) {
      if (polls > 0) {
        poll();
        std::this_thread::sleep_for(200us);
      } else {
        const std::size_t index = dice_.per_mille(700) ? 0 : dice_.below(open_.size());
        if (!open_[index].outcome) open_[index].outcome = open_[index].request->wait();
        require_complete(index, "O1", open_[index].n);
      }
      for (; !open_.empty() && open_.front().outcome; open_.pop_front())
        finish(std::move(open_.front()));
    }
  }

  void poll() {
    for (std::size_t index = open_.size(); index-- > 0;) {
      Open& open = open_[index];
      if (open.outcome) continue;
      if (open.exchange->output_touched()) {
        if (!open.zero_copy)
          breach("O5", where(open.n) + ": the output changed before its outcome");
        require_complete(index, "O2", open.n);
      }
      open.outcome = dice_.per_mille(200) ? open.request->wait_for(100us) : open.request->test();
      if (open.outcome) require_complete(index, "O1", open.n);
    }
  }

  // Call `later` has shown itself, so the first `count` open requests must be complete.
  void require_complete(std::size_t count, const char* promise, Sequence later) {
    for (std::size_t index = 0; index < count; ++index) {
      Open& open = open_[index];
      if (open.outcome) continue;
      open.outcome = open.request->test();
      line("order", open.n)
          .add("id", promise)
          .add("later", later)
          .add("held", open.outcome.has_value());
      if (!open.outcome) open.outcome = open.request->wait();
    }
  }

  // After the blocking call n has returned.
  void catch_up(Sequence n) {
    require_complete(open_.size(), "O1", n);
    for (; !open_.empty(); open_.pop_front()) finish(std::move(open_.front()));
  }

  void finish(Open open) {
    const Outcome& outcome = *open.outcome;
    Exchange& exchange = *open.exchange;
    const Spec& spec = exchange.spec();
    const std::string fault =
        outcome ? exchange.judge_success(outcome.members()) : exchange.judge_failure(open.wrong);
    {
      Returned result = returned(open.n, outcome, fault);
      if (outcome && spec.reduces() && !exchange.output().empty()) {
        result.add(spec.is(Collective::allreduce) ? "bits" : "part", digest(exchange.output()));
        if (spec.repeat >= 0) result.add("repeat", spec.repeat);
      }
      if (!fault.empty())
        result.add("overlaps", exchange.overlaps()).add("zero_copy", open.zero_copy);
    }
    exchange.seal();
    finished_.push_back(std::move(open));
    if (finished_.size() > (options.longest ? 0 : 3)) check_oldest_finished();
  }

  void check_oldest_finished() {
    if (!finished_.front().exchange->unchanged())
      breach("A10", where(finished_.front().n) + ": written after its outcome");
    finished_.pop_front();
  }

  struct Returned : CommLine {
    Returned(const std::string& key, Sequence n, const Outcome& outcome, const std::string& fault)
        : CommLine("return", key, n) {
      add("error", gridcast::name(outcome.error()))
          .add("number", outcome.sequence())
          .add("members", outcome.members());
      if (!fault.empty()) add("fault", fault);
      if (outcome) {
        add("by", outcome.algorithm());
      } else {
        add("left", outcome.left())
            .add("came", outcome.came())
            .add("culprits", outcome.culprits())
            .add("reason", outcome.reason());
      }
    }
  };
  Returned returned(Sequence n, const Outcome& outcome, const std::string& fault) {
    if (gridcast::needs_rejoin(outcome.error())) alive_ = false;
    heard_ = made_.extract(n).mapped();
    return {identity_.key, n, outcome, fault};
  }

  Communicator comm_;
  Identity identity_;
  SeededDice dice_;
  Seat place_;
  Sequence next_ = 0;
  bool alive_ = true;
  bool voted_to_stop_ = false;
  double heard_ = -1;  // When the last call that has an outcome was made. -1 after reopen().
  std::map<Sequence, double> made_;
  double statistics_due_ = 0;
  std::deque<Open> open_, finished_;
  std::list<Child> children_;
};

void fork_a_child() {
  std::unique_lock lock(g_world_mutex);
  if (!g_world) return;
  Communicator world = *g_world;
  lock.unlock();
  const pid_t child = fork();
  if (child == 0) {
    try {
      (void)world.barrier();
    } catch (const std::invalid_argument&) {
      std::exit(0);
    }
    _exit(1);
  }
  int status = 0;
  waitpid(child, &status, 0);
  RecordLine("forked").add("status", status);
}

// Obeys the driver's signals (ORDERS in job.py), and records the times at which the process did not
// run.
void watch(sigset_t orders) {
  for (double last = now();;) {
    const timespec tick{0, 100'000'000};
    const int order = sigtimedwait(&orders, nullptr, &tick) - SIGRTMIN;
    if (now() - last > 0.3) RecordLine("gap", g_gaps).add("since", last + 0.1);
    if (order == 0) exit_now(3);
    if (order == 1) g_exit_in_call = 3;
    if (order == 2) g_exit_in_call = 0;
    if (order == 3) g_drop_a_request = true;
    if (order == 4) {
      const std::lock_guard lock(g_world_mutex);
      if (g_world) RecordLine("ending").add("how", "abandon"), g_world->abandon();
    }
    if (order == 5 || order == 6)
      RecordLine("ending").add("how", order == 5 ? "_exit" : "exec").add("code", 0);
    if (order == 5) _exit(0);
    if (order == 6) execl("/bin/sleep", "sleep", "0.2", nullptr);
    if (order == 7) fork_a_child();
    if (order == 8) g_slow_combine_ms = 4500;
    last = now();
  }
}

void set_world(std::optional<Communicator> world) {
  const std::lock_guard lock(g_world_mutex);
  g_world = std::move(world);
}

void live() {
  Communicator world = gridcast::join();
  g_grid = world.grid();
  static const pid_t process = getpid();
  std::atexit([] {
    if (g_ending && getpid() == process)
      Exchange::destroy_all(), std::this_thread::sleep_for(100ms);
  });
  for (;; ++g_life) {
    RecordLine("joined").add("rejoined", world.rejoined());
    tell_driver("joined");
    set_world(world);
    Strand strand(world, {}, "join");
    if (world.rejoined()) strand.reopen_all();
    const bool alive = strand.run();
    set_world({});
    record_statistics(world);
    if (alive) break;
    tell_driver("out");
    if (const Outcome stale = world.barrier(); !gridcast::needs_rejoin(stale.error()))
      breach("M9", "a call worked before rejoin()");
    if (stopping()) return void(RecordLine("gave_up"));
    Communicator old = std::exchange(world, world.rejoin());
    if (const Outcome stale = old.barrier(); !gridcast::needs_rejoin(stale.error()))
      breach("M9", "an old communicator works");
  }
  RecordLine("leaving");
  tell_driver("leaving");
}

}  // namespace

int main(int argc, char** argv) {
  options.folder = argv[1];
  const std::map<std::string, u64*> names = {
      {"seed", &options.seed},           {"bytes", &options.bytes},
      {"splits", &options.splits},       {"wrong", &options.wrong},
      {"deadlines", &options.deadlines}, {"pace_us", &options.pace_us},
      {"window", &options.window},       {"copies", &options.copies},
      {"longest", &options.longest},     {"haste", &options.haste},
      {"throws", &options.throws},       {"customs", &options.customs}};
  for (int i = 2; i < argc; ++i) {
    const std::string word = argv[i];
    *names.at(word.substr(0, word.find('='))) = std::stoull(word.substr(word.find('=') + 1));
  }
  mallopt(M_MMAP_THRESHOLD,
          1 << 20);  // So that freed buffers do not count as the library's memory.
  g_rank = std::atoi(std::getenv("GRIDCAST_RANK"));
  const std::string path =
      options.folder + "/records/" + std::to_string(g_rank) + "." + std::to_string(getpid());
  g_record = open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  g_gaps = open((path + ".gaps").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);

  sigset_t orders;
  sigemptyset(&orders);
  for (int order = 0; order <= 8; ++order) sigaddset(&orders, SIGRTMIN + order);
  pthread_sigmask(SIG_BLOCK, &orders, nullptr);
  std::thread(watch, orders).detach();
  RecordLine("started");
  tell_driver("started");
  try {
    live();
  } catch (const gridcast::JoinError& error) {
    RecordLine("join_failed").add("text", error.what());
    return 4;
  }
}

// Makes one communicator's calls, and records what goes in and what comes back. It judges nothing.
#pragma once

#include <deque>
#include <memory>
#include <thread>

#include "arena.hpp"
#include "line.hpp"
#include "long_call.hpp"

namespace audit {

using gridcast::Communicator;
using gridcast::Error;
using gridcast::Outcome;
using gridcast::Sequence;

class AuditCaller {
 public:
  AuditCaller(Communicator comm, AuditScript script, int file)
      : comm_(std::move(comm)),
        id_(id_of(comm_)),
        script_(std::move(script)),
        file_(file),
        dice_(mix(script_.seed) + comm_.rank()) {
    script_.seed += digest(std::as_bytes(std::span(id_)));
    script_.size = comm_.size();
    AuditLine(file_, "open")("comm", id_)("rank", comm_.rank())("ranks", runs(world_ranks(comm_)))(
        "members", runs(comm_.members()))("seq", next())("successes", comm_.successes())(
        "position", std::array{line_of(comm_.rank(), true), line_of(comm_.rank(), false)});
  }
  AuditCaller(const AuditCaller&) = delete;
  ~AuditCaller() {
    drain();
    while (!returned_.empty()) retire();
    retire_long();
    if (evicted_) return;
    AuditLine(file_, "closed")("comm", id_)("members", runs(comm_.members()))("seq", next())(
        "successes", comm_.successes());
  }

  Communicator& comm() { return comm_; }
  const AuditScript& script() const { return script_; }
  Sequence next() const { return comm_.next_sequence(); }
  bool evicted() const { return evicted_; }
  int line_of(Rank rank, bool is_row) const {
    return is_row ? comm_.position(rank).row : comm_.position(rank).column;
  }

  // Blocks, or leaves a few calls open, as this rank alone chooses.
  void call(const AuditStep& agreed) {
    if (script_.skew_ms != 0) std::this_thread::sleep_for(dice_.below(script_.skew_ms) * 1ms);
    if (script_.long_bytes != 0) return call_long();
    const bool deviant = agreed.deviates(comm_.rank());
    const AuditStep step = deviant ? deviate(agreed, comm_.size(), Dice(next())) : agreed;
    auto open = std::make_unique<Open>(next(), step, comm_, Dice(dice_.below(~0ULL)));
    if (step.late == comm_.rank()) std::this_thread::sleep_for(3 * script_.deadline);
    if (step.idle || step.idler == comm_.rank()) std::this_thread::sleep_for(kIdle);
    for (const auto& earlier : open_) {
      if (copies(earlier->sequence) && !earlier->was_tested)
        earlier->written_early |= earlier->arena.output_touched();
    }
    const bool blocking = step.late < 0 && dice_.one_in(2);
    if (blocking && dice_.one_in(2)) drain();
    record_issue(*open);
    if (blocking) {
      const Outcome outcome = comm_.run(call_of(*open));
      for (const auto& earlier : open_) earlier->overtaken = !earlier->request->test();
      drain();
      record_return(std::move(open), outcome);
      return;
    }
    if (step.late >= 0) comm_.set_deadline(script_.deadline);
    open->request = start(call_of(*open));
    open->started = now_ns();
    if (copies(open->sequence)) open->arena.spoil_for(1ms);
    comm_.set_deadline(std::nullopt);
    open->request_number = open->request->sequence();
    if (!survives_orders(*open)) return;
    open_.push_back(std::move(open));
    if (script_.window > kWatched && dice_.one_in(8)) wait_for_the_newest_first();
    const auto depth = script_.window > kWatched && !dice_.one_in(8) ? script_.window - 1
                                                                     : dice_.below(script_.window);
    while (open_.size() > depth) finish_oldest();
  }

  // Whether every member said yes. Only a success over `needed` ranks or more counts.
  bool vote(bool yes, std::size_t needed) {
    drain();
    std::array<std::int32_t, 1> ballot = {yes ? 1 : 0};
    const Sequence sequence = next();
    AuditLine(file_, "issue")("comm", id_)("seq", sequence)("op", "vote")("yes", yes);
    const Outcome outcome = comm_.allreduce(std::span(ballot), std::span(ballot), Op::min);
    AuditLine line(file_, "return");
    describe(line("yes", ballot[0]), sequence, outcome);
    return outcome && ballot[0] == 1 && outcome.members().size() >= needed;
  }

  // The name says how: "rows", "columns", "twin" or "idle", or else by colours and keys that `salt`
  // draws. One that begins with "most" lacks only a few pairs of ranks, and so may borrow links.
  std::optional<Communicator> split(const std::string& name, std::uint64_t salt) {
    drain();
    Dice dice(mix(salt) + comm_.rank());
    int colour = static_cast<int>(dice.below(7)) / 3 - (dice.one_in(8) ? 3 : 0);
    int key = static_cast<int>(dice.below(5)) - 2;
    if (name.starts_with("most")) {
      Dice shared(mix(salt) + digest(std::as_bytes(std::span(name))));
      colour = key = 0;
      for (int few = 0; few < 2; ++few) {
        if (Rank(shared.below(comm_.size())) / 2 == comm_.rank() / 2) colour = -1;
      }
    }
    if (script_.churns && name.starts_with("brief") && mix(salt) % 4 != 0) {
      colour = line_of(comm_.rank(), mix(salt) % 4 != 1);
      key = 0;
    }
    const Sequence sequence = next();
    AuditLine(file_, "issue")("comm", id_)("seq", sequence)("op", "split")("name", name)(
        "colour", colour)("key", key);
    const bool is_whole = name == "twin" || name == "idle";
    gridcast::Split split = name == "rows"      ? comm_.split_rows()
                            : name == "columns" ? comm_.split_columns()
                            : is_whole          ? comm_.duplicate(name)
                                                : comm_.split(name, colour, key);
    AuditLine line(file_, "return");
    line("part", runs(split.communicator ? world_ranks(*split.communicator) : std::vector<Rank>()));
    describe(line, sequence, split.outcome);
    return split.communicator;
  }

  std::optional<Communicator> subgroup(const std::string& name, const std::vector<Rank>& ranks,
                                       Rank late) {
    std::vector<Rank> asked(ranks.size());
    std::ranges::transform(ranks, asked.begin(), [&](Rank rank) { return comm_.world_rank(rank); });
    if (late == comm_.rank()) std::this_thread::sleep_for(3 * script_.deadline);
    AuditLine(file_, "subgroup_called")("name", name)("asked", asked)("parent", id_)(
        "deadline", late < 0 ? 0 : script_.deadline.count());
    if (late >= 0) comm_.set_deadline(script_.deadline);
    const gridcast::Split split = comm_.subgroup(name, ranks);
    comm_.set_deadline(std::nullopt);
    evicted_ |= gridcast::needs_rejoin(split.outcome.error());
    AuditLine(file_, "subgroup_returned")("name", name)("asked", asked)(
        "came", runs(split.outcome.came()))("culprits", runs(split.outcome.culprits()))(
        "left", runs(split.outcome.left()))(
        "error", split.outcome ? "none" : gridcast::name(split.outcome.error()))(
        "got", split.communicator ? world_ranks(*split.communicator) : std::vector<Rank>());
    if (!evicted_ && mix(now_ns()) % 10 == 0) {
      const Error again = comm_.subgroup(name, ranks).outcome.error();
      evicted_ |= gridcast::needs_rejoin(again);
      if (!evicted_) {
        AuditLine(file_, "claim")("what", name + " is asked for twice")("got",
                                                                        gridcast::name(again))(
            "due", gridcast::name(split.outcome ? Error::refused : split.outcome.error()));
      }
    }
    return split.communicator;
  }

  void drain() {
    while (!open_.empty()) finish_oldest();
  }

 private:
  static constexpr std::chrono::nanoseconds kIdle = 700ms;
  static constexpr std::size_t kWatched = 4;

  struct Open {
    Open(Sequence number, const AuditStep& what, const Communicator& comm, Dice dice)
        : sequence(number), step(what), arena(what, comm.rank(), comm.size(), dice) {}
    Sequence sequence;
    AuditStep step;
    Arena arena;
    std::optional<gridcast::Request> request;
    std::int64_t started = 0;
    Sequence request_number = sequence;
    bool was_tested = false;
    bool written_early = false;  // It works on copies, and its output changed before its outcome.
    bool overtaken = false;      // A later call had data or an outcome while this one was open.
  };

  static std::vector<Rank> world_ranks(const Communicator& comm) {
    std::vector<Rank> ranks;
    for (Rank rank = 0; rank < comm.size(); ++rank) ranks.push_back(comm.world_rank(rank));
    return ranks;
  }

  static std::string id_of(const Communicator& comm) {
    return comm.name() + "@" + std::to_string(comm.world_rank(0));
  }

  // Most requests make no copies, since those would hide a write that came too early or too late.
  bool copies(Sequence sequence) const { return mix(mix(sequence) + comm_.rank()) % 4 == 0; }

  gridcast::Request start(gridcast::Call call) {
    call.zero_copy = !copies(next());
    return comm_.start(call);
  }

  // Does what orders.hpp leaves to a thread that has just started a request.
  bool survives_orders(Open& open) {
    if (take_order("exit_in_call")) exit_and_spoil(file_, 3);
    // Only a request that has yet to write its output is sure to be open, and so to make it a
    // death.
    const bool is_surely_open =
        copies(open.sequence) && flaw(open.step).empty() && !open.arena.output().empty();
    if (is_surely_open && take_order("exit_0_in_call")) exit_and_spoil(file_, 0);
    try {
      if (dice_.one_in(script_.throw_odds)) throw std::runtime_error("unrelated");
    } catch (const std::runtime_error&) {
      AuditLine{file_, "threw"};
      std::this_thread::sleep_for(dice_.below(3) * 2ms);
    }
    if (!take_order("drop")) return true;
    AuditLine(file_, "abandons")("how", "drop");
    open.request.reset();
    std::ranges::fill(open.arena.all(), std::byte{1});
    std::this_thread::sleep_for(20ms);
    AuditLine(file_, "claim")("what", "bytes that a destroyed request left alone")(
        "got", std::ranges::count(open.arena.all(), std::byte{1}))("due", open.arena.all().size());
    comm_.abandon();  // In case the request had finished.
    evicted_ = true;
    return false;
  }

  void wait_for_the_newest_first() {
    (void)open_.back()->request->wait();
    for (const auto& earlier : open_) earlier->overtaken |= !earlier->request->test();
    drain();
  }

  void call_long() {
    const Sequence sequence = next();
    auto call = std::make_unique<LongCall>(script_, sequence, comm_.rank());
    call->describe_issue(AuditLine(file_, "issue")("comm", id_)("seq", sequence));
    comm_.set_deadline(call->deadline());
    std::optional<gridcast::Request> request;
    if (call->is_abandoned() || dice_.one_in(2)) {
      request = start(call->call());
      call->take_back_counts();
    }
    if (call->is_abandoned() && !request->wait_for(60ms)) {
      AuditLine{file_, "abandons"};
      request->abandon();
      call->take_back();
    }
    const Outcome outcome = request ? request->wait() : comm_.run(call->call());
    call->take_back();
    comm_.set_deadline(std::nullopt);
    {
      AuditLine line(file_, "return");
      describe(line, sequence, outcome);
      call->describe_return(line, bool(outcome));
    }
    retire_long();
    last_long_ = {sequence, std::move(call)};
  }

  void retire_long() {
    const auto& [sequence, call] = last_long_;
    if (!call) return;
    AuditLine(file_, "later")("comm", id_)("seq", sequence)("used", call->used_since_return());
  }

  // Looks at the later calls first, so that what it sees there came before the oldest's test().
  void finish_oldest() {
    Open& oldest = *open_.front();
    std::optional<Outcome> outcome;
    for (auto patience = 200us; !outcome && open_.size() > 1 && patience < 5s; patience *= 2) {
      const bool later = open_[1]->arena.output_touched() || open_[1]->request->test();
      open_[1]->was_tested = true;
      outcome = oldest.request->test();
      oldest.overtaken |= later && !outcome;
      if (!outcome) outcome = oldest.request->wait_for(patience);
    }
    const Outcome last = outcome ? *outcome : oldest.request->wait();
    record_return(std::move(open_.front()), last);
    open_.pop_front();
  }

  // What is wrong with this rank's call, in words that the reason for refusing it must hold.
  std::string flaw(const AuditStep& step) const {
    if (!step.is_wrong_on(comm_.rank())) return "";
    const bool has_type = step.collective != Collective::barrier && comm_.rank() % 2 == 0;
    return has_type ? "type" : "the wrapper of rank " + std::to_string(comm_.rank()) + " objects";
  }

  gridcast::Call call_of(Open& open) const {
    gridcast::Call call = open.arena.call();
    if (const std::string wrong = flaw(open.step); wrong == "type") {
      call.type = static_cast<Type>(99);
    } else {
      call.refusal = wrong;
    }
    return call;
  }

  void record_issue(Open& open) {
    const AuditStep& step = open.step;
    const auto region = [](Arena::Region each) { return std::array{each.at, each.bytes}; };
    AuditLine(file_, "issue")("comm", id_)("seq", open.sequence)("op", name(step.collective))(
        "element", step.element->name)("count", step.count)("uneven", step.uneven)(
        "salt", step.salt)("root", step.has_root() ? step.root : -1)("deviant", step.deviant)(
        "wrong", flaw(step))("deadline", step.late < 0 ? 0 : script_.deadline.count())(
        "in", region(open.arena.in()))("out", region(open.arena.out()))(
        "arena", open.arena.all().size())("input", digest(open.arena.input()))("land",
                                                                               int{step.has_land});
  }

  void record_return(std::unique_ptr<Open> open, const Outcome& outcome) {
    {
      AuditLine line(file_, "return");
      Arena& arena = open->arena;
      line("request_number", open->request_number)("written_early", open->written_early);
      line("output", digest(arena.output()))("overtaken", open->overtaken)("started",
                                                                           open->started);
      if (outcome && open->step.element == kElements.data())
        line("moments", moments(arena.output()));
      if (outcome) arena.round_off_noise();
      line("arena", digest(arena.all()))("input", digest(arena.input()));
      describe(line, open->sequence, outcome);
    }
    open->request.reset();
    returned_.push_back(std::move(open));
    if (returned_.size() > kWatched) retire();
  }

  // A rounded sum cannot be checked by digest. One lost or doubled input moves these by 1 or more.
  static std::array<double, 2> moments(std::span<const std::byte> output) {
    std::array<long double, 2> sums{};
    for (std::size_t index = 0; index < output.size() / sizeof(double); ++index) {
      double value = 0;
      std::memcpy(&value, &output[index * sizeof(double)], sizeof(double));
      if (!std::isfinite(value)) return {-1, -1};
      sums[0] += value;
      sums[1] += value * static_cast<double>(index % 251);
    }
    return {static_cast<double>(sums[0]), static_cast<double>(sums[1])};
  }

  void describe(AuditLine& line, Sequence sequence, const Outcome& outcome) {
    evicted_ |= gridcast::needs_rejoin(outcome.error());
    line("comm", id_)("seq", sequence)("numbered", outcome.sequence());
    line("error", outcome ? "none" : name(outcome.error()))("op", name(outcome.collective()));
    line("members", runs(outcome.members()))("left", runs(outcome.left()));
    line("came", runs(outcome.came()))("culprits", runs(outcome.culprits()));
    line("algorithm", outcome.algorithm())("reason", outcome.reason());
    const gridcast::Statistics statistics = comm_.statistics();
    std::uint64_t conflicts = 0;
    for (const auto& link : statistics.links) conflicts += link.conflicts;
    line("slow", std::ranges::count(statistics.links, gridcast::LinkHealth::slow,
                                    &gridcast::Statistics::Link::health));
    line("conflicts", conflicts)("reruns", statistics.reruns)("cuts", statistics.cut_links);
    line("resent", statistics.resent_bytes)("moves", statistics.moves)("dead",
                                                                       statistics.dead_nodes);
    line("compressed", int{statistics.sent_bytes < statistics.plain_bytes});
    line("epoch", statistics.maps.empty() ? 0 : static_cast<int>(statistics.maps.back().epoch));
  }

  void retire() {
    Open& old = *returned_.front();
    AuditLine(file_, "later")("comm", id_)("seq", old.sequence)("arena", digest(old.arena.all()));
    returned_.pop_front();
  }

  Communicator comm_;
  std::string id_;
  AuditScript script_;
  int file_;
  Dice dice_;
  std::deque<std::unique_ptr<Open>> open_;
  std::deque<std::unique_ptr<Open>> returned_;
  std::pair<Sequence, std::unique_ptr<LongCall>> last_long_;
  bool evicted_ = false;
};

}  // namespace audit

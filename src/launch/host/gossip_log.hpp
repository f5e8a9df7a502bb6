// What the launchers of one job add to their gossip: runs, and an append-only log.
//
// They share the network with the job, so little is said twice:
//
// - A new entry goes down a binomial tree from its publisher, and reaches each launcher once.
// - That misses whoever is below a lost launcher. So at each beat a launcher tells one of its
//   peers, in turn, which entries it holds, and is sent the rest.
// - A status that has changed follows all entries that the peer is not known to hold.
//
// Messages:
//
//   Introduction          who the sender is, and of which run; first, and again once it has one
//   Invitation, Refusal   a run's answers to a launcher that names it (gathering.hpp)
//   Offer                 in their place, in a named run (attempt_gathering.hpp)
//   Entry, Holdings       one line of the log; how many of each life's the sender holds
//   Farewell              the sender ends. A connection may break with the last statuses in it, so
//   it
//                         stays until those that it calls have answered, or have ended too
//
// Invariants:
//
// - Statuses, and the last two rows, pass only within one run, or among founders of one
//   scheduler's job.
// - Each life's entries are delivered once and in order, and before any status that followed them.
#pragma once

#include <deque>

#include "launch/host/gossip.hpp"
#include "launch/layout.hpp"
#include "launch/process/node_count.hpp"
#include "storage/disk_errand.hpp"

namespace gridcast::launch {

struct Introduction {
  std::size_t machine = 0;
  std::uint64_t life = 0;  // Random, and new for every launcher process.
  RunId run = RunId::none;
  RunId rejoin = RunId::none;  // These two are as in its JobLayout,
  std::string schedulers_job;
  Identity identity;  // and these two as in its LauncherStatus.
  std::uint64_t port = 0;
  std::string host;
  auto fields() {
    return std::tie(machine, life, run, rejoin, schedulers_job, identity, port, host);
  }
};

// Of a machine in a job with --mpi. See mpi/idle_nodes.hpp.
enum class MpiRanksState : std::uint8_t { none, running, ending };

struct LauncherStatus {
  std::uint64_t beat = 0;  // Orders one machine's standings. 0: it has not come.
  std::uint64_t life = 0;
  Identity identity;
  std::uint64_t port = 0;  // A checksum of its address, and of the running kernel that has that.
  // `named.disk` has what it found, even if the run has no name.
  bool has_tried_disk = false;
  bool has_met_all = false;  // As a founder.
  bool began = false;        // It has started its ranks.
  bool joining = false;      // Some rank of its has called join(),
  bool joined = false;       // and some call has returned.
  bool left = false;         // It was interrupted, or gave up before the run began.
  bool idle = false;
  bool finishing = false;
  bool stopped = false;
  bool stops_at_checkpoint = false;  // All repeat it, since only a rank can see to that.
  bool cut_short = false;            // It had an order before it was idle.
  bool any_ended = false;            // Of its processes, so that the others take a census.
  bool had_a_last_life = false;      // These two are for StrandedWatch::may_begin_afresh().
  bool has_a_survivor = false;
  MpiRanksState mpi_ranks = MpiRanksState::none;
  MajorityReport census;
  Epoch casting_vote{};                       // The last map whose vote it keeps.
  std::optional<NodeCount> stranded;          // Why it has stopped, if that is why.
  std::optional<bootstrap::StopOrder> order;  // Likewise.
  // The machines that refuse its key. It calls only a few, and the others would think them absent.
  std::vector<std::uint32_t> refused_by;
  bool saw_the_end = false;
  std::vector<std::uint32_t> ended_without;  // The machines that were lost when it ended the run.
  InputFacts input;                          // Rank 0's. All repeat it.
  AttemptStatus named;
  storage::DiskErrand errand;                         // The last from a rank 0 on this machine.
  std::map<std::size_t, storage::DiskReply> replies;  // By the machine whose errand it was.
  auto fields() {
    return std::tie(beat, life, identity, port, has_tried_disk, has_met_all, began, joining, joined,
                    left, idle, finishing, stopped, stops_at_checkpoint, cut_short, any_ended,
                    had_a_last_life, has_a_survivor, mpi_ranks, census, casting_vote, stranded,
                    order, refused_by, saw_the_end, ended_without, input, named, errand, replies);
  }
  bool operator==(const LauncherStatus&) const = default;
};

struct HeardOffer {
  AttemptOffer offer;
  Time began;
};

namespace run_messages {

struct Entry {
  std::size_t machine = 0;
  std::uint64_t life = 0;
  std::uint64_t number = 0;
  std::string line;
  auto fields() { return std::tie(machine, life, number, line); }
};
using Holdings = std::map<std::uint64_t, std::uint64_t>;  // How many entries, by life.
struct Invitation {
  RunId run = RunId::none;
  Duration age{};
  auto fields() { return std::tie(run, age); }
};
struct Refusal {
  Identity former;  // The machine's. If nothing speaks against that, the run is being stopped.
  auto fields() { return std::tie(former); }
};
struct Offer {
  AttemptOffer offer;
  Duration age{};
  auto fields() { return std::tie(offer, age); }
};
struct Farewell {
  bool is_answer = false;
  auto fields() { return std::tie(is_answer); }
};
using Any = std::variant<Introduction, Invitation, Refusal, Offer, Entry, Holdings, Farewell>;

struct Peer {
  Holdings holds;                     // At least these.
  std::deque<std::size_t> down_tree;  // Places in the log, to send now.
  std::size_t caught_up = 0;          // It holds the log up to here,
  std::size_t catch_up_to = 0;        // and is to be sent what it lacks up to here.
  bool holdings_due = false;
  std::optional<Introduction> who;
  bool introduction_due = true;
  bool invited = false;
  std::optional<Refusal> refusal;  // To it, or from it.
  std::optional<HeardOffer> offer;
  bool offer_due = true;
  bool farewell_said = false;
  bool farewell_answer_due = false;
};

}  // namespace run_messages

class GossipLog final : public Gossip<LauncherStatus, run_messages::Any, run_messages::Peer> {
 public:
  using Listener = std::function<void(std::size_t machine, std::string_view line)>;

  // `has_lines` asks for a call of deliver(). The first status that it is given has this `life`.
  GossipLog(PeerNetwork& network, const JobLayout& layout, std::uint64_t life,
            std::string variables, std::function<void()> has_lines);

  void set_time(Time now) { now_ = now; }  // For whatever is asked of it before its tick.
  void publish(std::string line);
  // Gives the listener the lines that it has not had.
  void deliver(const Listener& listener);
  // Entries that came when they were already held.
  std::size_t repeats() const { return repeats_; }

  std::uint64_t life() const { return life_; }
  // Whether that launcher was heard just now. That is over long before it counts as lost.
  bool is_in_reach(std::size_t machine) const;
  bool lost(std::size_t machine) const;
  // Whether the machine is known to have no process of this run: it has left, or another launcher
  // holds its very port. One with its address elsewhere may be a spare for a machine that is cut
  // off.
  bool vacant(std::size_t machine) const;
  // Whether a call to it has been refused, well after it was last heard. A paused one's is not.
  bool port_is_closed(std::size_t machine) const;
  // For a founder: whether the one that it has heard of there has given up, ended or been replaced.
  bool has_gone(std::size_t machine) const;
  bool has_another_schedulers_job(std::size_t machine) const;
  // A launcher that was frozen for long enough to be lost must hear afresh of each other one before
  // it ends. Any that has gone meanwhile with its own share done has ended without it.
  bool is_thawing() const { return has_just_thawed() || !unheard_since_thaw_.empty(); }
  bool was_given_up() const;

  RunId run() const { return run_; }
  void begin_run(RunId run) { enter(run, now_); }
  // When the run began, on this machine's clock.
  Time began() const { return began_; }
  // Whether this launcher was admitted to a run that had begun without it.
  bool came_back() const;
  // Why the run that it names will not have it, if that is known.
  std::string refusal() const;
  // Each with the machine of one such peer.
  std::map<RunId, std::size_t> runs_of_peers() const;

  // That of the newest attempt that any peer is of, other than this launcher's own. Or null.
  const HeardOffer* newest_offer() const;
  // It forgets all that it has heard of the others. Those that are no founders count as having
  // left.
  void enter_attempt(const AttemptOffer& offer, Time began);
  const std::optional<AttemptOffer>& offer() const { return offer_; }
  void amend_offer(bool admits, storage::RunState state);

  void hang_up_on(std::size_t machine);  // Once it has moved.
  // Sends what is left. Ticks must go on until it is finished().
  void finish();
  bool finished() const { return hanging_up_ && peers_.empty(); }

 private:
  using Entry = run_messages::Entry;

  std::optional<Message> next_for(Peer& peer) override;
  void take(Peer& from, run_messages::Any& message) override;
  bool believes(Peer& from) override;
  void note_hang_up(std::size_t called, const PeerConnection& connection) override;
  bool goes_on() override;

  bool of_this_run(const Peer& peer) const;
  bool is_of_this_gathering(const Peer& peer) const;
  std::string objection(const Identity& returning, const Identity& former) const;
  bool is_displaced(const Introduction& who) const;
  bool was_there(const Introduction& who) const { return statuses_[who.machine].life == who.life; }
  bool has_just_thawed() const;
  void note_freeze();
  void enter(RunId run, Time began);
  void start_afresh(Peer& peer) const;
  std::optional<Entry> next_entry_for(Peer& peer);
  bool is_below(const Peer& peer, std::size_t publisher) const;
  void append(Entry entry);
  void hear(Peer& from, const Introduction& who);
  void hear(Peer& from, const run_messages::Invitation& invitation);
  static void hear(Peer& from, const run_messages::Refusal& refusal) { from.refusal = refusal; }
  void hear(Peer& from, const run_messages::Offer& offer) const;
  void hear(Peer& from, run_messages::Farewell farewell);
  void hear(Peer& from, Entry& entry);
  void hear(Peer& from, const run_messages::Holdings& theirs);
  void hang_up_once_heard();

  const JobLayout& layout_;
  const std::uint64_t life_;
  std::function<void()> has_lines_;
  RunId run_ = RunId::none;
  Time began_;
  std::optional<AttemptOffer> offer_;
  std::deque<Entry> log_;
  std::size_t delivered_ = 0;
  run_messages::Holdings next_number_;
  std::size_t repeats_ = 0;
  std::vector<std::int64_t> found_nobody_at_;  // Ticks, as all of this type are.
  Time ticked_at_ = kNever;
  std::int64_t thawed_at_ = 0;
  std::map<std::size_t, std::int64_t> unheard_since_thaw_;  // To its first news, or 0.
  std::set<std::size_t> gone_since_thaw_;
  bool was_given_up_ = false;
  bool echoed_idle_ = false;  // Another launcher has sent that back, and so waits no more for this.
  std::optional<std::int64_t> finishing_since_;  // Verdicts of loss stand still from then on.
  std::set<std::uint64_t> need_no_more_;  // Lives that have ended, or have heard the farewell.
  bool hanging_up_ = false;
};

}  // namespace gridcast::launch

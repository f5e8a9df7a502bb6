// One node's part in agreeing on each next map, with no master and no disk.
//
// Each decision is single-decree Paxos (Lamport, 1998) among the members of the last map, carried
// by an echo wave (Chang, 1982) in which a higher ballot puts out a lower one. A wave waits on each
// link until the link answers or goes down, and any change of a link starts a higher ballot.
// A link that keeps changing is held down meanwhile (hold_down.hpp), so that some wave ends.
// Before the first map, a changed link waits a moment for a survey that it can share with others.
//
// An incarnation votes only on successors of a map that holds it, and a restart makes a new
// incarnation. So no vote can be forgotten and cast again.
//
// A quorum is a majority of the last map, or exactly half of it with its casting vote
// (casting_votes.hpp). So any two quorums share a voter, and nothing rests on knowing that a
// process has ended: a node that answers from a new one may still run elsewhere, cut off. The half
// also waits until each of the other nodes answers, so that a cut alone never evicts half of a job.
// Nor does a quorum evict nodes that are cut off, if it could not go on without them
// (grid/needed_nodes.hpp).
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "grid/casting_votes.hpp"
#include "grid/event.hpp"
#include "membership/code_ledger.hpp"
#include "membership/neighbours.hpp"
#include "membership/open_collectives.hpp"
#include "membership/planning_debt.hpp"
#include "membership/roll_call.hpp"

namespace gridcast::membership {

enum class MemberState : std::uint8_t {
  joiner,   // It carries waves and may start one, but has no vote.
  member,   // The last map holds this incarnation.
  retired,  // Evicted or isolated, or it has left.
};

class Agreement {
 public:
  Agreement(const Map& first_map, const Placement& placement, NodeId self, const Timers& timeouts,
            std::uint64_t nonce, fabric::Router& router, OpenCollectives& collectives,
            EventSink& event_sink);

  // Before anything else. The first map may lack these nodes (tests/model/founders.pml).
  void begin_without(const std::vector<NodeId>& absent);
  void begin_with(Holders::Moves seats) { seats_ = std::move(seats); }    // See takeover.hpp.
  void may_keep_needed_nodes(bool may) { may_keep_needed_nodes_ = may; }  // grid/needed_nodes.hpp
  // Without these, a casting vote ends with this process.
  void share(std::shared_ptr<CastingVotes> votes) { casting_votes_ = std::move(votes); }
  void set_time(Time now) { neighbours_.set_time(now); }
  void showed_life(Time now) { neighbours_.showed_life(now); }
  void on_arrival(const fabric::Arrival& arrival);
  void advance();
  // When to advance again. Ask after the node has sent all that it has to send.
  Time wake_at() { return neighbours_.wake_at(); }

  // Asks for a decision, unless one is being made.
  void recover();
  // Takes back a healed link, its rate or a restarted neighbour: between collectives, when that
  // costs least, or else once it has waited for Timers::return_wait(). For a link, or a rate
  // that has fallen, a collective is interrupted only as PlanningDebt allows.
  void consider_changes(bool is_between_collectives, bool awaits_plan);
  void retire(Error why = Error::evicted);
  // Asks for a map without this member, and retires with `moved` once it has that. It votes until
  // then, since others may have died unnoticed. It stays if the next map cannot do without it.
  // `on_leaving` is called before any rank hears that it goes. See tests/model/movers.pml.
  void ask_to_leave(std::function<void()> on_leaving);
  void rejoin();
  void send_register_news(Direction to, Bytes bytes) {
    neighbours_.send(to, RegisterNews{epoch(), std::move(bytes)});
  }
  void tell_neighbours(const Message& word) { neighbours_.send_where_room(word); }
  // The node must then stay for as long as Neighbours::awaits_farewells().
  void say_farewell();

  void spread(const Bulletin& bulletin, std::optional<Direction> from);
  std::vector<std::string> bulletins() const;  // In ascending order.
  void note_loaded(const std::vector<LoadedFile>& files) { spread(code_.note_own(files), {}); }
  const CodeLedger& code() const { return code_; }

  MemberState member_state() const { return member_state_; }
  bool recovering() const { return wave_.has_value(); }
  bool lacks_majority() const { return isolation_.has_value(); }
  // How many nodes are out of reach, if this one waits for a repair that joins them to it.
  std::size_t unreached_until_repair() const {
    return isolation_ ? isolation_->unreached_until_repair : 0;
  }
  // Only the leader of a survey finds that, and only in a job whose deaths are final.
  bool first_map_is_impossible() const { return first_map_is_impossible_; }
  Epoch epoch() const { return last_ ? last_->epoch : Epoch{}; }
  // Random, and the same on all nodes that hold this map.
  std::uint64_t map_nonce() const { return last_ ? last_->origin.nonce : 0; }
  // The latest map that is known to hold no earlier incarnation of this neighbour.
  Epoch left_out_by(Direction link) const { return left_out_by_[index(link)]; }
  const Map& map() const { return map_; }
  const Neighbours& neighbours() const { return neighbours_; }
  // Nodes that the latest stalled wave waited for.
  std::vector<NodeId> missing() const;
  void list_working_set(base::WorkingSet& set) const;

 private:
  void spread(CodeNews news, std::optional<Direction> from);
  enum class Phase : std::uint8_t { held, surveying, reported, stalled, accepting, accepted };

  struct Wave {
    Ballot ballot;
    std::optional<Direction> parent;  // None at the leader.
    Phase phase = Phase::held;
    std::set<Direction> heard;    // Links that have answered the survey, or brought it.
    std::set<Direction> awaited;  // In the current phase.
    std::set<Direction> children;
    Findings findings;
    bool has_quorum = false;
    bool found_no_majority = false;  // Every node of the tree hears that.
    bool is_tied = false;            // And this.
    bool awaits_held_links = false;
    bool owes_word_of_wait = false;  // To the leader.
    bool wait_is_over = false;
    // A link has changed under it, so it must make no map. This node then leads another at this
    // time of the awake clock, unless a higher ballot comes first.
    std::optional<Time> outdated_until;
  };

  // From the first survey that found no majority, until one finds a majority. A node that is merely
  // in a long recovery is not isolated, so a survey that is under way at the timeout is waited for.
  struct Isolation {
    Time since;  // On the awake clock.
    Time known_until;
    std::uint32_t in_reach = 0;
    bool announced = false;
    std::size_t unreached_until_repair = 0;  // With any, there is no timeout.
  };

  void take_link_news();
  void on_link_news(const LinkWatch::News& news);
  void on_message(Direction from, Message message);
  void on_wave(Direction from, WaveMessage message);
  void on_findings(Direction from, Findings findings);
  void on_stranded(Direction from, const Stranded& stranded);

  void keep_map_true();
  void on_slowness();
  bool has_healed(Direction link) const;
  void seek_admission();
  Time answer_roll();
  void put_off_survey(const LinkWatch::News& news);
  void lead();
  void enter(Ballot ballot, std::optional<Direction> parent);
  bool settled_in() const;
  void step();
  void spread_survey();
  void report();
  void on_answered_twice(const AnsweredTwice& twice);
  void announce_silent_nodes();
  bool has_waited_for_missing() const;
  void try_to_propose();
  void on_stalled(const Stalled& stalled);
  void watch_isolation();
  void accept(const Decision& decision);
  void install(const Decision& decision, std::optional<Direction> from);
  void forget_dead_map();
  void begin_epoch();
  void take_member_state(const Decision& decision, bool is_next);

  std::uint64_t keeper() const;
  CastingVotes::Taker as_taker() const;
  bool take_casting_vote();  // Returns whether it has it only from now on.

  void send_wave(Direction to, decltype(WaveMessage::body) body);
  void announce(EventKind kind);

  NodeId self_;
  Timers timeouts_;
  std::uint64_t nonce_;
  fabric::Router& router_;
  OpenCollectives& collectives_;
  EventSink& event_sink_;
  Placement placement_;
  Map first_map_;
  Holders::Moves seats_;
  Map map_;
  Neighbours neighbours_;
  RollCall roll_call_;
  std::shared_ptr<CastingVotes> casting_votes_;

  MemberState member_state_ = MemberState::joiner;
  Time joining_since_;
  std::set<Ballot> answered_as_joiner_;
  std::optional<Time> aside_until_;  // A joiner keeps its links down till then. See AnsweredTwice.
  bool was_member_ = false;
  std::optional<Decision> last_;
  std::optional<Ballot> dead_map_;  // See Obituary.
  std::map<NodeId, Time> left_out_at_;
  std::array<Epoch, kDirections.size()> left_out_by_{};
  std::map<std::string, Time> bulletins_;  // With when each is forgotten, on the awake clock.
  CodeLedger code_;
  bool ended_ = false;
  bool first_map_is_impossible_ = false;
  bool may_keep_needed_nodes_ = false;

  // These last until the next decision.
  std::optional<Wave> wave_;
  Time recovering_since_;  // By the real clock, since the rest wait while this node pauses too.
  std::uint64_t highest_round_ = 0;
  int repeated_surveys_ = 0;
  bool had_two_answers_ = false;  // To the last survey that this node led to its end.
  std::optional<Vote> vote_;
  std::optional<CastingVotes::Taker> took_casting_vote_as_;
  std::function<void()> on_leaving_;  // Empty unless this node has asked to leave.
  std::map<NodeId, Time> missing_since_;
  bool has_heard_missing_ = false;  // Since the last Stalled.
  std::set<NodeId> stranded_;  // Those that a joiner has heard from since any of its links fell.
  std::set<NodeId> announced_silent_;
  std::optional<Isolation> isolation_;
  std::set<Direction> asked_to_admit_;  // The links over which a joiner has sent its request.
  std::set<Direction> join_requests_;   // Those over which a member has had one.
  std::optional<Time> return_waits_since_;
  PlanningDebt planning_debt_;
  bool slowness_waits_ = false;
  // As `map_` has it. Every wake-up asks, and the map's own line would be cold.
  std::array<bool, kDirections.size()> is_cut_{};
};

}  // namespace gridcast::membership

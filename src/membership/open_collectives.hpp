// The open collectives, as agreement sees them: bytes that it gathers, merges and decides on.
#pragma once

#include "membership/messages.hpp"

namespace gridcast::membership {

class OpenCollectives {
 public:
  virtual ~OpenCollectives() = default;

  // Nothing may become prepared, start or finish from now until install() or evict(). It is called
  // again for each further ballot.
  virtual void freeze() = 0;
  // Of this node together with its subtree, which has reported `below`.
  virtual Bytes report(const Bytes& below) = 0;
  // See HeardSince.
  virtual std::optional<std::uint64_t> heard_since() const { return std::nullopt; }
  // Empty bytes are the report of a node that has nothing to say.
  virtual Bytes merge(const Bytes& one, const Bytes& other) = 0;
  // Whether the survey that has just ended took so long that another would give a better verdict.
  virtual bool needs_quicker_survey(const Bytes& merged) = 0;
  virtual Bytes judge(const Bytes& merged, bool admits_anyone) = 0;

  // A map that holds this incarnation, perhaps for the first time.
  virtual void install(const Decision& decision, const Map& map) = 0;
  // What a neighbour gave to Agreement::send_register_news(), under the present map.
  virtual void on_register_news(Direction from, const Bytes& bytes) = 0;
  virtual void on_stuck(const Stuck& /*word*/) {}
  virtual void on_waiting(Direction /*from*/, const Waiting& /*word*/) {}
  // This incarnation is over. `why` is an error that needs_rejoin().
  virtual void evict(Error why) = 0;
  virtual void job_ended() = 0;
};

}  // namespace gridcast::membership

// Writes the lines that src/history/README.md defines for a job that keeps checkpoints.
#pragma once

#include <functional>
#include <gridcast/gridcast.hpp>
#include <sstream>

namespace gridcast {

// For one life of one rank. Each method returns the outcome that it is given.
struct CheckpointLines {
  void offered(int step, const RankState& state) const {
    write("offered rank=" + std::to_string(rank) + " step=" + std::to_string(step) + digest(state));
  }
  Outcome saved(int step, const Outcome& outcome) const {
    const std::string afresh = outcome.collective() == Collective::restore ? " afresh=1" : "";
    return line("saved", step, outcome, outcome.left().empty() ? afresh : " moved=1");
  }
  Outcome restored(int step, const RankState& state, const Outcome& outcome) const {
    return line("restored", step, outcome, digest(state));
  }
  // For a program that may be replayed.
  Outcome restored(const Communicator& world, int step, const RankState& state,
                   const Outcome& outcome) const {
    const bool is_alone = outcome && world.next_sequence() <= outcome.sequence();
    return line("restored", step, outcome, digest(state) + (is_alone ? " alone=1" : ""));
  }
  Outcome finished(int step, const Outcome& outcome) const {
    return line("finished", step, outcome, "");
  }
  Outcome computed(const Communicator& comm, int step, const Outcome& outcome) const {
    std::string word = comm.name();
    std::erase(word, ' ');
    if (word != "world") word += "." + std::to_string(comm.world_rank(0));
    return line("computed", step, outcome, " comm=" + word);
  }

  Outcome line(const char* kind, int step, const Outcome& outcome, const std::string& rest) const {
    std::ostringstream text;
    text << kind << " rank=" << rank << " life=" << life << " seq=" << outcome.sequence()
         << " error=" << name(outcome.error()) << " step=" << step << rest;
    write(text.str());
    return outcome;
  }
  static std::string digest(const RankState& state) {
    std::size_t all = 0;
    for (const RankState::Part& part : state.parts) {
      const auto* const bytes = reinterpret_cast<const char*>(part.bytes.data());
      all = 31 * all + std::hash<std::string_view>()({bytes, part.bytes.size()});
    }
    return " state=" + std::to_string(all);
  }

  Rank rank = 0;
  long life = 0;
  std::function<void(const std::string&)> write;
};

}  // namespace gridcast

// How a launcher has ended, and what follows from that for a named run.
#pragma once

#include <span>

#include "launch/host/named_run.hpp"

namespace gridcast::launch {

inline constexpr int kTryAgain = -1;  // In place of an exit code.
inline constexpr int kRestartsInANamedRun = 3;

struct Ending {
  int signal = 0;                             // That interrupted the launcher.
  std::string never_came;                     // Why nothing was started, if so.
  std::optional<bootstrap::StopOrder> order;  // That ended the job.
  std::vector<std::string> lost;  // Silent at the end. What they published before was heard.
  bool too_late = false;  // It came back to a run that ended without admitting any of its ranks.
  std::string stranded;   // Why the job was ended, if it could never have gone on.
  bool had_finished = false;  // It was stranded by ranks that had finished, and not by deaths.
  std::string gave_up;        // Why this machine has left an attempt of a named run, if it has.

  // All but the signal, for the user. Empty if there is nothing to tell.
  std::string trouble() const;
};

struct RankDeath {
  int code = 0;
  std::string story;
};

struct Conclusion {
  int code = 0;
  std::string news = {};  // It follows the run's name.
};

// `deaths` are those of ranks, with the earliest first. It notes in `named` what the next attempt
// must know.
Conclusion conclusion_of(NamedRun& named, const Ending& ending, std::span<const RankDeath> deaths,
                         bool has_finished, Time now);

}  // namespace gridcast::launch

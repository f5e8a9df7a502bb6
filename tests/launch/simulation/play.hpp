// Plays a scene, and then has the operator finish the run. Besides promises.hpp, it holds it to:
//
// 9. Once no blow lasts, the run computes within a minute, and ends within its work and another.
//    That holds with one machine gone for ever too, if a spare or a standby can replace it.
// 10. If no blow follows a stop, the run stands still within 4 s, and every host exits within a
//     minute. After `gridcast stop` the run stays stopped.
// 11. Once the run has ended, every host exits by itself. One that was away then may not, if its
//     folder has no record, a newer claim or a shared finish that is still provisional, if it had
//     heard, and its machine, disk or `resume` then went down, or if that befell all who saw the
//     end.
// 12. After any other end, the next `resume` on all machines goes on, and then gives 0 on all.
#pragma once

#include "scene.hpp"

namespace gridcast::launch::simulation {

struct Played {
  std::vector<std::string> complaints;
  std::vector<std::string> story;
  std::map<std::string, std::uint64_t> tally;
};

Played play(const Scene& scene);

}  // namespace gridcast::launch::simulation

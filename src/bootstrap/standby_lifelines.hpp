// Tells a neighbour on standby that has ended from one that is paused behind a firewall. Both
// refuse every call, and make none.
//
// So before the nodes go to sleep, each calls its neighbours once, which the firewall in front of
// it allows. The connection stays idle. Its kernel keeps it open in a pause, and closes it at a
// death.
//
// A neighbour whose calls are refused wakes the node by it. The node lets go once it is awake and
// cannot make that line itself, since its refusals then show a firewall that no wait will mend. So
// on a side where it is the caller, it holds on unless its own calls are refused too.
#pragma once

#include "bootstrap/job_config.hpp"

namespace gridcast::bootstrap {

// All ranks do this at once. A call that does not get through within a second is done without.
StandbyLifelines make_standby_lifelines(const JobConfig& job,
                                        const decltype(JoinOptions::exchange)& exchange);

// Whether the neighbour still holds its end. Once this has been asked, the kernel probes the
// connection, and so finds out if the network has dropped it or the machine has restarted.
bool is_still_held(const os::Descriptor& lifeline);

}  // namespace gridcast::bootstrap

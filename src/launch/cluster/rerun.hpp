// A launcher outlives its ranks, to hear how the job ends. So a command with --rejoin, after a
// crash, finds its port taken. It then asks that launcher to restart the nodes that have ended.
//
// The request and the answer are notes in that launcher's mailbox. Only a command that names its
// run, and has its program, asks.
#pragma once

#include <functional>
#include <stdexcept>

#include "bootstrap/mailbox.hpp"
#include "launch/job_spec.hpp"

namespace gridcast::launch {

// No failure: the earlier launcher has done what was wanted, and the text says what.
struct HandedOver : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Lets a later launcher of the same job and command find this one.
void accept_reruns(const JobSpec& job, const bootstrap::Mailbox& mailbox);
void refuse_reruns(const bootstrap::Mailbox& mailbox);
// Whether one has asked. It gets no answer, and takes this launcher's place once that has ended.
bool take_rerun(const bootstrap::Mailbox& mailbox);
// Calls `restart` if one has asked. It returns the nodes that it has restarted.
void answer_reruns(const bootstrap::Mailbox& mailbox,
                   const std::function<std::vector<NodeId>()>& restart);

// Throws HandedOver, or std::invalid_argument if no node needed it or the run is another.
// Returns true if that launcher ends instead, and false if there is none or it does not answer.
bool hand_over_to_earlier_launcher(const JobSpec& job);

// These throw std::invalid_argument if a launcher here uses the folder of this named run. The first
// minds only one that stands for the same machine.
void refuse_if_resumed_here(const JobSpec& job);
void refuse_if_in_use_here(const NamedRun& named);

}  // namespace gridcast::launch

// Gives standard input to whichever of a launcher's processes is rank 0.
//
// One that starts as rank 0 starts with it. A spare starts with a copy (spare_input.hpp), and
// asks in join() what it is to have (bootstrap/input_note.hpp). If what it has read by then is
// not what its rank would have read, it must not go on.
//
// Only the first host can say that the input is empty. Until it has, a rank 0 on another machine
// that has none gets a pipe on which nothing comes.
#pragma once

#include <map>

#include "bootstrap/input_note.hpp"
#include "launch/host/named_run.hpp"
#include "launch/input/input_mark.hpp"
#include "launch/input/spare_input.hpp"
#include "launch/input/standard_input.hpp"
#include "launch/launcher.hpp"
#include "launch/layout.hpp"

namespace gridcast::launch {

class InputGiver {
 public:
  InputGiver(const JobSpec& job, const JobLayout& layout, const std::filesystem::path& mailbox);

  struct Start {
    os::Descriptor input;  // Empty if it gets none.
    std::string refusal = {};
  };
  // For a process that is about to start. Throws std::system_error.
  Start for_start(const ProcessInfo& process);
  // Once a tick, with the most that any machine has told. Gives what this one has to tell.
  InputFacts tick(const InputFacts& heard);
  // Whether the launcher should wait for it. Other hosts' pipes may be idle for good, as under ssh.
  bool is_late() const { return is_first_host_ && input_.is_late(); }
  // Whether rank 0 will have none, and so may begin anywhere. It can tell before any rank starts.
  bool has_none_to_give() const { return is_first_host_ && input_.is_empty(); }
  std::uint64_t checksum() const;  // Of this machine's own, or 0 if that has no bytes.
  InputSupply supply(const InputFacts& known) const;

 private:
  struct Files {
    SpareInput copy;
    os::Descriptor input = {};
  };

  bool awaits_first_host() const;
  void end_the_wait(InputFacts::State known);
  os::Descriptor open_afresh();
  bootstrap::InputNote answer(const bootstrap::InputNote::Request& request);

  StandardInput& input_ = StandardInput::of_this_process();
  bootstrap::Mailbox mailbox_;
  bool has_spares_;
  off_t room_;          // For each spare's copy.
  bool is_first_host_;  // What it is given, even nothing, is what the user means rank 0 to have.
  std::optional<InputMark> mark_;
  bool has_started_ = false;
  bool was_asked_ = false;
  bool rank_0_waits_ = false;  // It has started here while awaits_first_host(),
  os::Descriptor silence_;     // and this is the other end of what it was given.
  bool has_waited_in_vain_ = false;
  bool has_announced_input_ = false;
  bool has_warned_of_length_ = false;
  AccessWatch watch_;
  std::map<ProcessNumber, Files> files_;
};

}  // namespace gridcast::launch

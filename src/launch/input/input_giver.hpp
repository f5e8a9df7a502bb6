// Gives standard input to whichever of a launcher's processes is rank 0.
//
// A process gets it as it starts, or never. Spares start with none, so one that is given rank 0
// needs a second process (bootstrap/input_note.hpp).
//
// Only the first host can say that the input is empty. Until it has, a rank 0 on another machine
// that has none gets a pipe on which nothing comes.
#pragma once

#include "bootstrap/input_note.hpp"
#include "launch/host/named_run.hpp"
#include "launch/input/input_mark.hpp"
#include "launch/input/standard_input.hpp"
#include "launch/launcher.hpp"
#include "launch/layout.hpp"

namespace gridcast::launch {

class InputGiver {
 public:
  InputGiver(const JobSpec& job, const JobLayout& layout, const std::filesystem::path& mailbox);

  struct Start {
    os::Descriptor input;   // Empty if it gets none.
    std::string kind = {};  // For InputNote::kKindVariable.
    std::string refusal = {};
  };
  // For a process that is about to start. Throws std::system_error.
  Start for_start(bool is_rank_0);
  // Likewise, for the second process that a note asks for. Nothing if there is to be none, since
  // the first may go on, or since the job is ordered to end.
  std::optional<Start> answer(const bootstrap::InputNote& note, ProcessNumber process);
  // Once a tick, with the most that any machine has told. Gives what this one has to tell.
  InputFacts tick(const InputFacts& heard);
  // Whether the launcher should wait for it. Other hosts' pipes may be idle for good, as under ssh.
  bool is_late() const { return is_first_host_ && input_.is_late(); }
  // Whether rank 0 will have none, and so may begin anywhere. It can tell before any rank starts.
  bool has_none_to_give() const { return is_first_host_ && input_.is_empty(); }
  std::uint64_t checksum() const;  // Of this machine's own, or 0 if that has no bytes.
  InputSupply supply(const InputFacts& known) const;

 private:
  bool awaits_first_host() const;
  void end_the_wait(InputFacts::State known);
  os::Descriptor open_afresh();

  StandardInput& input_ = StandardInput::of_this_process();
  bootstrap::Mailbox mailbox_;
  bool has_spares_;
  bool is_first_host_;  // What it is given, even nothing, is what the user means rank 0 to have.
  std::optional<InputMark> mark_;
  bool has_started_ = false;
  bool was_asked_ = false;
  bool rank_0_waits_ = false;  // It has started here while awaits_first_host(),
  os::Descriptor silence_;     // and this is the other end of what it was given.
  bool has_waited_in_vain_ = false;
  bool has_refused_ = false;
};

}  // namespace gridcast::launch

// Gives standard input to whichever of a launcher's processes is rank 0.
//
// One that starts as rank 0 starts with it. A spare starts with an empty file in its place, and
// asks for the input in join() if it is given rank 0 (bootstrap/input_note.hpp). If it has read
// that file by then, it has taken it for the input, and must not go on.
#pragma once

#include <map>

#include "bootstrap/input_note.hpp"
#include "launch/input_mark.hpp"
#include "launch/launcher.hpp"
#include "launch/layout.hpp"
#include "launch/named_run.hpp"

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
  InputSupply supply() const;

 private:
  struct Files {
    os::Descriptor placeholder;
    os::Descriptor input = {};
  };

  bool lacks_marked_input() const;
  os::Descriptor open_afresh();
  bootstrap::InputNote answer(ProcessNumber process);

  StandardInput& input_ = StandardInput::of_this_process();
  bootstrap::Mailbox mailbox_;
  bool has_spares_;
  bool is_first_host_;  // What it is given, even nothing, is what the user means rank 0 to have.
  std::optional<InputMark> mark_;
  bool was_asked_ = false;
  bool has_announced_input_ = false;
  std::map<ProcessNumber, Files> files_;
};

}  // namespace gridcast::launch

// A rank's script may run several programs, and a program may join several times. Each join() is a
// stage, and only equal stages link, so that one rank's second never enters the others' first.
//
// A stage's number is how many joins the rank has completed under this `job-name` since it was last
// started. Under a launcher they are counted by notes in its mailbox, which outlast each program
// and go when the launcher restarts the rank. By hand, only those of this process count.
//
// A program that began a stage and never got in leaves the count in doubt: the next may be its
// second try, or the one after it. So no other process begins a stage after that.
//
// A program that fails before join() is not counted, and only its command tells it from the next.
// So a script may not repeat a command, with the same variables, under one `job-name`.
#pragma once

#include "bootstrap/mailbox.hpp"
#include "config/settings.hpp"

namespace gridcast::runtime {

class Stage {
 public:
  // Begins the rank's next stage. Throws JoinError.
  explicit Stage(const config::Settings& settings);

  std::uint32_t number() const { return number_; }
  // It is also the name of the note that says it has been joined.
  std::string name() const { return note("joined"); }
  // Whether this process has completed a join() before, under any name.
  static bool has_joined_before();
  void note_joined() const;

 private:
  std::string note(std::string_view ending) const;

  bootstrap::Mailbox launcher_;
  std::string name_;
  std::string command_note_;
  std::uint32_t number_ = 0;
};

}  // namespace gridcast::runtime

// How a spare that is given rank 0 gets standard input. Its launcher announces that the job has
// any, the process asks for it, and this note is the answer (launch/input/input_giver.hpp).
#pragma once

#include "bootstrap/mailbox.hpp"

namespace gridcast::bootstrap {

struct InputNote {
  static constexpr const char* kPlaceholder = "no-input";  // Its name.

  struct Request {
    int process = 0;
    bool is_rank_0 = false;

    auto fields() { return std::tie(process, is_rank_0); }
  };

  std::string placeholder = {};  // A path to what the process was started with,
  std::string input = {};        // and one to what replaces that. Empty: unreadable_input().
  std::int64_t offset = 0;
  std::string refusal = {};  // In place of the rest: a line that says why it can have none.

  auto fields() { return std::tie(placeholder, input, offset, refusal); }

  // For the launcher.
  static bool announce(const Mailbox& mailbox);
  static void leave_as_given(const Mailbox& mailbox, int process);  // It starts with the input.
  static std::optional<Request> take_request(const Mailbox& mailbox);
  void leave(const Mailbox& mailbox, int process) const;
};

// Every read of it fails, and so does opening it anew as /dev/stdin. Throws std::system_error.
os::Descriptor unreadable_input();

// For the process. Gives a line that says why it cannot go on as its rank, or else nothing.
std::string take_standard_input(const Mailbox& launcher, const InputNote::Request& request);

}  // namespace gridcast::bootstrap

// How a spare gets the standard input of its rank. Its launcher announces that the job has
// any, the process asks for it, and this note is the answer (launch/input/input_giver.hpp).
#pragma once

#include "bootstrap/mailbox.hpp"

namespace gridcast::bootstrap {

struct InputNote {
  static constexpr const char* kCopy = "standard-input";  // The name of what a spare starts with.

  struct Request {
    int process = 0;
    bool is_rank_0 = false;
    bool may_have_read = false;  // In a way that the launcher cannot see.

    auto fields() { return std::tie(process, is_rank_0, may_have_read); }
  };

  std::string copy = {};   // A path to what the process was started with, unless it keeps that,
  std::string input = {};  // and one to what replaces that. Empty: unreadable_input().
  std::int64_t offset = 0;
  std::string refusal = {};  // In place of the rest: a line that says why it can have none.

  auto fields() { return std::tie(copy, input, offset, refusal); }

  // For the launcher.
  static bool announce(const Mailbox& mailbox);
  static void leave_as_given(const Mailbox& mailbox, int process);  // It starts with the input.
  // It starts with bytes that only rank 0 may have. Throws std::system_error.
  static void leave_as_copied(const Mailbox& mailbox, int process);
  // That of whoever has become rank 0, or else of the process that has become another.
  static std::optional<Request> take_request(const Mailbox& mailbox, std::optional<int> other);
  void leave(const Mailbox& mailbox, int process) const;
};

// Every read of it fails, and so does opening it anew as /dev/stdin. Throws std::system_error.
os::Descriptor unreadable_input();

// For the process. Gives a line that says why it cannot go on as its rank, or else nothing.
std::string take_standard_input(const Mailbox& launcher, int process, bool is_rank_0);

}  // namespace gridcast::bootstrap

#include "bootstrap/attempt_note.hpp"

#include "base/printable.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr std::string_view kAttempt = "attempt";

// A restart removes it, with the rest of that process's stages.
std::string founders_place(int process) { return Mailbox::stages(process) + "founder"; }

}  // namespace

bool AttemptNote::leave(const Mailbox& mailbox) const {
  return mailbox.leave(kAttempt, base::to_printable(*this));
}

bool AttemptNote::leave_founders_place(const Mailbox& mailbox, int process) {
  return mailbox.leave(founders_place(process));
}

std::optional<AttemptNote> AttemptNote::read(const Mailbox& mailbox) {
  const std::optional<std::string> note = mailbox.read(kAttempt);
  return note ? base::from_printable<AttemptNote>(*note) : std::nullopt;
}

bool AttemptNote::take_founders_place(const Mailbox& mailbox, int process) {
  return mailbox.take(founders_place(process)).has_value();
}

}  // namespace gridcast::bootstrap

#include "bootstrap/input_note.hpp"

#include "base/printable.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr std::string_view kAnyNote = "wants-input";

std::string note_of(int process) { return Mailbox::stages(process) + "wants-input"; }
std::string waiver_for(int process) { return Mailbox::stages(process) + "needs-no-input"; }

}  // namespace

bool InputNote::own_input_suits(Rank rank) {
  const char* kind = std::getenv(kKindVariable);
  return kind == nullptr || std::string_view(kind) != (rank == 0 ? kNone : kRank0s);
}

bool InputNote::leave(const Mailbox& launcher, int process) const {
  return launcher.leave(note_of(process), base::to_printable(*this));
}

bool InputNote::is_waived(const Mailbox& launcher, int process) {
  launcher.leave_number(kAnyNote, 1);
  return launcher.read_number(waiver_for(process)).has_value();
}

bool InputNote::may_have_come(const Mailbox& mailbox) {
  return ::unlink(mailbox.place_of(kAnyNote).c_str()) == 0;
}

std::optional<InputNote> InputNote::read(const Mailbox& mailbox, int process) {
  return base::from_printable<InputNote>(mailbox.read(note_of(process)).value_or(""));
}

void InputNote::waive(const Mailbox& mailbox, int process) {
  mailbox.leave_number(waiver_for(process), 1);
}

}  // namespace gridcast::bootstrap

#include "bootstrap/tenure_note.hpp"

#include "base/printable.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr std::string_view kAnyNote = "new-tenure";

std::string note_of(NodeId node) { return "tenure-" + std::to_string(index(node)); }

}  // namespace

void TenureNote::leave(const Mailbox& launcher) const {
  if (launcher.leave(note_of(node), base::to_printable(*this)) && since > Epoch{1})
    launcher.leave_number(kAnyNote, 1);
}

bool TenureNote::may_have_come(const Mailbox& mailbox) {
  return ::unlink(mailbox.place_of(kAnyNote).c_str()) == 0;
}

std::optional<TenureNote> TenureNote::read(const Mailbox& mailbox, NodeId node) {
  return base::from_printable<TenureNote>(mailbox.read(note_of(node)).value_or(""));
}

void TenureNote::remove(const Mailbox& mailbox, NodeId node) { mailbox.remove(note_of(node)); }

}  // namespace gridcast::bootstrap

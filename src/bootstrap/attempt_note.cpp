#include "bootstrap/attempt_note.hpp"

#include <cstdio>
#include <thread>

#include "base/printable.hpp"

namespace gridcast::bootstrap {
namespace {

constexpr std::string_view kAttempt = "attempt";

// A restart removes these, with the rest of that process's stages.
std::string founders_place(int process) { return Mailbox::stages(process) + "founder"; }
std::string taken_place(int process) { return Mailbox::stages(process) + "founded"; }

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
  return std::rename(mailbox.place_of(founders_place(process)).c_str(),
                     mailbox.place_of(taken_place(process)).c_str()) == 0;
}

bool AttemptNote::has_founded(const Mailbox& mailbox, int process) {
  return mailbox.read(taken_place(process)).has_value();
}

void AttemptNote::leave_to_the_next(const Mailbox& mailbox, const std::string& why) {
  while (mailbox.order_stop(StopOrder::mishap(why)))
    std::this_thread::sleep_for(std::chrono::seconds(1));
}

}  // namespace gridcast::bootstrap

// What a launcher tells its nodes of the ranks that begin on spares, because those machines' disks
// have their checkpoint. Only a first map heeds it. All of a job's founders leave the same.
#pragma once

#include "base/printable.hpp"
#include "bootstrap/mailbox.hpp"
#include "grid/holders.hpp"

namespace gridcast::bootstrap {

struct SeatsNote {
  static constexpr std::string_view kName = "seats";

  Holders::Moves moves;

  auto fields() { return std::tie(moves); }

  // Returns whether it could.
  bool leave(const Mailbox& mailbox) const {
    return moves.empty() || mailbox.leave(kName, base::to_printable(*this));
  }
  static SeatsNote read(const Mailbox& mailbox) {
    return base::from_printable<SeatsNote>(mailbox.read(kName).value_or("")).value_or(SeatsNote());
  }
};

}  // namespace gridcast::bootstrap

// What a launcher tells its ranks of the newest record of a checkpoint that any machine had as the
// job began. Ranks read only their own machines' disks, and must not go back past it.
#pragma once

#include "base/printable.hpp"
#include "bootstrap/mailbox.hpp"

namespace gridcast::bootstrap {

struct NewestDiskNote {
  static constexpr std::string_view kName = "newest-disk";

  std::string own_folder;  // The note is only for ranks that use this one.
  std::string machine;
  std::uint64_t number = 0;  // These three are the record's stamp, as in storage/record.hpp.
  std::uint64_t nonce = 0;
  std::uint64_t call = 0;
  std::uint64_t last_fruitful = 0;  // The number of the attempt that wrote its checkpoint.
  // Of every machine's disk, as in storage::FolderNames.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> all_names;
  std::string clash;  // Names two machines whose folders hold different runs.

  auto fields() {
    return std::tie(own_folder, machine, number, nonce, call, last_fruitful, all_names, clash);
  }

  // Returns whether it could.
  bool leave(const Mailbox& mailbox) const {
    return mailbox.leave(kName, base::to_printable(*this));
  }
  static std::optional<NewestDiskNote> read(const Mailbox& mailbox) {
    const std::optional<std::string> note = mailbox.read(kName);
    return note ? base::from_printable<NewestDiskNote>(*note) : std::nullopt;
  }
};

}  // namespace gridcast::bootstrap

#include "bootstrap/archive_notes.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "base/printable.hpp"
#include "storage/stored_file.hpp"

namespace gridcast::bootstrap {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kOffer = "archivist";
constexpr std::string_view kCall = "archive-call";
constexpr std::string_view kTime = "archived-at";
constexpr auto kBetweenLooks = 20ms;
// The system may empty the mailbox, or it may have had no room for the report.
constexpr int kLooksForACall = 250;

std::string round_of(Rank process) { return fmt::format("archive-round-{}", process); }
std::string report_of(Rank process) { return fmt::format("archive-report-{}", process); }

// Processes that have the same find the same files under a path, and may write the same.
std::string view_of_files() {
  std::error_code has_no_proc;
  return fmt::format("{} {} {}",
                     std::filesystem::read_symlink("/proc/self/ns/mnt", has_no_proc).string(),
                     ::geteuid(), ::getegid());
}

}  // namespace

storage::ArchiveReport ArchiveNotes::have_archived(Rank process,
                                                   const storage::ArchiveRound& round) const {
  if (mailbox_.read(kOffer) != view_of_files()) return storage::archive_part(round);
  const Round named{storage::random_name(), round};
  for (;;) {
    if (!mailbox_.leave(round_of(process), base::to_printable(named)) || !mailbox_.leave(kCall))
      return {.failure = "cannot write in " + mailbox_.place_of("").string()};
    for (int looks = 0; looks < kLooksForACall; ++looks) {
      std::this_thread::sleep_for(kBetweenLooks);
      if (auto found = report(process, named.first)) return std::move(*found);
    }
  }
}

void ArchiveNotes::offer() const { mailbox_.rewrite(kOffer, view_of_files(), 0); }

bool ArchiveNotes::take_call() const { return mailbox_.take(kCall).has_value(); }

std::optional<ArchiveNotes::Round> ArchiveNotes::round(Rank process) const {
  return base::from_printable<Round>(mailbox_.read(round_of(process)).value_or(""));
}

std::optional<storage::ArchiveReport> ArchiveNotes::report(Rank process,
                                                           std::uint64_t round) const {
  const auto named = base::from_printable<std::pair<std::uint64_t, storage::ArchiveReport>>(
      mailbox_.read(report_of(process)).value_or(""));
  return named && named->first == round ? std::optional(named->second) : std::nullopt;
}

void ArchiveNotes::leave_report(Rank process, std::uint64_t round,
                                const storage::ArchiveReport& report) const {
  std::ignore = mailbox_.leave(report_of(process), base::to_printable(std::pair(round, report)));
}

void ArchiveNotes::note_time(storage::UnixSeconds archived_at) const {
  if (archived_at != 0 || !time()) mailbox_.rewrite(kTime, std::to_string(archived_at), 0);
}

std::optional<storage::UnixSeconds> ArchiveNotes::time() const {
  const std::optional<std::string> text = mailbox_.read(kTime);
  return text ? std::optional(std::strtoll(text->c_str(), nullptr, 10)) : std::nullopt;
}

}  // namespace gridcast::bootstrap

#include "storage/attempt_table.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

#include "os/descriptor.hpp"

namespace gridcast::storage {
namespace {

struct Row {
  std::uint64_t nonce = 0;
  std::uint64_t next_call = 0;
};

constexpr std::string_view kTable = "disk/attempts";
constexpr int kTriesForLock = 100;
constexpr auto kBetweenTries = std::chrono::milliseconds(10);

void require(bool has_worked, const std::filesystem::path& file) {
  if (!has_worked)
    throw std::system_error(errno, std::generic_category(), "cannot use " + file.string());
}

off_t row_of(const AttemptId& attempt) { return static_cast<off_t>(attempt.number * sizeof(Row)); }

AttemptTable::Newest newest_in(const os::Descriptor& table, const std::filesystem::path& file) {
  struct stat status {};
  require(table && ::fstat(table.get(), &status) == 0, file);
  std::vector<Row> rows(status.st_size / sizeof(Row));
  require(::pread(table.get(), rows.data(), rows.size() * sizeof(Row), 0) >= 0, file);
  AttemptTable::Newest newest;
  for (std::uint64_t number = 0; number < rows.size(); ++number) {
    if (rows[number].nonce == 0) continue;
    newest.claim = {number, rows[number].nonce};
    if (rows[number].next_call != 0) newest.record = {newest.claim, rows[number].next_call - 1};
  }
  return newest;
}

// It goes on without the lock where there are none, or if the holder is frozen.
void try_to_lock(const os::Descriptor& table) {
  for (int tries = 0; tries < kTriesForLock; ++tries) {
    if (::flock(table.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return;
    std::this_thread::sleep_for(kBetweenTries);
  }
}

}  // namespace

AttemptTable::AttemptTable(const OpenFolder& folder)
    : folder_(folder), file_(folder.path_of(kTable)) {}

AttemptTable::Newest AttemptTable::read() const {
  const os::Descriptor table = folder_.open(kTable, O_RDONLY);
  return !table && errno == ENOENT ? Newest() : newest_in(table, file_);
}

void AttemptTable::note_claim(const AttemptId& attempt) const {
  // A copy of the folder that is made of hard links must not get this claim.
  if (const auto status = folder_.status(kTable); status && status->st_nlink > 1)
    folder_.unlink(kTable);
  const os::Descriptor table = folder_.open(kTable, O_RDWR | O_CREAT);
  const AttemptId before = newest_in(table, file_).claim;
  if (before >= attempt) return;
  try_to_lock(table);
  const Row row{attempt.nonce};
  if (newest_in(table, file_).claim < attempt)
    require(::pwrite(table.get(), &row, sizeof row, row_of(attempt)) == sizeof row, file_);
  ::flock(table.get(), LOCK_UN);
  require(::fsync(table.get()) == 0, file_);
  if (before == AttemptId()) folder_.sync(OpenFolder::Name(kTable).parent_path());
}

// To close the file sends it to the server. After a power cut the record's own name serves.
void AttemptTable::note_record(const Stamp& record) const {
  const os::Descriptor table = folder_.open(kTable, O_RDWR | O_CREAT);
  const Newest newest = newest_in(table, file_);
  if (newest.claim != record.attempt || newest.record >= record) return;
  const std::uint64_t next_call = record.call + 1;
  const off_t offset = row_of(record.attempt) + off_t{offsetof(Row, next_call)};
  require(::pwrite(table.get(), &next_call, sizeof next_call, offset) == sizeof next_call, file_);
}

}  // namespace gridcast::storage

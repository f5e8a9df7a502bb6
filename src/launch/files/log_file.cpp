#include "launch/files/log_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <cstring>
#include <thread>

#include "launch/files/spool.hpp"
#include "os/standard_streams.hpp"
#include "os/write_all.hpp"

namespace gridcast::launch {

LogFile::LogFile(const std::filesystem::path& file) : name_(file) {
  if (const auto standard = os::standard_stream_at(file)) {
    spooled_to_ = *standard;
    return;
  }
  // NFS gives a shared lock only to a reader.
  std::error_code reported_below;
  const bool is_plain = !exists(file, reported_below) || is_regular_file(file, reported_below);
  constexpr int kFlags = O_CREAT | O_APPEND | O_CLOEXEC | O_NOCTTY;
  file_ = os::Descriptor(::open(file.c_str(), kFlags | (is_plain ? O_RDWR : O_WRONLY), 0666));
  if (!file_) {
    throw std::invalid_argument(fmt::format("cannot write {}: {}", name_, std::strerror(errno)));
  }
  if (!is_plain) spooled_to_ = file_.release();
}

LogFile::~LogFile() {
  if (spooled_to_ >= 0) return;
  if (const int error = os::late_write_error(file_.get())) note_lost_output(name_, error);
}

// Whoever writes holds a shared lock, and only one who gets the lock alone empties the file.
void LogFile::begin(bool job_is_new) {
  if (spooled_to_ >= 0) return;
  const auto is_held_by_another = [this](int lock) {
    return ::flock(file_.get(), lock | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  };
  if (job_is_new && !is_held_by_another(LOCK_EX) && ::ftruncate(file_.get(), 0) != 0) {
    note_lost_output(name_, errno);
  }
  constexpr int kTries = 200;  // A launcher that is frozen with the lock must not hold this one up.
  for (int tries = 0; tries < kTries && is_held_by_another(LOCK_SH); ++tries) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

int LogFile::sync() {
  if (spooled_to_ >= 0) {
    spool(spooled_to_, name_, view());
  } else if (const int error = os::write_all(file_.get(), view())) {
    note_lost_output(name_, error);
  }
  str({});
  return 0;
}

}  // namespace gridcast::launch

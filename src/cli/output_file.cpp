#include "cli/output_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstring>
#include <optional>
#include <random>
#include <sstream>

#include "os/descriptor.hpp"
#include "os/standard_streams.hpp"
#include "os/write_all.hpp"

namespace gridcast::cli {
namespace {

namespace fs = std::filesystem;

constexpr int kOpenFlags = O_WRONLY | O_CREAT | O_CLOEXEC | O_NOCTTY;
constexpr mode_t kAsUmaskAllows = 0666;

// The name to replace, at the end of any links. There is none for a device or a pipe, nor for a
// link such as /dev/fd/3, whose owner would keep the old file.
std::optional<fs::path> replaceable_name(fs::path file) {
  constexpr int kMostLinks = 40;
  std::error_code error;
  for (int links = 0; links < kMostLinks && is_symlink(file, error); ++links) {
    const fs::path folder = canonical(absolute(file).parent_path(), error);
    if (error || folder.string().starts_with("/proc/")) return std::nullopt;
    file = folder / read_symlink(file, error);
  }
  const fs::file_type type = symlink_status(file, error).type();
  if (type == fs::file_type::not_found && file.has_filename()) return file;
  if (type == fs::file_type::regular && ::access(file.c_str(), W_OK) == 0) return file;
  return std::nullopt;
}

// A new file beside the result's, under a name that no other machine will choose.
class Draft {
 public:
  explicit Draft(const fs::path& file)
      : name_(file.parent_path() / fmt::format(".gridcast-{:08x}{:08x}", std::random_device()(),
                                               std::random_device()())),
        out_(::open(name_.c_str(), kOpenFlags | O_EXCL, kAsUmaskAllows)),
        error_(out_ ? 0 : errno) {}
  Draft(const Draft&) = delete;
  ~Draft() {
    if (out_) ::unlink(name_.c_str());
  }

  // Both give 0 or an errno.
  int error() const { return error_; }
  int replace(const fs::path& file, std::string_view text) const {
    if (error_ != 0) return error_;
    if (struct stat old{}; ::stat(file.c_str(), &old) == 0)
      ::fchmod(out_.get(), old.st_mode & 0777);
    if (const int error = os::write_all(out_.get(), text)) return error;
    if (::fsync(out_.get()) != 0 && errno != EINVAL) return errno;
    if (const int error = os::late_write_error(out_.get())) return error;
    return ::rename(name_.c_str(), file.c_str()) == 0 ? 0 : errno;
  }

 private:
  fs::path name_;
  os::Descriptor out_;
  int error_;
};

// A file may be open to writing where its folder is not, or be a mount of its own.
bool forbids_only_replacing(int error) {
  return error == EACCES || error == EPERM || error == EBUSY || error == EROFS;
}

int write_in_place(const fs::path& file, std::string_view text) {
  const os::Descriptor out(::open(file.c_str(), kOpenFlags, kAsUmaskAllows));
  if (!out) {
    throw std::invalid_argument("cannot create " + file.string() + ": " + std::strerror(errno));
  }
  if (is_regular_file(file)) {
    ::flock(out.get(), LOCK_EX);  // Machines take turns, where the disk has locks.
    if (::ftruncate(out.get(), 0) != 0) return errno;
  }
  const int error = os::write_all(out.get(), text);
  return error != 0 ? error : os::late_write_error(out.get());
}

}  // namespace

void check_writable(const std::string& flag, const fs::path& file) {
  if (file.empty() || os::standard_stream_at(file)) return;
  std::error_code ignored;
  if (!is_directory(file, ignored) && ::access(file.c_str(), W_OK) == 0) return;
  if (const auto name = replaceable_name(file); name && Draft(*name).error() == 0) return;
  throw std::invalid_argument(fmt::format("{}: cannot write to {}", flag, file.string()));
}

void write_file(const fs::path& file, const std::function<void(std::ostream&)>& write) {
  std::ostringstream text;
  text.exceptions(std::ios::badbit);
  write(text);
  if (const auto standard = os::standard_stream_at(file)) {
    return fmt::print(*standard == STDOUT_FILENO ? stdout : stderr, "{}", text.view());
  }
  const std::optional<fs::path> name = replaceable_name(file);
  int error = name ? Draft(*name).replace(*name, text.view()) : 0;
  // To open it in place also says what is wrong with a bad path.
  if (!name || forbids_only_replacing(error) || error == ENOENT || error == ENOTDIR) {
    error = write_in_place(file, text.view());
  }
  if (error != 0) {
    throw std::runtime_error("cannot write " + file.string() + ": " + std::strerror(error));
  }
}

}  // namespace gridcast::cli

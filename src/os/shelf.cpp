#include "os/shelf.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include <cstring>
#include <mutex>
#include <vector>

#include "base/checksum.hpp"
#include "os/descriptor.hpp"
#include "os/huge_pages.hpp"

namespace gridcast::os {

// Bytes that are shelved one after another share one, since descriptors are scarce.
struct Shelf::File {
  Descriptor descriptor;
  std::size_t size = 0;
};

namespace {

constexpr std::size_t kBytesAtOnce = 4 << 20;
constexpr std::size_t kBytesOfAChecksum = 32 << 10;
// With more than this waiting for files, the disk is too slow to count on.
constexpr std::size_t kMostWaiting = 512 << 20;

constexpr std::size_t kLeastOfAFile = 64 << 20;
constexpr std::size_t kShareOfALimit = 8;
constexpr std::size_t kHeadroom = 64 << 20;

// The first `size` bytes, which are no longer in memory.
struct Filed {
  std::mutex mutex;
  std::size_t size = 0;
  std::shared_ptr<Shelf::File> file;
  std::size_t offset = 0;
  std::vector<std::uint64_t> checksums;
};

struct Unmap {
  std::size_t size = 0;
  std::shared_ptr<Filed> filed = std::make_shared<Filed>();
  std::shared_ptr<Shelf::Counts> counts;  // Once it is shelved.
  bool stays_in_memory = false;

  void operator()(std::byte* start) const {
    if (filed->size < size) ::munmap(start + filed->size, size - filed->size);
    if (!counts) return;
    counts->in_files -= filed->size;
    (stays_in_memory ? counts->in_memory : counts->for_files) -= size;
  }
};

// It stops once nobody else holds the bytes.
template <class Visit>
void for_each_part(const std::weak_ptr<std::byte[]>& bytes, Visit visit) {
  for (std::size_t done = 0; const Shelf::Bytes held = bytes.lock(); done += kBytesAtOnce) {
    const std::size_t size = std::get_deleter<Unmap>(held)->size;
    if (done >= size) return;
    visit(std::span(held.get() + done, std::min(kBytesAtOnce, size - done)), done);
  }
}

void write_all(const Descriptor& file, std::span<const std::byte> bytes, std::size_t offset) {
  for (std::size_t done = 0; done < bytes.size();) {
    done += checked(
        ::pwrite(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done)),
        "write");
  }
}

bool read_all(const Descriptor& file, std::span<std::byte> bytes, std::size_t offset) {
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t got =
        ::pread(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (got > 0) {
      done += got;
    } else if (got == 0 || errno != EINTR) {
      return false;
    }
  }
  return true;
}

std::size_t limit_of(int resource) {
  rlimit limit{};
  checked(::getrlimit(static_cast<__rlimit_resource_t>(resource), &limit), "getrlimit");
  return limit.rlim_cur;
}

Descriptor nameless_file(const std::filesystem::path& folder) {
  return Descriptor(
      checked(::open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR), "open"));
}

}  // namespace

std::filesystem::path Shelf::usual_folder() {
  const char* const given = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe)
  return given != nullptr && *given != '\0' ? given : "/var/tmp";
}

Shelf::Shelf(std::size_t in_memory, Warn warn, std::filesystem::path folder)
    : share_of_limit_(std::min(limit_of(RLIMIT_AS), limit_of(RLIMIT_DATA)) / kShareOfALimit),
      most_in_memory_(std::min(in_memory, share_of_limit_ / 2)),
      warn_(std::move(warn)),
      folder_(std::move(folder)) {}

Shelf::Bytes Shelf::allocate(std::size_t size) {
  Unmap unmap{size};
  const bool is_empty = counts_->in_memory == 0 && counts_->for_files == 0;
  // What is kept must not take the last of the memory, for lack of which the process would die.
  const std::size_t headroom = is_empty ? 0 : kHeadroom;
  void* const room =
      ::mmap(nullptr, headroom + size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (room == MAP_FAILED) throw std::bad_alloc();
  if (headroom > 0) ::munmap(room, headroom);
  Bytes bytes(static_cast<std::byte*>(room) + headroom, std::move(unmap));
  prefer_huge_pages({bytes.get(), size});
  if (is_empty) post([this] { look_at_disk(); });
  if (size < 2 * kBytesAtOnce) return bytes;
  post([weak = std::weak_ptr(bytes)] {
    for_each_part(weak, [](std::span<std::byte> part, std::size_t /*offset*/) {
      ::madvise(part.data(), part.size(), MADV_POPULATE_WRITE);
    });
  });
  return bytes;
}

void Shelf::shelve(const Bytes& bytes) {
  Unmap& mapping = *std::get_deleter<Unmap>(bytes);
  mapping.counts = counts_;
  mapping.stays_in_memory = counts_->in_memory + mapping.size <= most_in_memory_;
  (mapping.stays_in_memory ? counts_->in_memory : counts_->for_files) += mapping.size;
  if (!mapping.stays_in_memory) post([this, weak = std::weak_ptr(bytes)] { move_to_file(weak); });
}

std::size_t Shelf::room(std::size_t held, std::size_t memory) const {
  memory = std::min(memory, share_of_limit_);
  if (!is_on_disk_) return memory;
  const std::size_t in_files = counts_->in_files;
  const std::size_t for_files = counts_->for_files;
  const std::size_t certain = memory + in_files;
  if (for_files > in_files + std::min(kMostWaiting, share_of_limit_)) return certain;
  // What is never shelved may take half of the memory that the shelf leaves.
  const std::size_t unshelved = held - std::min(held, counts_->in_memory + for_files);
  const std::size_t left = (memory - std::min(memory, most_in_memory_)) / 2;
  const std::size_t by_disk = certain + free_on_disk_ / 2;
  if (unshelved == 0 || held / unshelved > by_disk / (left + 1)) return by_disk;
  return std::max(certain, held / unshelved * left);
}

// A file system in memory frees none.
void Shelf::look_at_disk() try {
  struct statfs disk {};
  checked(::fstatfs(nameless_file(folder_).get(), &disk), "fstatfs");
  const bool is_memory = disk.f_type == TMPFS_MAGIC || disk.f_type == RAMFS_MAGIC;
  is_on_disk_ = !is_memory;
  free_on_disk_ = is_memory ? 0 : disk.f_bavail * static_cast<std::size_t>(disk.f_frsize);
} catch (const std::system_error&) {
  free_on_disk_ = 0;
}

bool Shelf::copy_out(const Bytes& bytes, std::size_t offset, std::span<std::byte> to) {
  const Unmap& mapping = *std::get_deleter<Unmap>(bytes);
  Filed& filed = *mapping.filed;
  const std::lock_guard lock(filed.mutex);
  std::vector<std::byte> whole;
  while (!to.empty() && offset < filed.size) {
    const std::size_t number = offset / kBytesOfAChecksum;
    const std::size_t start = number * kBytesOfAChecksum;
    const std::size_t size = std::min(kBytesOfAChecksum, mapping.size - start);
    const std::size_t wanted = std::min(start + size - offset, to.size());
    if (wanted < size) whole.resize(size);
    const std::span<std::byte> copy = wanted < size ? whole : to.first(size);
    if (!read_all(filed.file->descriptor, copy, filed.offset + start) ||
        base::checksum(copy) != filed.checksums[number])
      return false;
    if (wanted < size) std::memcpy(to.data(), &copy[offset - start], wanted);
    offset += wanted;
    to = to.subspan(wanted);
  }
  if (!to.empty()) std::memcpy(to.data(), bytes.get() + offset, to.size());
  return true;
}

bool Shelf::stays_in_memory(const Bytes& bytes) {
  return std::get_deleter<Unmap>(bytes)->stays_in_memory;
}

void Shelf::post(std::function<void()> task) try {
  worker_.start();
  worker_.post(std::move(task));
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): no task is worth a wait.
}

// A file goes with the last of its bytes, so each has only a small share of them all.
void Shelf::move_to_file(const std::weak_ptr<std::byte[]>& bytes) try {
  const std::size_t longest =
      std::min(std::max(kLeastOfAFile, counts_->in_files / 16), limit_of(RLIMIT_FSIZE));
  for_each_part(bytes, [&](std::span<std::byte> part, std::size_t offset) {
    const Unmap& mapping = *std::get_deleter<Unmap>(bytes.lock());
    Filed& filed = *mapping.filed;
    if (offset == 0) {
      if (mapping.size > limit_of(RLIMIT_FSIZE))
        throw std::system_error(std::make_error_code(std::errc::file_too_large));
      filed.checksums.resize(mapping.size / kBytesOfAChecksum + 1);
      filed.file = latest_file_.lock();
      if (!filed.file || filed.file->size + mapping.size > longest)
        latest_file_ = filed.file = std::make_shared<File>(File{nameless_file(folder_)});
      filed.offset = std::exchange(filed.file->size, filed.file->size + mapping.size);
    }
    for (std::size_t at = 0; at < part.size(); at += kBytesOfAChecksum) {
      filed.checksums[(offset + at) / kBytesOfAChecksum] =
          base::checksum(part.subspan(at, std::min(kBytesOfAChecksum, part.size() - at)));
    }
    write_all(filed.file->descriptor, part, filed.offset + offset);
    const std::lock_guard lock(filed.mutex);
    ::munmap(part.data(), part.size());
    filed.size += part.size();
    counts_->in_files += part.size();
  });
  look_at_disk();
} catch (const std::exception& error) {
  free_on_disk_ = 0;
  if (warn_) std::exchange(warn_, {})("no file in " + folder_.string() + " (" + error.what() + ")");
}

}  // namespace gridcast::os

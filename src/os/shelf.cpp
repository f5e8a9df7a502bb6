#include "os/shelf.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <cstring>
#include <vector>

#include "base/checksum.hpp"
#include "base/invariant.hpp"
#include "os/descriptor.hpp"
#include "os/huge_pages.hpp"

namespace gridcast::os {
namespace {

constexpr std::size_t kBytesAtOnce = 4 << 20;
constexpr std::size_t kBytesOfAChecksum = 32 << 10;
// With more than this waiting for files, the disk is too slow to count on.
constexpr std::size_t kMostWaiting = 512 << 20;

// Each is published before its bytes are left to a file.
struct Checksums {
  explicit Checksums(std::size_t size) : each(size / kBytesOfAChecksum + 1) {}

  std::vector<std::uint64_t> each;
  std::atomic<std::size_t> published = 0;
};

struct Unmap {
  std::size_t size = 0;
  std::shared_ptr<Checksums> checksums = std::make_shared<Checksums>(size);
  std::shared_ptr<Shelf::Counts> counts;  // Once it is shelved.
  bool stays_in_memory = false;
  std::size_t in_file = 0;

  void operator()(std::byte* start) const {
    ::munmap(start, size);
    if (!counts) return;
    counts->in_files -= in_file;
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

void write_all(const Descriptor& file, std::span<const std::byte> bytes) {
  while (!bytes.empty())
    bytes = bytes.subspan(checked(::write(file.get(), bytes.data(), bytes.size()), "write"));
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

Shelf::Bytes Shelf::allocate(std::size_t size) {
  Unmap unmap{size};
  void* const start =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  Bytes bytes(static_cast<std::byte*>(start), std::move(unmap));
  prefer_huge_pages({bytes.get(), size});
  if (counts_->in_memory == 0 && counts_->for_files == 0) post([this] { look_at_disk(); });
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
  if (!is_on_disk_) return memory;
  const std::size_t in_files = counts_->in_files;
  const std::size_t for_files = counts_->for_files;
  const std::size_t certain = memory + in_files;
  if (for_files > in_files + kMostWaiting) return certain;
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

// It is the copy that is checked, since a file's pages may be dropped and read again.
bool Shelf::copy_out(const Bytes& bytes, std::size_t offset, std::span<std::byte> to) {
  const Unmap& mapping = *std::get_deleter<Unmap>(bytes);
  std::vector<std::byte> whole;
  while (!to.empty()) {
    const std::size_t number = offset / kBytesOfAChecksum;
    const std::size_t start = number * kBytesOfAChecksum;
    const std::size_t size = std::min(kBytesOfAChecksum, mapping.size - start);
    const std::size_t wanted = std::min(start + size - offset, to.size());
    if (wanted < size) whole.resize(size);
    const std::span<std::byte> copy = wanted < size ? whole : to.first(size);
    std::memcpy(copy.data(), bytes.get() + start, size);
    const Checksums& checksums = *mapping.checksums;
    if (number < checksums.published && base::checksum(copy) != checksums.each[number])
      return false;
    if (wanted < size) std::memcpy(to.data(), &copy[offset - start], wanted);
    offset += wanted;
    to = to.subspan(wanted);
  }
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

// The bytes stay the same and at their address.
void Shelf::move_to_file(const std::weak_ptr<std::byte[]>& bytes) try {
  const Descriptor file = nameless_file(folder_);
  for_each_part(bytes, [&](std::span<std::byte> part, std::size_t offset) {
    Unmap& mapping = *std::get_deleter<Unmap>(bytes.lock());
    Checksums& checksums = *mapping.checksums;
    for (std::size_t at = 0; at < part.size(); at += kBytesOfAChecksum) {
      checksums.each[(offset + at) / kBytesOfAChecksum] =
          base::checksum(part.subspan(at, std::min(kBytesOfAChecksum, part.size() - at)));
      ++checksums.published;
    }
    write_all(file, part);
    const void* const mapped =
        ::mmap(part.data(), part.size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED,
               file.get(), static_cast<off_t>(offset));
    GRIDCAST_ASSERT(mapped == part.data());  // Otherwise the bytes may be gone.
    mapping.in_file += part.size();
    counts_->in_files += part.size();
  });
  look_at_disk();
} catch (const std::system_error& error) {
  free_on_disk_ = 0;
  if (warn_) std::exchange(warn_, {})("no file in " + folder_.string() + " (" + error.what() + ")");
}

}  // namespace gridcast::os

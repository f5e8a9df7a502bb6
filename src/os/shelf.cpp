#include "os/shelf.hpp"

#include <fcntl.h>
#include <sys/mman.h>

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

// Each is published before its bytes are left to a file.
struct Checksums {
  explicit Checksums(std::size_t size) : each(size / kBytesOfAChecksum + 1) {}

  std::vector<std::uint64_t> each;
  std::atomic<std::size_t> published = 0;
};

struct Unmap {
  std::size_t size = 0;
  std::shared_ptr<Checksums> checksums = std::make_shared<Checksums>(size);
  std::shared_ptr<std::atomic<std::size_t>> counted_in;

  void operator()(std::byte* start) const {
    ::munmap(start, size);
    if (counted_in) *counted_in -= size;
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
  if (*in_memory_ + mapping.size > most_in_memory_)
    return post([this, weak = std::weak_ptr(bytes)] { move_to_file(weak); });
  *(mapping.counted_in = in_memory_) += mapping.size;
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
  return std::get_deleter<Unmap>(bytes)->counted_in != nullptr;
}

void Shelf::post(std::function<void()> task) try {
  worker_.start();
  worker_.post(std::move(task));
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): no task is worth a wait.
}

// The bytes stay the same and at their address.
void Shelf::move_to_file(const std::weak_ptr<std::byte[]>& bytes) try {
  const Descriptor file(
      checked(::open(folder_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR), "open"));
  for_each_part(bytes, [&](std::span<std::byte> part, std::size_t offset) {
    Checksums& checksums = *std::get_deleter<Unmap>(bytes.lock())->checksums;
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
  });
} catch (const std::system_error& error) {
  if (warn_) std::exchange(warn_, {})("no file in " + folder_.string() + " (" + error.what() + ")");
}

}  // namespace gridcast::os

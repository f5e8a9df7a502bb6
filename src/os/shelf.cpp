#include "os/shelf.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/invariant.hpp"
#include "os/descriptor.hpp"
#include "os/huge_pages.hpp"

namespace gridcast::os {
namespace {

constexpr std::size_t kBytesAtOnce = 4 << 20;

struct Unmap {
  std::size_t size = 0;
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
  void* const start =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  Bytes bytes(static_cast<std::byte*>(start), Unmap{size});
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

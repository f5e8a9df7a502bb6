#include "runtime/record_shelf.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include "base/invariant.hpp"
#include "os/descriptor.hpp"
#include "os/huge_pages.hpp"

namespace gridcast::runtime {
namespace {

constexpr std::size_t kShortestMapped = 256 << 10;
constexpr std::size_t kBytesAtOnce = 16 << 20;

void write_all(const os::Descriptor& file, std::span<const std::byte> bytes) {
  while (!bytes.empty())
    bytes = bytes.subspan(os::checked(::write(file.get(), bytes.data(), bytes.size()), "write"));
}

}  // namespace

struct RecordShelf::Mapping final : fabric::Block {
  explicit Mapping(std::size_t size) {
    void* const start =
        ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) throw std::bad_alloc();
    bytes = {static_cast<std::byte*>(start), size};
    os::prefer_huge_pages(bytes);
  }
  Mapping(const Mapping&) = delete;
  ~Mapping() override {
    ::munmap(bytes.data(), bytes.size());
    if (counted_in) *counted_in -= bytes.size();
  }

  std::span<std::byte> bytes;
  mutable std::shared_ptr<std::atomic<std::size_t>> counted_in;
};

std::filesystem::path RecordShelf::usual_folder() {
  const char* const given = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe)
  return given != nullptr && *given != '\0' ? given : "/var/tmp";
}

RecordShelf::RecordShelf(config::Log log, std::filesystem::path folder, std::size_t in_memory)
    : log_(std::move(log)), folder_(std::move(folder)), most_in_memory_(in_memory) {}

fabric::Payload RecordShelf::allocate(std::size_t size) {
  std::span<std::byte> writable;
  if (size < kShortestMapped) return fabric::Payload::allocate(size, writable);
  const auto mapping = std::make_shared<Mapping>(size);
  return {mapping, mapping->bytes.data(), 0, size};
}

void RecordShelf::shelve(const fabric::Payload& bytes) {
  if (bytes.size < kShortestMapped) return;
  const auto mapping = std::static_pointer_cast<const Mapping>(bytes.block);
  if (*in_memory_ + bytes.size <= most_in_memory_) {
    *(mapping->counted_in = in_memory_) += bytes.size;
    return;
  }
  try {
    worker_.start();
  } catch (const std::system_error& error) {
    return warn_once(error);
  }
  worker_.post([this, weak = std::weak_ptr(mapping)] {
    try {
      move_to_file(weak);
    } catch (const std::system_error& error) {
      warn_once(error);
    }
  });
}

// The bytes stay the same and at their address, so the node may read them meanwhile.
void RecordShelf::move_to_file(const std::weak_ptr<const Mapping>& mapping) const {
  const os::Descriptor file(os::checked(
      ::open(folder_.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, S_IRUSR | S_IWUSR), "open"));
  for (std::size_t done = 0; const auto held = mapping.lock(); done += kBytesAtOnce) {
    if (done >= held->bytes.size()) return;
    const auto part = held->bytes.subspan(done, std::min(kBytesAtOnce, held->bytes.size() - done));
    write_all(file, part);
    const void* const mapped =
        ::mmap(part.data(), part.size(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED,
               file.get(), static_cast<off_t>(done));
    GRIDCAST_ASSERT(mapped == part.data());  // Otherwise the bytes may be gone.
  }
}

void RecordShelf::warn_once(const std::system_error& error) {
  if (has_warned_.exchange(true)) return;
  log_.warning(fmt::format(
      "this spare keeps its whole record in memory, since it cannot use a file in {} ({}). Set "
      "TMPDIR to a folder on a disk, or lower `record-size`",
      folder_.string(), error.what()));
}

}  // namespace gridcast::runtime

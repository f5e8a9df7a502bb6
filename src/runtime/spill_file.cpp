#include "runtime/spill_file.hpp"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <cstring>

#include "base/checksum.hpp"
#include "os/forks.hpp"
#include "os/move_all.hpp"

namespace gridcast::runtime {
namespace {

struct Header {
  std::uint64_t checksum = 0;  // Of the rest of it, and the bytes that follow.
  std::uint64_t position = 0;
  std::uint64_t size = 0;
};

std::uint64_t checksum_of(std::span<const std::byte> record) {
  return base::checksum(record.subspan(sizeof(Header::checksum)));
}

}  // namespace

SpillFile SpillFile::make() {
  const auto create = [] { return ::memfd_create("gridcast-spill", MFD_CLOEXEC); };
  return SpillFile(os::Descriptor(os::checked(os::close_on_fork(create), "memfd_create")));
}

bool SpillFile::append(std::uint64_t position, std::span<const std::byte> bytes) {
  Header header{.position = position, .size = bytes.size()};
  base::Bytes record(sizeof header);
  record.insert(record.end(), bytes.begin(), bytes.end());
  std::memcpy(record.data(), &header, sizeof header);
  header.checksum = checksum_of(record);
  std::memcpy(record.data(), &header, sizeof header);
  // To write beyond that limit would raise SIGXFSZ.
  rlimit limit{};
  if (::getrlimit(RLIMIT_FSIZE, &limit) != 0 || size_ + record.size() > limit.rlim_cur)
    return false;
  std::size_t written = 0;
  const bool all = os::move_all(written, record.size(), [&](std::size_t done) {
    return ::pwrite(file_.get(), &record[done], record.size() - done,
                    static_cast<off_t>(size_ + done));
  });
  size_ += written;
  return all;
}

void SpillFile::clear() {
  if (size_ > 0 && ::ftruncate(file_.get(), 0) == 0) size_ = 0;
}

std::vector<SpillFile::Piece> SpillFile::read() const {
  struct stat status {};
  ::fstat(file_.get(), &status);
  base::Bytes all(status.st_size);
  std::size_t size = 0;
  os::move_all(size, all.size(), [&](std::size_t done) {
    return ::pread(file_.get(), &all[done], all.size() - done, static_cast<off_t>(done));
  });
  std::vector<Piece> pieces;
  Header header;
  for (std::span rest(all.data(), size); rest.size() >= sizeof header;) {
    std::memcpy(&header, rest.data(), sizeof header);
    if (header.size > rest.size() - sizeof header) break;
    const std::span record = rest.first(sizeof header + header.size);
    if (checksum_of(record) != header.checksum) break;
    pieces.push_back({header.position, {record.begin() + sizeof header, record.end()}});
    rest = rest.subspan(record.size());
  }
  return pieces;
}

}  // namespace gridcast::runtime

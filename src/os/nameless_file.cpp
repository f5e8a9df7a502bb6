#include "os/nameless_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "os/forks.hpp"

namespace gridcast::os {

Descriptor make_nameless_file(const char* label, std::size_t size) {
  Descriptor file(checked(::memfd_create(label, MFD_CLOEXEC), "memfd_create"));
  checked(::ftruncate(file.get(), static_cast<off_t>(size)), "ftruncate");
  return file;
}

Descriptor open_nameless_file(const std::filesystem::path& file) {
  const auto open = [&file] { return ::open(file.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK); };
  return Descriptor(checked(close_on_fork(open), file.c_str()));
}

std::shared_ptr<void> map_whole(const Descriptor& file, std::size_t size) {
  struct stat facts {};
  checked(::fstat(file.get(), &facts), "fstat");
  // A file with a name is somebody's data.
  if (std::cmp_not_equal(facts.st_size, size) || facts.st_nlink != 0) {
    throw std::system_error(std::make_error_code(std::errc::invalid_argument),
                            "not a launcher's file");
  }
  void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  checked(address == MAP_FAILED ? -1 : 0, "mmap");
  ::madvise(address, size, MADV_DONTFORK);
  return {address, [size](void* all) { ::munmap(all, size); }};
}

}  // namespace gridcast::os

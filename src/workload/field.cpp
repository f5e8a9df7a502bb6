#include "workload/field.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <map>
#include <mutex>

#include "base/checksum.hpp"
#include "os/descriptor.hpp"

namespace gridcast::workload {

const Field& Field::of(const std::filesystem::path& file) {
  static std::mutex mutex;
  static std::map<std::filesystem::path, Field> mapped;
  const std::lock_guard lock(mutex);
  const auto found = mapped.find(file);
  return (found != mapped.end() ? found : mapped.emplace(file, Field(file)).first)->second;
}

// All the ranks of a machine share its pages.
Field::Field(const std::filesystem::path& file) : has_floats_(file.extension() == ".f32") {
  const auto refuse = [&](std::string_view why) {
    throw std::invalid_argument(fmt::format("the data {} {}", file.string(), why));
  };
  if (!has_floats_ && file.extension() != ".f64") refuse("must end in .f64 or .f32");
  std::error_code error;
  const std::size_t size = file_size(file, error);
  if (error) refuse("cannot be read: " + error.message());
  if (size == 0 || size % (has_floats_ ? 4 : 8) != 0)
    refuse(fmt::format("has {} bytes, so it is no raw array of that type", size));
  const os::Descriptor opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  void* const start =
      opened ? ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, opened.get(), 0) : MAP_FAILED;
  if (start == MAP_FAILED) refuse("cannot be read: " + std::generic_category().message(errno));
  bytes_ = {static_cast<const std::byte*>(start), size};
}

std::uint64_t Field::checksum() const { return base::checksum(bytes_); }

}  // namespace gridcast::workload

#include "storage/anchors.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "storage/checkpoint_folder.hpp"

namespace gridcast::storage {
namespace {

std::string numbered(const std::string& prefix, std::uint64_t number) {
  return fmt::format("{}.{:016x}", prefix, number);
}

// Some file systems give the modification time for it, which a copy keeps, or only whole seconds.
std::optional<std::uint64_t> true_change_time(const os::Descriptor& file) {
  struct statx status {};
  if (::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_CTIME | STATX_MTIME,
              &status) != 0 ||
      status.stx_ctime.tv_sec == status.stx_mtime.tv_sec || status.stx_ctime.tv_nsec == 0) {
    return std::nullopt;
  }
  return status.stx_ctime.tv_sec * std::uint64_t{1'000'000'000} + status.stx_ctime.tv_nsec;
}

bool tells_births(const OpenFolder& folder) {
  struct statx status {};
  ::statx(folder.open({}, O_PATH).get(), "", AT_EMPTY_PATH, STATX_BTIME, &status);
  return (status.stx_mask & STATX_BTIME) != 0 && status.stx_btime.tv_sec != 0;
}

}  // namespace

void drop_anchor(const OpenFolder& folder, const std::string& prefix) {
  constexpr std::time_t kHour = 3600;
  if (tells_births(folder) || is_anchored(folder, prefix)) return;
  const std::string name = numbered(prefix, random_name());
  const os::Descriptor anchor = folder.open(name, O_WRONLY | O_CREAT);
  const timespec earlier{.tv_sec = std::time(nullptr) - kHour};
  ::futimens(anchor.get(), std::array{earlier, earlier}.data());
  const auto time = ::fsync(anchor.get()) == 0 ? true_change_time(anchor) : std::nullopt;
  if (!time || ::fsync(folder.open(numbered(prefix, *time), O_RDONLY | O_CREAT).get()) != 0)
    folder.unlink(name);
}

bool is_anchored(const OpenFolder& folder, const std::string& prefix) {
  const std::vector<std::string> names = folder.names_in();
  return std::ranges::any_of(names, [&](const std::string& name) {
    if (!name.starts_with(prefix + '.')) return false;
    const auto time = true_change_time(folder.open(name, O_PATH));
    return time && numbered(prefix, *time) != name &&
           std::ranges::binary_search(names, numbered(prefix, *time));
  });
}

}  // namespace gridcast::storage

#include "launch/stop_notes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "launch/scratch.hpp"

namespace gridcast::launch {

std::filesystem::path StopNotes::file_for(RunId run) const {
  constexpr std::size_t kNameBytes = 12;
  const std::array<std::uint64_t, 2> context = {static_cast<std::uint64_t>(run), machine_};
  const config::Digest name = key_.derive("stop note", std::as_bytes(std::span(context)));
  return ScratchFolder::parent() /
         fmt::format("stopped-gridcast-{:02x}", fmt::join(std::span(name).first(kNameBytes), ""));
}

bool StopNotes::leave(RunId run) const {
  return static_cast<bool>(os::Descriptor(
      ::open(file_for(run).c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600)));
}

void StopNotes::remove(RunId run) const { ::unlink(file_for(run).c_str()); }

std::optional<std::filesystem::path> StopNotes::find(RunId run) const {
  std::filesystem::path file = file_for(run);
  if (::access(file.c_str(), F_OK) != 0) return std::nullopt;
  return file;
}

}  // namespace gridcast::launch

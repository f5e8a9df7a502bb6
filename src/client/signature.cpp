#include "client/signature.hpp"

#include <fmt/format.h>
#include <link.h>
#include <xxhash.h>

#include "engine/roles.hpp"

namespace gridcast {
namespace {

struct Place {
  std::uintptr_t address = 0;
  std::string_view file;  // Empty for the executable.
  // Code that was made at run time is in no file, and so all of it has the same place.
  std::uintptr_t offset = 0;
};

int find_place(dl_phdr_info* file, std::size_t /*size*/, void* wanted) {
  Place& place = *static_cast<Place*>(wanted);
  const std::uintptr_t offset = place.address - file->dlpi_addr;
  for (const auto& segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || offset - segment.p_vaddr >= segment.p_memsz) continue;
    const std::string_view path = file->dlpi_name;
    place.file = path.substr(path.rfind('/') + 1);
    place.offset = offset;
    return 1;
  }
  return 0;
}

std::uint64_t hash_of(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

}  // namespace

std::string signature_of(const void* function) {
  Place place{.address = reinterpret_cast<std::uintptr_t>(function)};
  ::dl_iterate_phdr(find_place, &place);
  return fmt::format("{}+{:#x}", place.file, place.offset);
}

std::uint64_t client::hash_of_signature(const Call& call) {
  if (!call.signature.empty()) return hash_of(call.signature);
  if (!engine::reduces(call.collective) || call.op != Op::custom) return 0;
  // All plain functions have one type, whereas each lambda has its own.
  using Function = void (*)(void*, const void*, std::size_t);
  if (const Function* function = call.combine.target<Function>()) {
    return hash_of(signature_of(reinterpret_cast<const void*>(*function)));
  }
  return hash_of(call.combine.target_type().name());
}

}  // namespace gridcast

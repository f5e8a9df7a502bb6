#include "client/signature.hpp"

#include <fmt/format.h>
#include <link.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/checksum.hpp"
#include "engine/roles.hpp"
#include "os/program_digest.hpp"

namespace gridcast {
namespace {

// All code that was made at run time, such as a callback of Python's ctypes, has this signature.
constexpr std::string_view kInNoFile = "code in no file";

struct Place {
  std::uintptr_t address = 0;
  std::string_view path;  // Empty for the executable.
  std::span<const std::byte> build;
  std::uintptr_t offset = 0;
};

// The linker's checksum of the file, if it left one. It tells apart two files of one name.
std::span<const std::byte> build_id_of(const dl_phdr_info& file) {
  for (const auto& segment : std::span(file.dlpi_phdr, file.dlpi_phnum)) {
    if (segment.p_type != PT_NOTE || segment.p_align != 4) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    std::span notes(reinterpret_cast<const std::byte*>(file.dlpi_addr + segment.p_vaddr),
                    segment.p_memsz);
    while (notes.size() >= sizeof(ElfW(Nhdr))) {
      ElfW(Nhdr) note{};
      std::memcpy(&note, notes.data(), sizeof note);
      const auto padded = [](std::size_t size) { return (size + 3) / 4 * 4; };
      const std::size_t start = sizeof note + padded(note.n_namesz);
      const std::size_t end = start + padded(note.n_descsz);
      if (end > notes.size()) break;
      if (note.n_type == NT_GNU_BUILD_ID) return notes.subspan(start, note.n_descsz);
      notes = notes.subspan(end);
    }
  }
  return {};
}

int find_place(dl_phdr_info* file, std::size_t /*size*/, void* wanted) {
  Place& place = *static_cast<Place*>(wanted);
  const std::uintptr_t offset = place.address - file->dlpi_addr;
  for (const auto& segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || offset - segment.p_vaddr >= segment.p_memsz) continue;
    place.path = file->dlpi_name;
    place.build = build_id_of(*file);
    place.offset = offset;
    return 1;
  }
  return 0;
}

// Steps over these bytes, if they come next. It reads nothing beyond the first that differs.
[[maybe_unused]] bool skip(const std::uint8_t*& code, std::initializer_list<std::uint8_t> bytes) {
  const std::uint8_t* next = code;
  for (const std::uint8_t byte : bytes) {
    if (*next++ != byte) return false;
  }
  code = next;
  return true;
}

// GCC passes a nested function, or a Fortran internal procedure, as a trampoline that it writes on
// the stack. This gives the function behind one, and otherwise 0.
std::uintptr_t target_of_trampoline([[maybe_unused]] const void* function) {
#ifdef __x86_64__
  const auto* code = static_cast<const std::uint8_t*>(function);
  if (code == nullptr) return 0;
  skip(code, {0xf3, 0x0f, 0x1e, 0xfa});  // endbr64
  // The target goes into r11, as 8 bytes or as 4.
  const std::size_t width = skip(code, {0x49, 0xbb}) ? 8 : skip(code, {0x41, 0xbb}) ? 4 : 0;
  std::uintptr_t target = 0;
  std::memcpy(&target, code, width);
  code += width;
  if (width == 0 || !skip(code, {0x49, 0xba})) return 0;  // The host's frame goes into r10.
  code += sizeof(void*);
  if (skip(code, {0x49, 0xff, 0xe3})) return target;  // jmp *%r11
#endif
  return 0;
}

// By a type's name in the Itanium ABI: whether it is a pointer to a function or to a member, or one
// that std::ref() or std::mem_fn() has wrapped. "F" is a function, and "Do" its `noexcept`.
bool begins_with_a_function(std::string_view type) {
  constexpr std::array kBeginnings = {
      "PF", "PDoF", "M", "St17reference_wrapperIF", "St17reference_wrapperIDoF", "St7_Mem_fnIM"};
  return std::ranges::any_of(kBeginnings, [&](const char* one) { return type.starts_with(one); });
}

#ifndef __GLIBCXX__
#error "Find out how this standard library lays out a std::function and a std::type_info."
#endif

// Whether another source file may have another type of this name. GCC puts a star before such a
// name, which name() skips. Clang shows it only inside: by an unnamed namespace, a numbered lambda,
// or the "L" before a static function. Without RTTI, every type is void.
bool may_have_namesakes(const std::type_info& type) {
  std::array<const char*, 2> table_and_name{};
  std::memcpy(table_and_name.data(), static_cast<const void*>(&type), sizeof table_and_name);
  const std::string_view name = table_and_name.back();
  const auto is_static = [](char one, char next) {
    return one == 'L' && next >= '1' && next <= '9';
  };
  return name.starts_with('*') || type == typeid(void) ||
         name.find("_GLOBAL__N") != std::string_view::npos ||
         name.find("$_") != std::string_view::npos ||
         std::ranges::adjacent_find(name, is_static) != name.end();
}

struct FunctionLayout {
  std::array<const void*, 2> target;  // One that is as small as this lies here.
  const void* manager;
  const void* invoker;  // The code that calls the target. Each type of target has its own.
};
static_assert(sizeof(FunctionLayout) == sizeof(CombineFunction));

}  // namespace

std::string signature_of(const void* function) {
  Place place{.address = reinterpret_cast<std::uintptr_t>(function)};
  if (::dl_iterate_phdr(find_place, &place) == 0) {
    place.address = target_of_trampoline(function);
    if (::dl_iterate_phdr(find_place, &place) == 0) return std::string(kInNoFile);
  }
  const std::string_view build(reinterpret_cast<const char*>(place.build.data()),
                               place.build.size());
  return fmt::format("{}@{:x}+{:#x}", place.path.substr(place.path.rfind('/') + 1),
                     build.empty() ? 0 : os::loaded_digest(place.path, build), place.offset);
}

// All plain functions of one prototype have one type, whereas each lambda has its own.
std::string signature_of(const void* wrapper, const std::type_info& type) {
  FunctionLayout layout{};
  std::memcpy(&layout, wrapper, sizeof layout);
  if (!begins_with_a_function(type.name()))
    return type.name() + (may_have_namesakes(type) ? signature_of(layout.invoker) : "");
  const void* function = layout.target.front();
  // A pointer to a virtual member holds no address, but its place in the class's table.
  constexpr std::uintptr_t kLowestAddress = 1 << 16;
  const auto place = reinterpret_cast<std::uintptr_t>(function);
  return place < kLowestAddress ? fmt::format("{}#{}", type.name(), place) : signature_of(function);
}

bool client::has_unknown_operation(const Call& call) {
  return call.signature.empty() ? signature_of_function(call.combine.function()) == kInNoFile
                                : call.signature.starts_with(kInNoFile);
}

std::uint64_t client::hash_of_signature(const Call& call) {
  if (call.signature.starts_with(kWithTable))
    return base::checksum(signature_of_function(call.combine.function()) + call.signature);
  if (!call.signature.empty()) return base::checksum(call.signature);
  if (!engine::reduces(call.collective) || call.op != Op::custom) return 0;
  return base::checksum(signature_of_function(call.combine.function()));
}

}  // namespace gridcast

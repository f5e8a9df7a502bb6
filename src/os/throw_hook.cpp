#include "os/throw_hook.hpp"

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

namespace gridcast::os {
namespace {

using Unwinder = _Unwind_Reason_Code(_Unwind_Exception*);
using ObjectFinder = int(void* address, void* result);
using FrameFinder = const void*(void* address, void* bases);

std::atomic<ThrowHook*> the_hook = nullptr;
std::atomic<ObjectFinder*> the_finder = nullptr;
std::atomic<FrameFinder*> the_frame_finder = nullptr;
// The code of libgcc_s's _Unwind_RaiseException.
std::atomic<std::uintptr_t> raise_begin = 0;
std::atomic<std::uintptr_t> raise_end = 0;

template <Unwinder* kUnwinder>
_Unwind_Reason_Code unwind_after_hook(_Unwind_Exception* exception) {
  the_hook.load()();
  return kUnwinder(exception);
}

// An unwinder that is part of the program calls this for each frame, and first before any is left.
int find_object_after_hook(void* address, void* result) {
  the_hook.load()();
  return the_finder.load()(address, result);
}

// libgcc_s looks up each frame with this, beginning with its own. So a throw begins with an address
// in _Unwind_RaiseException, and a backtrace or a thread's cancellation does not.
const void* find_frame_after_hook(void* address, void* bases) {
  const auto code = reinterpret_cast<std::uintptr_t>(address);
  if (code >= raise_begin && code < raise_end) the_hook.load()();
  return the_frame_finder.load()(address, bases);
}

// Through its handle, since a sanitizer or a tracer may have a function of the same name.
void locate_shared_unwinder() {
  void* const library = ::dlopen("libgcc_s.so.1", RTLD_LAZY | RTLD_NOLOAD);
  if (library == nullptr) return;
  void* const raise = ::dlsym(library, "_Unwind_RaiseException");
  Dl_info place{};
  void* symbol = nullptr;
  if (::dladdr1(raise, &place, &symbol, RTLD_DL_SYMENT) == 0 || symbol == nullptr) return;
  raise_begin = reinterpret_cast<std::uintptr_t>(raise);
  raise_end = raise_begin + static_cast<const Elf64_Sym*>(symbol)->st_size;
  the_frame_finder = reinterpret_cast<FrameFinder*>(::dlsym(RTLD_DEFAULT, "_Unwind_Find_FDE"));
}

// The loader has made some whole pages read-only, once it had filled them in.
template <class Function>
void overwrite(const dl_phdr_info& library, std::uintptr_t entry, Function* value) {
  const auto page_size = static_cast<std::uintptr_t>(::getpagesize());
  const std::uintptr_t page = entry & -page_size;
  bool is_read_only = false;
  for (const Elf64_Phdr& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
    if (segment.p_type != PT_GNU_RELRO) continue;
    const std::uintptr_t begin = library.dlpi_addr + segment.p_vaddr;
    is_read_only = entry >= begin && page + page_size <= begin + segment.p_memsz;
  }
  const auto allow = [&](int access) {
    return !is_read_only || ::mprotect(reinterpret_cast<void*>(page), page_size, access) == 0;
  };
  if (!allow(PROT_READ | PROT_WRITE)) return;
  std::atomic_ref(*reinterpret_cast<Function**>(entry)).store(value);
  allow(PROT_READ);
}

bool holds(const dl_phdr_info& library, std::uintptr_t address) {
  return std::ranges::any_of(
      std::span(library.dlpi_phdr, library.dlpi_phnum), [&](const Elf64_Phdr& segment) {
        return segment.p_type == PT_LOAD &&
               address - library.dlpi_addr - segment.p_vaddr < segment.p_memsz;
      });
}

bool is_shared_unwinder(const dl_phdr_info& library) {
  return the_frame_finder != nullptr && holds(library, raise_begin);
}

// The tables are in elf(5). glibc has already added the library's address to theirs.
void redirect_imports(const dl_phdr_info& library, const Elf64_Dyn* dynamic) {
  std::array<std::uintptr_t, DT_NUM> of{};
  for (; dynamic->d_tag != DT_NULL; ++dynamic) {
    if (dynamic->d_tag < DT_NUM) of[dynamic->d_tag] = dynamic->d_un.d_val;
  }
  const auto* const symbols = reinterpret_cast<const Elf64_Sym*>(of[DT_SYMTAB]);
  const auto* const names = reinterpret_cast<const char*>(of[DT_STRTAB]);
  const bool is_unwinder = is_shared_unwinder(library);
  for (const auto& [table, size] : {std::pair(DT_JMPREL, DT_PLTRELSZ), {DT_RELA, DT_RELASZ}}) {
    const auto* const first = reinterpret_cast<const Elf64_Rela*>(of[table]);
    for (const Elf64_Rela& import : std::span(first, of[size] / sizeof(Elf64_Rela))) {
      const std::string_view name = names + symbols[ELF64_R_SYM(import.r_info)].st_name;
      const std::uintptr_t entry = library.dlpi_addr + import.r_offset;
      if (is_unwinder) {
        if (name == "_Unwind_Find_FDE") overwrite(library, entry, find_frame_after_hook);
      } else if (name == "_Unwind_RaiseException") {
        overwrite(library, entry, unwind_after_hook<_Unwind_RaiseException>);
      } else if (name == "_Unwind_Resume_or_Rethrow") {
        overwrite(library, entry, unwind_after_hook<_Unwind_Resume_or_Rethrow>);
      } else if (name == "_dl_find_object" && the_finder != nullptr) {
        overwrite(library, entry, find_object_after_hook);
      }
    }
  }
}

// The program comes first. Other libraries may be half loaded, or be bound to another unwinder.
int redirect_if_it_throws(dl_phdr_info* library, std::size_t /*size*/, void* is_first) {
  const bool is_program = std::exchange(*static_cast<bool*>(is_first), false);
  const bool is_cpp_library =
      std::string_view(library->dlpi_name).find("/libstdc++.so") != std::string_view::npos;
  if (!(is_program || is_cpp_library || is_shared_unwinder(*library))) return 0;
  if (holds(*library, reinterpret_cast<std::uintptr_t>(&the_hook))) return 0;
  for (const Elf64_Phdr& segment : std::span(library->dlpi_phdr, library->dlpi_phnum)) {
    // glibc leaves the addresses in a read-only one as they were.
    if (segment.p_type != PT_DYNAMIC || (segment.p_flags & PF_W) == 0) continue;
    redirect_imports(*library,
                     reinterpret_cast<const Elf64_Dyn*>(library->dlpi_addr + segment.p_vaddr));
  }
  return 0;
}

}  // namespace

void hook_throws(ThrowHook* hook) {
  the_hook = hook;
  the_finder = reinterpret_cast<ObjectFinder*>(::dlsym(RTLD_DEFAULT, "_dl_find_object"));
  locate_shared_unwinder();
  bool is_first = true;
  ::dl_iterate_phdr(redirect_if_it_throws, &is_first);
}

}  // namespace gridcast::os

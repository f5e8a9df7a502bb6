#include "programs_layer.hpp"

#include <dlfcn.h>
#include <link.h>

#include <span>
#include <string>
#include <vector>

#include "host_library.hpp"

namespace gridcast::mpi {
namespace {

// NOLINTBEGIN(performance-no-int-to-ptr)
int add_needs(dl_phdr_info* file, std::size_t /*size*/, void* names) {
  for (const auto& segment : std::span(file->dlpi_phdr, file->dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const std::span entries(reinterpret_cast<const ElfW(Dyn)*>(file->dlpi_addr + segment.p_vaddr),
                            segment.p_memsz / sizeof(ElfW(Dyn)));
    // The loader has made the address absolute, if it could write there.
    ElfW(Addr) strings = (segment.p_flags & PF_W) != 0 ? 0 : file->dlpi_addr;
    for (const auto& entry : entries) strings += entry.d_tag == DT_STRTAB ? entry.d_un.d_ptr : 0;
    for (const auto& entry : entries) {
      if (entry.d_tag != DT_NEEDED) continue;
      static_cast<std::vector<std::string>*>(names)->emplace_back(
          reinterpret_cast<const char*>(strings + entry.d_un.d_val));
    }
  }
  return 0;
}
// NOLINTEND(performance-no-int-to-ptr)

// In the order in which the loader would search them without the drop-in. A file that the program
// has opened itself comes before its needs, and the host only where another file needs it.
std::vector<std::string> programs_libraries() {
  static const ElfW(Addr) own = own_file()->l_addr;
  static const ElfW(Addr) host = host_file()->l_addr;
  const auto add = [](dl_phdr_info* file, std::size_t size, void* names) {
    if (file->dlpi_addr == own || file->dlpi_addr == host) return 0;
    static_cast<std::vector<std::string>*>(names)->emplace_back(file->dlpi_name);
    return add_needs(file, size, names);
  };
  std::vector<std::string> names;
  ::dl_iterate_phdr(add, &names);
  return names;
}

bool comes_after(const link_map* earlier, const link_map* later) {
  while (later != nullptr && later->l_prev != earlier) later = later->l_prev;
  return later != nullptr;
}

// The drop-in comes ahead of the libraries that the program opens itself, and RTLD_NEXT does not
// search them. These are all that it has overtaken. They stay open.
std::vector<void*> overtaken_libraries() {
  std::vector<void*> overtaken;
  for (const std::string& name : programs_libraries()) {
    void* const library = ::dlopen(name.c_str(), RTLD_LAZY | RTLD_NOLOAD);  // It is a link_map.
    if (library == host_file()) break;
    if (comes_after(own_file(), static_cast<link_map*>(library))) overtaken.push_back(library);
  }
  return overtaken;
}

}  // namespace

void* programs_layer(const char* profiling_name) {
  const char* const name = profiling_name + 1;
  // Never destroyed, since an exit handler may make a call for the first time.
  static const auto& overtaken = *new auto(overtaken_libraries());
  void* const next = host_symbol(name);
  if (file_of(next) != file_of(host_symbol(profiling_name))) return next;
  for (void* const library : overtaken) {
    if (file_of(::dlsym(library, profiling_name)) == library) continue;  // It is another MPI.
    if (void* const own = ::dlsym(library, name); file_of(own) == library) return own;
  }
  return nullptr;
}

}  // namespace gridcast::mpi

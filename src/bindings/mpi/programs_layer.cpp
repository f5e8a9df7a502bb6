#include "programs_layer.hpp"

#include <dlfcn.h>
#include <link.h>

#include <span>
#include <string>
#include <vector>

namespace gridcast::mpi {
namespace {

const link_map* file_of(const void* function) {
  Dl_info place{};
  void* file = nullptr;
  return ::dladdr1(function, &place, &file, RTLD_DL_LINKMAP) != 0 ? static_cast<link_map*>(file)
                                                                  : nullptr;
}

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

const link_map* own_file() { return file_of(reinterpret_cast<const void*>(&add_needs)); }

const link_map* host_file() { return file_of(::dlsym(RTLD_NEXT, "PMPI_Get_library_version")); }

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

// The drop-in needs the host, which has moved that ahead of the libraries' own libraries. These are
// the ones that it has overtaken. They stay open.
std::vector<void*> libraries_overtaken_by(const link_map* host) {
  std::vector<void*> overtaken;
  for (const std::string& name : programs_libraries()) {
    void* const library = ::dlopen(name.c_str(), RTLD_LAZY | RTLD_NOLOAD);  // It is a link_map.
    if (library == host) break;
    if (comes_after(host, static_cast<link_map*>(library))) overtaken.push_back(library);
  }
  return overtaken;
}

}  // namespace

void* programs_layer(const char* profiling_name) {
  const char* const name = profiling_name + 1;
  // Never destroyed, since an exit handler may make a call for the first time.
  static const auto& overtaken = *new auto(libraries_overtaken_by(host_file()));
  void* const next = ::dlsym(RTLD_NEXT, name);
  if (file_of(next) != file_of(::dlsym(RTLD_NEXT, profiling_name))) return next;
  for (void* const library : overtaken) {
    if (file_of(::dlsym(library, profiling_name)) == library) continue;  // It is another MPI.
    if (void* const own = ::dlsym(library, name); file_of(own) == library) return own;
  }
  return nullptr;
}

}  // namespace gridcast::mpi

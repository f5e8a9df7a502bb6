#include "host_library.hpp"

#include <dlfcn.h>

#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

#include "host.hpp"

namespace gridcast::mpi {
namespace {

const link_map* mpi_seen_by(void* library) {
  const link_map* const file = file_of(::dlsym(library, "PMPI_Init"));
  return file == own_file() ? nullptr : file;
}

// Such as Python's modules, which the loader searches only for their own needs.
const link_map* mpi_of_an_opened_library() {
  std::vector<std::string> names;
  const auto add = [](dl_phdr_info* file, std::size_t /*size*/, void* list) {
    static_cast<std::vector<std::string>*>(list)->emplace_back(file->dlpi_name);
    return 0;
  };
  ::dl_iterate_phdr(add, &names);
  for (const std::string& name : names) {
    void* const library = ::dlopen(name.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (library == nullptr) continue;
    const link_map* const host = mpi_seen_by(library);
    ::dlclose(library);
    if (host != nullptr) return host;
  }
  return nullptr;
}

// It stays loaded from now on, and in sight of the provider.
void* open_host() {
  const link_map* host = mpi_seen_by(RTLD_NEXT);
  if (host == nullptr) host = mpi_of_an_opened_library();
  if (host != nullptr) return ::dlopen(host->l_name, RTLD_LAZY | RTLD_NOLOAD | RTLD_GLOBAL);
  std::fputs(
      "gridcast: the program has loaded no MPI library. Link it with one after the drop-in, if "
      "need be with -Wl,--no-as-needed\n",
      stderr);
  std::_Exit(kBadInput);
}

void* host_handle() {
  static void* const handle = open_host();
  return handle;
}

}  // namespace

const link_map* host_file() { return static_cast<const link_map*>(host_handle()); }

void* host_symbol(const char* name) {
  static void* const drop_in = ::dlopen(own_file()->l_name, RTLD_LAZY | RTLD_NOLOAD);
  void* const host = host_handle();
  void* const found = ::dlsym(::dlsym(drop_in, name) != nullptr ? RTLD_NEXT : RTLD_DEFAULT, name);
  return found != nullptr ? found : ::dlsym(host, name);
}

const link_map* file_of(const void* symbol) {
  Dl_info place{};
  void* file = nullptr;
  return ::dladdr1(symbol, &place, &file, RTLD_DL_LINKMAP) != 0 ? static_cast<link_map*>(file)
                                                                : nullptr;
}

const link_map* own_file() { return file_of(reinterpret_cast<const void*>(&open_host)); }

}  // namespace gridcast::mpi

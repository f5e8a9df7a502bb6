// For LD_PRELOAD: the loader lists one more object, like the vDSO of a kernel that links it at a
// fixed, high address. Nobody relocates such an object's entries.
#include <dlfcn.h>
#include <link.h>

#include <array>
#include <bit>
#include <cstddef>

namespace {

constexpr ElfW(Addr) kLinkedAt = 0xffffffffff700000;

struct Image {
  std::array<ElfW(Dyn), 3> entries;
  std::array<char, 16> names;
};

constexpr Image kImage{
    {{{DT_STRTAB, {kLinkedAt + offsetof(Image, names)}}, {DT_SONAME, {0}}, {DT_NULL, {0}}}},
    {"linux-vdso.so.1"}};

constexpr std::array<ElfW(Phdr), 2> kSegments{
    {{.p_type = PT_LOAD, .p_flags = PF_R, .p_vaddr = kLinkedAt, .p_memsz = sizeof kImage},
     {.p_type = PT_DYNAMIC,
      .p_flags = PF_R,
      .p_vaddr = kLinkedAt,
      .p_memsz = sizeof kImage.entries}}};

}  // namespace

extern "C" [[gnu::visibility("default")]] int dl_iterate_phdr(int (*callback)(dl_phdr_info*,
                                                                              std::size_t, void*),
                                                              void* data) {
  const auto next =
      std::bit_cast<decltype(&dl_iterate_phdr)>(::dlsym(RTLD_NEXT, "dl_iterate_phdr"));
  if (const int result = next(callback, data)) return result;
  dl_phdr_info vdso{.dlpi_addr = std::bit_cast<ElfW(Addr)>(&kImage) - kLinkedAt,
                    .dlpi_name = "linux-vdso.so.1",
                    .dlpi_phdr = kSegments.data(),
                    .dlpi_phnum = kSegments.size()};
  return callback(&vdso, sizeof vdso, data);
}

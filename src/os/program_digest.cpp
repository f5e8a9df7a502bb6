#include "os/program_digest.hpp"

#include <fcntl.h>
#include <link.h>
#include <sys/auxv.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <fstream>
#include <mutex>
#include <vector>

#include "base/checksum.hpp"
#include "os/code_digest.hpp"

namespace gridcast::os {
namespace {

// The executable or a library, as it is in memory.
struct LoadedObject {
  std::string path;
  std::string soname;
  std::vector<std::string> needs;
  std::string build_id;
  std::uint64_t build = 0;
  bool is_linked = false;  // The executable needs it, perhaps through others.
};

template <class T>
const T* at_address(ElfW(Addr) address) {
  return std::bit_cast<const T*>(address);
}

std::string build_id_in(std::string_view notes, std::size_t alignment) {
  const auto padded = [&](std::size_t size) { return (size + alignment - 1) & ~(alignment - 1); };
  for (ElfW(Nhdr) note{}; notes.size() >= sizeof note;) {
    std::memcpy(&note, notes.data(), sizeof note);
    const std::size_t begins = padded(sizeof note + note.n_namesz);
    if (begins > notes.size()) break;
    if (note.n_type == NT_GNU_BUILD_ID && notes.substr(sizeof note).starts_with("GNU"))
      return std::string(notes.substr(begins, note.n_descsz));
    notes.remove_prefix(std::min(notes.size(), padded(begins + note.n_descsz)));
  }
  return "";
}

bool is_within(const dl_phdr_info& object, ElfW(Addr) address) {
  const auto has_it = [&](const ElfW(Phdr) & it) {
    return it.p_type == PT_LOAD && address - (object.dlpi_addr + it.p_vaddr) < it.p_memsz;
  };
  return std::ranges::any_of(std::span(object.dlpi_phdr, object.dlpi_phnum), has_it);
}

void read_names(LoadedObject& object, std::span<const ElfW(Dyn)> entries,
                const dl_phdr_info& info) {
  const auto table = std::ranges::find(entries, DT_STRTAB, &ElfW(Dyn)::d_tag);
  if (table == entries.end()) return;
  // The loader adds the base only where it may write the entries.
  const ElfW(Addr) address = table->d_un.d_ptr;
  const char* names =
      at_address<char>(is_within(info, address) ? address : info.dlpi_addr + address);
  for (const ElfW(Dyn) & entry : entries) {
    if (entry.d_tag == DT_NULL) break;
    if (entry.d_tag == DT_SONAME) object.soname = names + entry.d_un.d_val;
    if (entry.d_tag == DT_NEEDED) object.needs.emplace_back(names + entry.d_un.d_val);
  }
}

LoadedObject describe(const dl_phdr_info& info) {
  LoadedObject object{.path = info.dlpi_name};
  for (const ElfW(Phdr) & segment : std::span(info.dlpi_phdr, info.dlpi_phnum)) {
    const ElfW(Addr) address = info.dlpi_addr + segment.p_vaddr;
    if (segment.p_type == PT_DYNAMIC) {
      read_names(object, {at_address<ElfW(Dyn)>(address), segment.p_memsz / sizeof(ElfW(Dyn))},
                 info);
    } else if (segment.p_type == PT_NOTE && object.build_id.empty()) {
      object.build_id = build_id_in({at_address<char>(address), segment.p_memsz},
                                    std::max<std::size_t>(segment.p_align, 4));
    }
  }
  return object;
}

std::uint64_t checksum_of_constants(const dl_phdr_info& info) {
  base::RunningChecksum sum;
  for (const ElfW(Phdr) & segment : std::span(info.dlpi_phdr, info.dlpi_phnum)) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & (PF_R | PF_W)) == PF_R)
      sum.add({at_address<std::byte>(info.dlpi_addr + segment.p_vaddr), segment.p_filesz});
  }
  return sum.value();
}

bool is_the_systems(const LoadedObject& library) {
  constexpr std::array kPlaces = {"/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/", "linux-vdso.so."};
  return std::ranges::any_of(kPlaces, [&](auto place) { return library.path.starts_with(place); });
}

// The memory is read under the loader's lock, so that no thread can close the library meanwhile.
LoadedObject describe_with_build(const dl_phdr_info& info) {
  LoadedObject object = describe(info);
  if (object.path.empty() || is_the_systems(object)) return object;
  object.build =
      object.build_id.empty() ? checksum_of_constants(info) : base::checksum(object.build_id);
  return object;
}

// The executable comes first.
template <auto Describe = describe>
std::vector<LoadedObject> loaded_objects() {
  std::vector<LoadedObject> objects;
  const auto add = [](dl_phdr_info* info, std::size_t /*size*/, void* list) {
    try {
      static_cast<std::vector<LoadedObject>*>(list)->push_back(Describe(*info));
      return 0;
    } catch (const std::bad_alloc&) {  // It must not pass through the loader, which holds a lock.
      return 1;
    }
  };
  if (::dl_iterate_phdr(add, &objects) != 0) throw std::bad_alloc();
  return objects;
}

void mark_linked(std::vector<LoadedObject>& objects, LoadedObject& object) {
  if (std::exchange(object.is_linked, true)) return;
  for (const std::string& name : object.needs) {
    for (LoadedObject& other : objects) {
      if (other.soname == name || other.path == name || other.path.ends_with('/' + name))
        mark_linked(objects, other);
    }
  }
}

bool is_gridcasts(const LoadedObject& library) {
  constexpr std::array kNames = {"libgridcast.so", "libgridcast_openmpi.so",
                                 "libgridcast_mpich.so"};
  return std::ranges::any_of(kNames, [&](auto name) { return library.soname.starts_with(name); });
}

// If the program was started as `ld.so ./model`, that is not /proc/self/exe.
std::string executable() {
  const bool has_interpreter = ::getauxval(AT_BASE) != 0;
  if (has_interpreter || loaded_objects().front().needs.empty()) return "/proc/self/exe";
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (std::stoull(line.substr(line.find('-') + 1), nullptr, 16) > ::getauxval(AT_PHDR))
      return line.substr(std::min(line.find('/'), line.size()));
  }
  return "";
}

Descriptor open_to_read(const std::string& path) {
  Descriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file && lacks_descriptors(errno)) checked(-1, "open");
  return file;
}

// A library whose file has been replaced or removed goes by its build id. So does a large one, such
// as a vendor's, which every rank would have to read.
std::uint64_t read_loaded_file(std::string_view path, std::string_view build_id) {
  constexpr off_t kLargestRead = 32 << 20;
  if (path.empty()) return code_digest(open_to_read(executable())).code;
  const Descriptor file = open_to_read(std::string(path));
  if (build_id.empty()) return code_digest(file).code;
  if (::lseek(file.get(), 0, SEEK_END) <= kLargestRead) {
    const CodeDigest digest = code_digest(file);
    if (digest.build_id_note.ends_with(build_id)) return digest.code;
  }
  return base::checksum(build_id);
}

std::map<std::string, std::uint64_t> library_digests(
    bool linked, std::vector<LoadedObject> objects = loaded_objects()) {
  mark_linked(objects, objects.front());
  std::map<std::string, std::uint64_t> digests;
  for (const LoadedObject& library : std::span(objects).subspan(1)) {
    const std::string& path = library.path;
    if (library.is_linked != linked || is_the_systems(library) || is_gridcasts(library)) continue;
    digests[path] = library.build != 0 ? library.build : loaded_digest(path, library.build_id);
  }
  return digests;
}

}  // namespace

std::uint64_t file_digest(const Descriptor& file, std::span<const ByteRange> ranges) {
  std::vector<std::uint64_t> sums;
  std::string block(1 << 16, '\0');
  for (auto [offset, end] : ranges) {
    while (offset < end) {
      const std::size_t most = std::min<std::uint64_t>(block.size(), end - offset);
      const ssize_t size = ::pread(file.get(), block.data(), most, static_cast<off_t>(offset));
      if (size < 0 && errno == EINTR) continue;
      if (size <= 0) break;
      sums.push_back(base::checksum(std::string_view(block.data(), size)));
      offset += size;
    }
  }
  return base::checksum(std::as_bytes(std::span(sums)));
}

std::uint64_t file_digest(const Descriptor& file) {
  return file_digest(file, std::array{ByteRange()});
}

std::uint64_t file_digest(const std::string& path) { return file_digest(open_to_read(path)); }

// The first answer stands, whatever becomes of the file. A linker may give many files one build id.
std::uint64_t loaded_digest(std::string_view path, std::string_view build_id) {
  if (build_id.empty()) return read_loaded_file(path, build_id);
  struct Known {
    std::mutex mutex;
    std::map<std::pair<std::string, std::string>, std::uint64_t> digests;
  };
  static Known& known = *new Known;  // Other threads may make calls while the process exits.
  const std::pair<std::string, std::string> file(path, build_id);
  std::unique_lock lock(known.mutex);
  if (const auto found = known.digests.find(file); found != known.digests.end())
    return found->second;
  lock.unlock();
  const std::uint64_t digest = read_loaded_file(path, build_id);
  lock.lock();
  return known.digests.emplace(file, digest).first->second;
}

std::map<std::string, std::uint64_t> opened_library_digests() { return library_digests(false); }

std::map<std::string, std::uint64_t> opened_library_builds() {
  return library_digests(false, loaded_objects<describe_with_build>());
}

std::uint64_t count_library_loads() {
  std::uint64_t loads = 0;
  const auto read = [](dl_phdr_info* info, std::size_t /*size*/, void* count) {
    *static_cast<std::uint64_t*>(count) = info->dlpi_adds;
    return 1;
  };
  ::dl_iterate_phdr(read, &loads);
  return loads;
}

std::uint64_t own_build_digest() {
  std::vector<std::uint64_t> sums;
  for (const auto& [path, digest] : library_digests(true)) sums.push_back(digest);
  std::ranges::sort(sums);
  sums.push_back(loaded_digest("", loaded_objects().front().build_id));
  return base::checksum(std::as_bytes(std::span(sums)));
}

}  // namespace gridcast::os

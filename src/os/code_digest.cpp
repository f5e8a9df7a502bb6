#include "os/code_digest.hpp"

#include <link.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "os/program_digest.hpp"

namespace gridcast::os {
namespace {

template <class T>
std::vector<T> read_at(const Descriptor& file, std::uint64_t offset, std::size_t count) {
  constexpr std::size_t kMostBytes = 1 << 22;
  std::vector<T> items(count <= kMostBytes / sizeof(T) ? count : 0);
  const std::size_t size = items.size() * sizeof(T);
  if (std::cmp_not_equal(::pread(file.get(), items.data(), size, static_cast<off_t>(offset)), size))
    items.clear();
  return items;
}

bool is_for_debuggers(std::string_view name, const ElfW(Shdr) & section) {
  return (section.sh_flags & SHF_ALLOC) == 0 &&
         (section.sh_type == SHT_SYMTAB || section.sh_type == SHT_STRTAB ||
          name.starts_with(".debug_") || name.starts_with(".zdebug_") || name == ".gdb_index" ||
          name == ".gnu_debuglink");
}

// The padding between two sections that are left out goes with them, since its length varies.
std::vector<ByteRange> all_but(const Descriptor& file, std::vector<ByteRange> left_out) {
  const auto is_padding = [&](std::uint64_t begin, std::uint64_t end) {
    constexpr std::uint64_t kMostPadding = 64;
    return end - begin < kMostPadding &&
           read_at<char>(file, begin, end - begin) == std::vector<char>(end - begin);
  };
  std::ranges::sort(left_out, {}, &ByteRange::begin);
  std::vector<ByteRange> rest;
  std::uint64_t next = 0;
  for (const auto& [begin, end] : left_out) {
    if (begin > next && !is_padding(next, begin)) rest.push_back({next, begin});
    next = std::max(next, end);
  }
  rest.push_back({.begin = next});
  return rest;
}

}  // namespace

CodeDigest code_digest(const Descriptor& file) {
  const auto header = read_at<ElfW(Ehdr)>(file, 0, 1);
  if (header.empty() || std::memcmp(header[0].e_ident, ELFMAG, SELFMAG) != 0 ||
      header[0].e_shentsize != sizeof(ElfW(Shdr))) {
    return {file_digest(file)};
  }
  const std::uint64_t table = header[0].e_shoff;
  const auto sections = read_at<ElfW(Shdr)>(file, table, header[0].e_shnum);
  if (header[0].e_shstrndx >= sections.size()) return {file_digest(file)};
  const ElfW(Shdr)& of_names = sections[header[0].e_shstrndx];
  std::vector<char> names = read_at<char>(file, of_names.sh_offset, of_names.sh_size);
  names.push_back('\0');

  CodeDigest digest;
  // The header's end says where the tables are.
  std::vector<ByteRange> left_out = {{offsetof(ElfW(Ehdr), e_shoff), sizeof(ElfW(Ehdr))},
                                     {table, table + sections.size() * sizeof(ElfW(Shdr))}};
  for (const ElfW(Shdr) & section : sections) {
    const std::string_view name = &names[std::min<std::size_t>(section.sh_name, names.size() - 1)];
    if (name == ".note.gnu.build-id") {
      const std::vector<char> note = read_at<char>(file, section.sh_offset, section.sh_size);
      digest.build_id_note.assign(note.begin(), note.end());
    } else if (!is_for_debuggers(name, section)) {
      continue;
    }
    left_out.push_back({section.sh_offset, section.sh_offset + section.sh_size});
  }
  digest.code = file_digest(file, all_but(file, std::move(left_out)));
  return digest;
}

}  // namespace gridcast::os

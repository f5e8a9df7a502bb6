// The host is whichever MPI library the program has loaded by its first call. The drop-in is linked
// with none, since a preloaded library's needs are loaded before those of the program's libraries.
#pragma once

#include <link.h>

#include <array>

namespace gridcast::mpi {

// These two end the process if it has no MPI.
const link_map* host_file();
// What the loader would bind this name to, or the next such if the drop-in defines it too. A
// program may hold its own copy of a variable, and the host then uses that. Null if there is none.
void* host_symbol(const char* name);

template <std::size_t kSize>
struct SymbolName {
  // NOLINTNEXTLINE(google-explicit-constructor, modernize-avoid-c-arrays)
  consteval SymbolName(const char (&given)[kSize]) : text(std::to_array(given)) {}
  std::array<char, kSize> text;
};

// Looks the name up the first time.
template <class Pointer, SymbolName kName>
Pointer kept() {
  static const auto found = reinterpret_cast<Pointer>(host_symbol(kName.text.data()));
  return found;
}

const link_map* file_of(const void* symbol);  // Null for null.
const link_map* own_file();

}  // namespace gridcast::mpi

// In libgridcast, the linker sends each `delete` here (--wrap, in CMakeLists.txt).
#include <cstddef>

#include "runtime/main_heap.hpp"

using gridcast::runtime::set_aside;

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" {

void __real__ZdlPv(void* block);  // operator delete
void __real__ZdlPvm(void* block, std::size_t size);
void __real__ZdaPv(void* block);  // operator delete[]

void __wrap__ZdlPv(void* block) {
  if (!set_aside(block, __real__ZdlPv)) __real__ZdlPv(block);
}

void __wrap__ZdlPvm(void* block, std::size_t size) {
  if (!set_aside(block, __real__ZdlPv)) __real__ZdlPvm(block, size);
}

void __wrap__ZdaPv(void* block) {
  if (!set_aside(block, __real__ZdaPv)) __real__ZdaPv(block);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

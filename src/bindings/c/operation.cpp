#include "operation.hpp"

#include <dlfcn.h>

#include <cstring>

#include "boundary.hpp"

namespace gridcast::c {
namespace {

// A context may hold the widest vector registers' values.
struct alignas(64) Block {
  std::array<std::byte, 64> bytes;
};

// A nested function that uses its host's variables is passed as code on the host's stack. That, and
// any other closure that was made at run time, lies in no executable or library.
bool is_closure(gridcast_combine function) {
  Dl_info file{};
  return ::dladdr(reinterpret_cast<const void*>(function), &file) == 0;
}

}  // namespace

Combine operation_of(const gridcast_call& call) {
  const Combine operation = [function = call.combine, context = call.context](
                                void* into, const void* from, std::size_t count) {
    function(into, from, count, context);
  };
  return call.context == nullptr && !is_closure(call.combine) ? operation.borrowing() : operation;
}

Combine owning_operation(const gridcast_call& call, std::size_t context_bytes, bool borrows) {
  if (!borrows && is_closure(call.combine)) {
    throw std::invalid_argument(
        "the operation must own what it uses, and a nested function or a callback does "
        "not: give gridcast_start_with() a plain function and the size of its context, or "
        "GRIDCAST_BORROWS if it outlives the request");
  }
  if (context_bytes == 0) {
    if (borrows || call.context == nullptr) return operation_of(call).borrowing();
    throw std::invalid_argument(
        "the operation must own what it uses: give gridcast_start_with() the size of the "
        "context, which is then copied, or GRIDCAST_BORROWS if the context outlives the request");
  }
  if (context_bytes > PTRDIFF_MAX)
    throw std::invalid_argument("the context's size is too large: is it negative?");
  const void* const context = required(call.context, "the context");
  const auto copy = std::make_shared<std::vector<Block>>(context_bytes / sizeof(Block) + 1);
  std::memcpy(copy->data(), context, context_bytes);
  Combine owner = [function = call.combine, copy](void* into, const void* from, std::size_t count) {
    function(into, from, count, copy->data());
  };
  return std::move(owner).borrowing();  // All that it has captured is its own.
}

}  // namespace gridcast::c

// Hears what the program's delete callbacks return, under MPICH.
//
// MPICH runs all callbacks of a communicator that is freed, and returns only the last one's code.
// The last is the drop-in's own (twins.cpp), which must therefore repeat the code before it.
#include <map>
#include <mutex>

#include "twins.hpp"

#ifndef OPEN_MPI
using namespace gridcast::mpi;

namespace {

using Callback = MPI_Comm_delete_attr_function;
// MPICH's Fortran and C++ bindings make a key by the C function. They then give it one of these,
// which calls the callback in that language's way.
using Proxy = int(Callback* callback, MPI_Comm comm, int keyval, int kind, void* value,
                  void* state);

struct Key {
  Callback* callback = nullptr;
  Proxy* proxy = nullptr;
};

// A freed key's attributes live on, so its entry stays until MPICH gives out that number again.
struct Keys {
  std::mutex mutex;
  std::map<int, Key> by_number;
};

// Never destroyed, since an exit handler may still make calls.
Keys& keys() {
  static auto* const all = new Keys;
  return *all;
}

// In a forked child the mutex may have been held at the fork.
Key& key_of(int keyval) noexcept {
  std::unique_lock lock(keys().mutex, std::defer_lock);
  if (!in_forked_child()) lock.lock();
  return keys().by_number[keyval];
}

int run_callback(MPI_Comm comm, int keyval, void* value, void* state) {
  Callback* const callback = key_of(keyval).callback;
  const int code = callback != nullptr ? callback(comm, keyval, value, state) : MPI_SUCCESS;
  note_delete_callback(comm, code);
  return code;
}

// The keys of windows and datatypes come here too, with their own callbacks.
int run_proxy(Callback* callback, MPI_Comm comm, int keyval, int kind, void* value, void* state) {
  const Key key = key_of(keyval);
  if (callback != run_callback) return key.proxy(callback, comm, keyval, kind, value, state);
  const int code = key.callback != nullptr
                       ? key.proxy(key.callback, comm, keyval, kind, value, state)
                       : MPI_SUCCESS;
  note_delete_callback(comm, code);
  return code;
}

int create_key(MPI_Comm_copy_attr_function* on_copy, Callback* on_delete, int* keyval,
               void* state) {
  const int code = GRIDCAST_HOST(Comm_create_keyval)(on_copy, run_callback, keyval, state);
  if (code == MPI_SUCCESS) key_of(*keyval) = {.callback = on_delete};
  return code;
}

}  // namespace

GRIDCAST_ENTRY(Comm_create_keyval)
(MPI_Comm_copy_attr_function* on_copy, Callback* on_delete, int* keyval, void* state) {
  return create_key(on_copy, on_delete, keyval, state);
}

GRIDCAST_ENTRY(Keyval_create)
(MPI_Copy_function* on_copy, Callback* on_delete, int* keyval, void* state) {
  return create_key(on_copy, on_delete, keyval, state);
}

// NOLINTNEXTLINE(readability-identifier-naming): the name is MPICH's.
extern "C" GRIDCAST_API void MPII_Keyval_set_proxy(int keyval, void* on_copy, Proxy* on_delete) {
  static auto* const next =
      reinterpret_cast<decltype(&MPII_Keyval_set_proxy)>(host_symbol(__func__));
  key_of(keyval).proxy = on_delete;
  next(keyval, on_copy, run_proxy);
}
#endif

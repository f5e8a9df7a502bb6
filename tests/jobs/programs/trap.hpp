// A buffer that runs a function when it is first touched in the middle, as a slow page would hold a
// thread up there. So a test can stop a process at that very point of a call.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <span>

// One at a time. The buffer must cover three pages.
inline void set_trap(std::span<long> buffer, void (*on_touch)()) {
  static void* page = nullptr;
  static void (*action)() = nullptr;
  const auto middle = reinterpret_cast<std::uintptr_t>(&buffer[buffer.size() / 2]);
  page = reinterpret_cast<void*>(middle - middle % ::getpagesize());
  action = on_touch;
  std::signal(SIGSEGV, [](int /*signal*/) {
    std::signal(SIGSEGV, SIG_DFL);
    action();
    ::mprotect(page, ::getpagesize(), PROT_READ | PROT_WRITE);
  });
  ::mprotect(page, ::getpagesize(), PROT_NONE);
}

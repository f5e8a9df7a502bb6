#include "os/touched_buffers.hpp"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <tuple>

namespace gridcast::os {
namespace {

std::atomic<const TouchedBuffers*> touched = nullptr;
std::array<char, 256> line;  // The opening, and room for a reason.
std::size_t opening_length = 0;

void on_fault(int number, siginfo_t* fault, void* /*context*/) {
  // The signal is fatal again, so an instruction that faulted ends the process once this returns.
  std::signal(number, SIG_DFL);
  const bool was_sent = fault->si_code <= 0;
  if (was_sent) std::raise(number);
  const TouchedBuffers* const buffers = touched.load(std::memory_order_acquire);
  if (was_sent || buffers == nullptr) return;
  const std::string_view reason = buffers->reason_for_fault_at(fault->si_addr);
  if (reason.empty()) return;
  const std::size_t length = reason.copy(&line[opening_length], line.size() - opening_length);
  std::ignore = ::write(STDERR_FILENO, line.data(), opening_length + length);
}

bool holds(std::span<const std::byte> buffer, const void* address) {
  const auto start = reinterpret_cast<std::uintptr_t>(buffer.data());
  return reinterpret_cast<std::uintptr_t>(address) - start < buffer.size();
}

}  // namespace

void report_protected_buffers(std::string_view opening) {
  struct sigaction action = {};
  if (::sigaction(SIGSEGV, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) return;
  opening_length = opening.copy(line.data(), line.size() / 2);
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO;
  ::sigaction(SIGSEGV, &action, nullptr);
}

TouchedBuffers::TouchedBuffers(std::span<const std::byte> input,
                               std::span<const std::byte> output) noexcept
    : input_(input), output_(output) {
  touched.store(this, std::memory_order_release);
}

TouchedBuffers::~TouchedBuffers() { touched.store(nullptr, std::memory_order_release); }

std::string_view TouchedBuffers::reason_for_fault_at(const void* address) const noexcept {
  if (holds(output_, address)) return "its output cannot be written\n";
  return holds(input_, address) ? "its input cannot be read\n" : "";
}

}  // namespace gridcast::os

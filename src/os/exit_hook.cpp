#include "os/exit_hook.hpp"

#include <dlfcn.h>
#include <gnu/lib-names.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <optional>
#include <stdexcept>
#include <system_error>

// What the entry below reads, by these names.
#pragma GCC visibility push(hidden)
extern "C" {
gridcast::os::ExitHook* gridcast_exit_hook = nullptr;
std::intptr_t gridcast_exit_spare_stack = 0;  // Its top. The first thread to exit takes it.
std::intptr_t gridcast_exit_target = 0;       // __run_exit_handlers
std::intptr_t gridcast_exit_end = 0;          // Its return address, for debuggers.
void gridcast_exit_entry();
}
#pragma GCC visibility pop

namespace gridcast::os {
namespace {

using Address = std::intptr_t;

template <class T>
T read_code(Address address) {
  T value{};
  std::memcpy(&value, reinterpret_cast<const void*>(address), sizeof value);
  return value;
}

// For each processor:
//
//   kReach         how far a branch reaches
//   call_target    of the call that ends at `end`, if there is one
//   branch         an instruction of the same length, which goes to `target` and writes no memory
//   kStub          a jump to the address in the eight bytes that follow
//   unsaving       what to put for an instruction at exit()'s start, if that writes to the stack
//   the entry      1. moves to the spare stack, 2. saves the arguments, 3. calls the hook,
//                  4. restores them and the stack, and 5. goes where the call would have gone
#if defined(__x86_64__)
constexpr Address kReach = Address{1} << 31;
constexpr std::uint8_t kCall = 0xe8;
constexpr std::uint8_t kJump = 0xe9;
struct [[gnu::packed]] Branch {
  std::uint8_t opcode;
  std::int32_t distance;
};
std::optional<Address> call_target(Address end) {
  const auto call = read_code<Branch>(end - sizeof(Branch));
  return call.opcode == kCall ? std::optional(end + call.distance) : std::nullopt;
}
Branch branch(Address end, Address target) {
  return {kJump, static_cast<std::int32_t>(target - end)};
}
constexpr std::array<std::uint8_t, 6> kStub = {0xff, 0x25, 0, 0, 0, 0};  // jmp *0(%rip)
std::optional<Branch> unsaving(Address /*instruction*/) { return std::nullopt; }
asm(R"(
  .pushsection .text
gridcast_exit_entry:
  endbr64
  xor %eax, %eax; xchg %rax, gridcast_exit_spare_stack(%rip)
  test %rax, %rax; cmovz %rsp, %rax; xchg %rax, %rsp
  push %rax; push %rdi; push %rsi; push %rdx; push %rcx; push %r8
  call *gridcast_exit_hook(%rip)
  pop %r8; pop %rcx; pop %rdx; pop %rsi; pop %rdi; pop %rsp
  push gridcast_exit_end(%rip); jmp *gridcast_exit_target(%rip)
  .popsection)");
#elif defined(__aarch64__)
constexpr Address kReach = Address{1} << 27;
using Branch = std::uint32_t;
constexpr Branch kBranchWithLink = 0x9400'0000;
constexpr Branch kDistanceBits = 0x03ff'ffff;
std::optional<Address> call_target(Address end) {
  const auto call = read_code<Branch>(end - 4);
  if ((call & ~kDistanceBits) != kBranchWithLink) return std::nullopt;
  return end - 4 + (static_cast<std::int32_t>(call << 6) >> 4);
}
Branch branch(Address end, Address target) {
  return kBranchWithLink | (static_cast<Branch>((target - (end - 4)) / 4) & kDistanceBits);
}
constexpr std::array<std::uint32_t, 2> kStub = {0x5800'0050, 0xd61f'0200};  // ldr x16, .+8; br x16
// exit() never returns, so only an unwinder reads what it saves. The entry puts zeros there
// instead, which end a backtrace, once the hook has run.
std::optional<Branch> unsaving(Address instruction) {
  constexpr Branch kSavesFrameAndLink = 0xa9bf'7bfd;  // stp x29, x30, [sp, -16]!
  constexpr Branch kSavesLink = 0xf81f'0ffe;          // str x30, [sp, -16]!
  constexpr Branch kOnlyMakesRoom = 0xd100'43ff;      // sub sp, sp, 16
  const auto code = read_code<Branch>(instruction);
  if (code != kSavesFrameAndLink && code != kSavesLink) return std::nullopt;
  return kOnlyMakesRoom;
}
asm(R"(
  .pushsection .text
  .balign 4
gridcast_exit_entry:
  hint 34  // bti c
  adrp x9, gridcast_exit_spare_stack; add x9, x9, :lo12:gridcast_exit_spare_stack
1:ldaxr x10, [x9]; stlxr w11, xzr, [x9]; cbnz w11, 1b
  mov x11, sp; cmp x10, 0; csel x10, x11, x10, eq; mov sp, x10
  stp x0, x1, [sp, -48]!; stp x2, x3, [sp, 16]; stp x11, x30, [sp, 32]
  adrp x16, gridcast_exit_hook; ldr x16, [x16, :lo12:gridcast_exit_hook]; blr x16
  ldp x0, x1, [sp]; ldp x2, x3, [sp, 16]; ldp x11, x30, [sp, 32]; mov sp, x11
  stp xzr, xzr, [sp]
  adrp x16, gridcast_exit_target; ldr x16, [x16, :lo12:gridcast_exit_target]; br x16
  .popsection)");
#else
constexpr Address kReach = 0;
using Branch = std::uint32_t;
std::optional<Address> call_target(Address /*end*/) { return std::nullopt; }
Branch branch(Address /*end*/, Address /*target*/) { return 0; }
constexpr std::array<std::uint8_t, 1> kStub = {};
std::optional<Branch> unsaving(Address /*instruction*/) { return std::nullopt; }
extern "C" void gridcast_exit_entry() {}
#endif

struct Code {
  Address begin;
  Address end;
};

// Of glibc's own function, whatever else in the process has that name.
Code code_of(const char* name) {
  void* const library = ::dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD);
  void* const function = library != nullptr ? ::dlsym(library, name) : nullptr;
  Dl_info place{};
  void* symbol = nullptr;
  if (::dladdr1(function, &place, &symbol, RTLD_DL_SYMENT) == 0 || symbol == nullptr) {
    throw std::runtime_error("the C library is not a shared glibc");
  }
  const auto begin = reinterpret_cast<Address>(function);
  return {begin, begin + static_cast<Address>(static_cast<const ElfW(Sym)*>(symbol)->st_size)};
}

void protect(Address begin, Address end, int protection) {
  begin -= begin % ::getpagesize();
  if (::mprotect(reinterpret_cast<void*>(begin), end - begin, protection) == 0) return;
  throw std::system_error(errno, std::generic_category(), "mprotect");
}

Address map_memory(Address wanted, std::size_t size) {
  void* const memory = ::mmap(reinterpret_cast<void*>(wanted), size, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  return reinterpret_cast<Address>(memory);
}

// A page that a branch at `from` can reach, with room to spare for its neighbours.
Address map_page_near(Address from) {
  constexpr Address kStep = 1 << 20;
  for (Address distance = kStep; distance < kReach - 2 * kStep; distance += kStep) {
    for (const Address wanted : {from - distance, from + distance}) {
      const Address page = map_memory(wanted - wanted % kStep, ::getpagesize());
      if (std::abs(page - from) < kReach - kStep) return page;
      ::munmap(reinterpret_cast<void*>(page), ::getpagesize());
    }
  }
  throw std::runtime_error("no address near the C library is free");
}

// ThreadSanitizer takes code to be read-only, and would crash at a write that it saw.
[[gnu::no_sanitize_thread]] void copy_unseen(const void* from, std::size_t size, Address to) {
  for (std::size_t at = 0; at < size; ++at) {
    reinterpret_cast<volatile char*>(to)[at] = static_cast<const char*>(from)[at];
  }
}

// The page stays executable throughout, since other threads may be running its other functions.
template <class T>
void write_code(Address begin, const T& code) {
  const Address end = begin + sizeof code;
  protect(begin, end, PROT_READ | PROT_WRITE | PROT_EXEC);
  copy_unseen(&code, sizeof code, begin);
  __builtin___clear_cache(reinterpret_cast<char*>(begin), reinterpret_cast<char*>(end));
  protect(begin, end, PROT_READ | PROT_EXEC);
}

}  // namespace

void hook_exit(ExitHook* hook) {
  constexpr std::size_t kStackBytes = 1 << 20;
  const Code exit = code_of("exit");
  const std::array ends = {exit.end, code_of("quick_exit").end};
  const std::optional<Address> target = call_target(ends[0]);
  if (!target || target != call_target(ends[1])) {
    throw std::runtime_error("this processor or this C library is not known");
  }
  gridcast_exit_hook = hook;
  gridcast_exit_spare_stack = map_memory(0, kStackBytes) + kStackBytes;
  gridcast_exit_target = *target;
  gridcast_exit_end = ends[0];
  const Address stub = map_page_near(ends[0]);
  write_code(stub, kStub);
  write_code(stub + sizeof kStub, &gridcast_exit_entry);
  for (const Address end : ends) write_code(end - sizeof(Branch), branch(end, stub));
  for (Address at = exit.begin; at < exit.end; at += sizeof(Branch)) {
    if (const std::optional<Branch> instead = unsaving(at)) write_code(at, *instead);
  }
}

}  // namespace gridcast::os

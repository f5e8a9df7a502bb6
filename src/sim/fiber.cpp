#include "sim/fiber.hpp"

#include <cxxabi.h>
#include <sys/mman.h>

#include <vector>

#include "base/invariant.hpp"

// Defined only under AddressSanitizer, which must be told which stack is in use.
extern "C" {
// NOLINTBEGIN(bugprone-reserved-identifier)
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** saved, const void* bottom,
                                                  std::size_t size);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* saved, const void** bottom,
                                                   std::size_t* size);
[[gnu::weak]] void __asan_unpoison_memory_region(const volatile void* start, std::size_t size);
// NOLINTEND(bugprone-reserved-identifier)
}

namespace gridcast::sim {
namespace {

constexpr std::size_t kStackBytes = 256 << 10;
constexpr std::size_t kGuardBytes = 4 << 10;

// Stacks are kept for the next simulation, since a campaign makes millions of fibers.
class Stacks {
 public:
  static boost::context::stack_context take() {
    if (spare.empty()) {
      void* bottom = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
      GRIDCAST_ASSERT(bottom != MAP_FAILED);
      if (++made <= kMostGuarded) mprotect(bottom, kGuardBytes, PROT_NONE);
      spare.push_back(static_cast<char*>(bottom));
    }
    char* bottom = spare.back();
    spare.pop_back();
    if (__asan_unpoison_memory_region) __asan_unpoison_memory_region(bottom, kStackBytes);
    return {kStackBytes, bottom + kStackBytes};
  }
  static void deallocate(boost::context::stack_context& stack) {
    spare.push_back(static_cast<char*>(stack.sp) - kStackBytes);
  }

 private:
  static constexpr std::size_t kMostGuarded = 8192;  // A process gets only 65,530 mappings.
  static inline thread_local std::size_t made = 0;
  static inline thread_local std::vector<char*> spare;
};

void leaving_stack(void** saved, const void* next_bottom, std::size_t next_size) {
  if (__sanitizer_start_switch_fiber) __sanitizer_start_switch_fiber(saved, next_bottom, next_size);
}

void entered_stack(void* saved, const void** last_bottom, std::size_t* last_size) {
  if (__sanitizer_finish_switch_fiber) {
    __sanitizer_finish_switch_fiber(saved, last_bottom, last_size);
  }
}

}  // namespace

void Fiber::begin() {
  const boost::context::stack_context stack = Stacks::take();
  own_stack_ = {static_cast<char*>(stack.sp) - stack.size, stack.size};
  inside_ = {std::allocator_arg, boost::context::preallocated(stack.sp, stack.size, stack),
             Stacks(), [this](boost::context::fiber&& outside) {
               outside_ = std::move(outside);
               entered_stack(nullptr, &outer_stack_.bottom, &outer_stack_.size);
               body_();
               leaving_stack(nullptr, outer_stack_.bottom, outer_stack_.size);
               return std::move(outside_);
             }};
}

void Fiber::resume() {
  if (!inside_) begin();
  void* saved = nullptr;
  swap_exceptions();
  leaving_stack(&saved, own_stack_.bottom, own_stack_.size);
  inside_ = std::move(inside_).resume();
  entered_stack(saved, nullptr, nullptr);
  swap_exceptions();
}

void Fiber::suspend() {
  void* saved = nullptr;
  leaving_stack(&saved, outer_stack_.bottom, outer_stack_.size);
  outside_ = std::move(outside_).resume();
  entered_stack(saved, &outer_stack_.bottom, &outer_stack_.size);
}

void Fiber::swap_exceptions() {
  std::swap(exceptions_, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
}

}  // namespace gridcast::sim

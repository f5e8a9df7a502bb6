#include "shared_buffers.hpp"

#include <unistd.h>

#include <mutex>
#include <variant>

#include "boundary.hpp"

namespace gridcast::c {
namespace {

using Result = SharedResult<std::byte>;

// A result that was asked for twice is there twice.
struct Holdings {
  static Holdings& all() {
    static auto* const holdings = new Holdings;  // Exit handlers may use them.
    return *holdings;
  }

  const pid_t process = ::getpid();
  std::mutex mutex;
  std::multimap<const void*, std::variant<SharedBuffer<std::byte>, Result>> by_start;
};

void* hold(const auto& buffer) {
  if (buffer.size() == 0) return nullptr;
  const std::lock_guard lock(Holdings::all().mutex);
  Holdings::all().by_start.emplace(buffer.data(), buffer);
  return const_cast<std::byte*>(buffer.data());
}

}  // namespace

void require_shared_result(const Call& call) {
  if (call.output.empty()) return;
  Holdings& all = Holdings::all();
  const std::lock_guard lock(all.mutex);
  const auto found = all.by_start.find(call.output.data());
  if (found == all.by_start.end() || !std::holds_alternative<Result>(found->second))
    throw std::invalid_argument("broadcast: the output is no shared result");
}

}  // namespace gridcast::c

using namespace gridcast::c;

gridcast_status gridcast_allocate(gridcast_comm* comm, size_t bytes, void** buffer) {
  return guarded([&] {
    void*& place = cleared(buffer);
    place = hold(unwrap(comm).allocate<std::byte>(bytes));
  });
}

gridcast_status gridcast_shared_result(gridcast_comm* comm, const char* name, size_t bytes,
                                       void** result) {
  return guarded([&] {
    void*& place = cleared(result);
    place = hold(unwrap(comm).shared_result<std::byte>(required(name, "the name"), bytes));
  });
}

gridcast_status gridcast_deallocate(const void* buffer) {
  return guarded([&] {
    Holdings& all = Holdings::all();
    decltype(all.by_start)::node_type held;
    // A forked child may find the lock held for ever.
    std::unique_lock lock(all.mutex, std::try_to_lock);
    if (buffer == nullptr || (!lock && ::getpid() != all.process)) return;
    if (!lock) lock.lock();
    held = all.by_start.extract(buffer);
    if (!held) throw std::invalid_argument("the library has no buffer that begins there");
  });
}

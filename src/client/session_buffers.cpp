// The part of a session, and of the public API, that hands out memory (see library_buffers.hpp).
#include "client/session.hpp"

namespace gridcast {
namespace {

std::size_t bytes_of(std::size_t count, std::size_t element) {
  if (count > PTRDIFF_MAX / element) throw std::bad_alloc();
  return count * element;
}

std::shared_ptr<void> start_of(const std::shared_ptr<client::LibraryBuffer>& buffer) {
  return {buffer, buffer->bytes().data()};
}

}  // namespace

// Touching the memory takes long, so the lock is not held meanwhile.
std::shared_ptr<client::LibraryBuffer> client::Session::allocate(std::size_t size) {
  under_lock([] {});  // It throws in a forked child.
  std::shared_ptr<LibraryBuffer> buffer = endpoint_->allocate(size);
  under_lock([&] { buffers_.of_library().add(buffer); });
  return buffer;
}

std::shared_ptr<client::ResultView> client::Session::open_result(std::uint64_t key,
                                                                 std::size_t size) {
  Lock lock(mutex_);
  if (auto known = buffers_.of_library().result(key)) return known;
  lock.unlock();
  std::shared_ptr<ResultView> view = endpoint_->open_result(key, size);
  lock.lock();
  if (auto of_other_thread = buffers_.of_library().result(key)) return of_other_thread;
  buffers_.of_library().add(view);
  return view;
}

void client::Session::require_written(const ResultView& result) {
  const Lock lock(mutex_);
  buffers_.require_unheld(result.bytes());
}

std::shared_ptr<client::LibraryBuffer> client::Session::library_buffer_under(
    std::span<const std::byte> bytes) {
  if (!buffers_.of_library().any() || bytes.empty() || out_of_reach()) return nullptr;
  const Lock lock(mutex_);
  return buffers_.of_library().overlapping(bytes);
}

std::shared_ptr<void> Communicator::allocate_bytes(std::size_t count, std::size_t element) {
  if (count == 0) return nullptr;
  return start_of(handle_->session->allocate(bytes_of(count, element)));
}

std::shared_ptr<void> Communicator::open_result(std::string_view name, std::size_t count,
                                                std::size_t element) {
  if (name.empty()) throw std::invalid_argument("a shared result needs a name");
  if (count == 0) return nullptr;
  const std::size_t size = bytes_of(count, element);
  const std::uint64_t key = base::checksum_of_numbers(base::checksum(std::string(name)), size);
  client::Session& session = *handle_->session;
  const std::shared_ptr<client::ResultView> result = session.open_result(key, size);
  session.under_lock([&] { session.checkpoints().note_opened(result); });
  return start_of(result);
}

}  // namespace gridcast

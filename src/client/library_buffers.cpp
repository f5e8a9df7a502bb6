#include "client/library_buffers.hpp"

#include "os/mapping.hpp"

namespace gridcast::client {
namespace {

class PrivateBuffer final : public LibraryBuffer {
 public:
  explicit PrivateBuffer(std::size_t size) : mapping_(size) {
    mapping_.map_zeros(os::Mapping::Access::write);
  }
  std::span<std::byte> bytes() const override { return mapping_.bytes(); }

 private:
  os::Mapping mapping_;
};

}  // namespace

bool LibraryBuffer::holds(std::span<const std::byte> part) const {
  const std::size_t offset = reinterpret_cast<std::uintptr_t>(part.data()) -
                             reinterpret_cast<std::uintptr_t>(bytes().data());
  return offset <= bytes().size() && part.size() <= bytes().size() - offset;
}

std::shared_ptr<LibraryBuffer> allocate_privately(std::size_t size) {
  return std::make_shared<PrivateBuffer>(size);
}

// Those that are gone are dropped first, since the new one may have their addresses.
void LibraryBuffers::add(const std::shared_ptr<LibraryBuffer>& buffer) {
  std::erase_if(by_start_, [](const auto& entry) { return entry.second.expired(); });
  by_start_[buffer->bytes().data()] = buffer;
  any_ = true;
}

std::shared_ptr<LibraryBuffer> LibraryBuffers::overlapping(std::span<const std::byte> bytes) const {
  const auto beyond = by_start_.lower_bound(std::to_address(bytes.end()));
  if (bytes.empty() || beyond == by_start_.begin()) return nullptr;
  std::shared_ptr<LibraryBuffer> last = std::prev(beyond)->second.lock();
  return last && std::less()(bytes.data(), std::to_address(last->bytes().end())) ? last : nullptr;
}

std::shared_ptr<ResultView> LibraryBuffers::result(std::uint64_t key) const {
  for (const auto& [start, buffer] : by_start_) {
    auto view = std::dynamic_pointer_cast<ResultView>(buffer.lock());
    if (view && view->key == key) return view;
  }
  return nullptr;
}

}  // namespace gridcast::client

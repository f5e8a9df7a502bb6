// Memory from the library, which a node shares with its ranks. See docs/api.md.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <type_traits>

namespace gridcast {

class Communicator;

// What Communicator::allocate() gives. Copies are one buffer, which lasts until the last of them
// and the last call that uses it have gone. A forked child may only destroy it.
template <class T>
class SharedBuffer {
 public:
  SharedBuffer() = default;

  T* data() const { return elements_.get(); }
  std::size_t size() const { return elements_ ? size_ : 0; }
  T* begin() const { return data(); }
  T* end() const { return data() + size(); }
  T& operator[](std::size_t index) const { return data()[index]; }

 private:
  friend class Communicator;
  SharedBuffer(const std::shared_ptr<void>& memory, std::size_t size)
      : elements_(std::static_pointer_cast<T>(memory)), size_(size) {}

  std::shared_ptr<T> elements_;
  std::size_t size_ = 0;
};

// What Communicator::shared_result() gives. Only a call that names it as its output changes it.
template <class T>
using SharedResult = SharedBuffer<const T>;

}  // namespace gridcast

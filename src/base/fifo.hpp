// A queue for the path that every packet takes.
//
// A node shares its core with dozens of others, so it wakes to cold caches, and what a packet costs
// is mostly the cache lines and pages that it touches. A std::deque walks through fresh blocks, and
// allocates and frees them as it goes. This stays at the start of one small block.
#pragma once

#include <algorithm>
#include <vector>

#include "base/working_set.hpp"

namespace gridcast::base {

// Any change invalidates references to its items.
template <class T>
class Fifo {
 public:
  bool empty() const { return first_ == items_.size(); }
  std::size_t size() const { return items_.size() - first_; }
  auto begin() { return items_.begin() + static_cast<std::ptrdiff_t>(first_); }
  auto begin() const { return items_.begin() + static_cast<std::ptrdiff_t>(first_); }
  auto end() { return items_.end(); }
  auto end() const { return items_.end(); }
  T& front() { return items_[first_]; }
  const T& front() const { return items_[first_]; }
  T& back() { return items_.back(); }
  const T& operator[](std::size_t place) const { return items_[first_ + place]; }

  void push_back(T item) {
    close_gap();
    items_.push_back(std::move(item));
  }
  template <class... Arguments>
  void emplace_back(Arguments&&... arguments) {
    close_gap();
    items_.emplace_back(std::forward<Arguments>(arguments)...);
  }
  void insert(std::size_t place, T item) {
    close_gap();
    items_.insert(begin() + static_cast<std::ptrdiff_t>(place), std::move(item));
  }
  T pop_front() {
    T item = std::move(items_[first_++]);
    if (empty()) clear();
    return item;
  }
  T take(std::size_t place) {
    const auto wanted = begin() + static_cast<std::ptrdiff_t>(place);
    std::rotate(begin(), wanted, wanted + 1);
    return pop_front();
  }
  void clear() {
    items_.clear();
    first_ = 0;
  }
  // Where the next item to come will lie.
  Lines next_place() const {
    if (items_.size() < items_.capacity())
      return lines_of(items_.data() + items_.size(), sizeof(T));
    return lines_of(items_.data(), items_.size() * sizeof(T));  // All are about to be moved.
  }
  void list_working_set(WorkingSet& set) const {
    if (!empty()) set.add(front());
    set.add_lines(next_place());
  }

 private:
  // Only when the gap is the larger part, so that each item is moved once on average.
  void close_gap() {
    if (items_.size() < items_.capacity() || first_ < size()) return;
    items_.erase(items_.begin(), begin());
    first_ = 0;
  }

  std::vector<T> items_;
  std::size_t first_ = 0;
};

}  // namespace gridcast::base

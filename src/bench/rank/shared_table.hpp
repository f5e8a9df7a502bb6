// Simulated ranks are fibers of one thread, and each makes the same tables of all ranks. Kept
// apart, those would take gigabytes on the largest grids.
#pragma once

#include <memory>
#include <vector>

namespace gridcast::bench {

// An equal table that this thread made lately, or else this one.
template <class T>
std::shared_ptr<const std::vector<T>> shared_table(std::vector<T> table) {
  constexpr std::size_t kRemembered = 8;
  thread_local std::vector<std::weak_ptr<const std::vector<T>>> recent;
  for (const auto& known : recent) {
    if (auto held = known.lock(); held && *held == table) return held;
  }
  if (recent.size() == kRemembered) recent.erase(recent.begin());
  auto made = std::make_shared<const std::vector<T>>(std::move(table));
  recent.push_back(made);
  return made;
}

}  // namespace gridcast::bench

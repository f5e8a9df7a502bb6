#include "os/noted_loads.hpp"

#include <atomic>

namespace gridcast::os {
namespace {

std::atomic<const NotedLoad*> latest = nullptr;

}  // namespace

void note_load(NotedLoad load) {
  auto* const noted = new NotedLoad(std::move(load));
  noted->earlier = latest;
  while (!latest.compare_exchange_weak(noted->earlier, noted)) {
  }
}

const NotedLoad* latest_load() { return latest; }

}  // namespace gridcast::os

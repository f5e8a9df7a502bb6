#include "runtime/module_watch.hpp"

#include <atomic>
#include <ctime>
#include <utility>

#include "base/checksum.hpp"
#include "gridcast/note_module.hpp"
#include "os/program_digest.hpp"

namespace gridcast::runtime {

struct NotedModule {
  std::string name;
  std::uint64_t digest;
  const NotedModule* earlier;
};

namespace {

// A list that only grows needs no lock, which a forked child could inherit.
std::atomic<const NotedModule*> latest_noted = nullptr;

}  // namespace

std::vector<LoadedModule> ModuleWatch::take_news() noexcept {
  try {
    if (latest_noted != latest_seen_ || os::count_library_loads() != libraries_seen_) look();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the call has its number.
  }
  return std::exchange(news_, {});
}

void ModuleWatch::look() {
  const auto add = [&](const std::string& name, std::uint64_t digest) {
    if (names_.contains(name)) return;
    news_.push_back({name, digest, std::time(nullptr)});
    names_.insert(name);
  };
  const NotedModule* const latest = latest_noted;
  for (const NotedModule* noted = latest; noted != latest_seen_; noted = noted->earlier)
    add(noted->name, noted->digest);
  latest_seen_ = latest;
  const std::uint64_t libraries = os::count_library_loads();
  if (libraries == libraries_seen_) return;
  for (const auto& [path, digest] : os::opened_library_digests()) {
    if (!path.starts_with("/proc/")) add(path, digest);  // That is another file in each process.
  }
  libraries_seen_ = libraries;
}

}  // namespace gridcast::runtime

void gridcast::note_module(std::string_view name, std::string_view source) {
  auto* const noted = new runtime::NotedModule{std::string(name), base::checksum(source), nullptr};
  while (!runtime::latest_noted.compare_exchange_weak(noted->earlier, noted)) continue;
}

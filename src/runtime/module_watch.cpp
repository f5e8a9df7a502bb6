#include "runtime/module_watch.hpp"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <set>
#include <utility>

#include "base/checksum.hpp"
#include "gridcast/note_module.hpp"
#include "os/program_digest.hpp"

namespace gridcast::runtime {

struct NotedModule {
  std::string name;
  std::uint64_t digest;
  std::int64_t time;
  const NotedModule* earlier;
};

namespace {

// A list that only grows needs no lock, which a forked child could inherit.
std::atomic<const NotedModule*> latest_noted = nullptr;

std::int64_t wall_time() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

constexpr std::uint64_t kCallToCome = 2;

std::uint64_t hash_of_call(engine::CommunicatorId communicator, Sequence sequence) {
  return base::checksum_of_numbers(communicator, sequence) | 1U;
}

}  // namespace

std::vector<LoadedModule> ModuleWatch::take_news() noexcept {
  try {
    if (latest_noted != latest_seen_ || os::count_library_loads() != libraries_seen_) look();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the call has its number.
  }
  if (!news_.empty()) call_to_judge_ = kCallToCome;
  return std::exchange(news_, {});
}

void ModuleWatch::stamp(engine::CollectiveArgs& call) noexcept {
  try {
    call.code = LoadedCode(code_);
    if (needs_node(call)) call_to_judge_ = hash_of_call(call.communicator, call.sequence);
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the next call is judged.
  }
}

void ModuleWatch::on_finished(const engine::Finished& finished) {
  if (call_to_judge_ == 0 || finished.error != Error::none) return;
  std::uint64_t judged = hash_of_call(finished.communicator, finished.sequence);
  call_to_judge_.compare_exchange_strong(judged, 0);
}

std::uint64_t ModuleWatch::digest_of_reloads() const {
  std::uint64_t digest = 0;
  for (const LoadedModule& reload : code_.reloads)
    digest ^= base::checksum_of_numbers(base::checksum(reload.name), reload.digest);
  return digest;
}

void ModuleWatch::look() {
  const auto add = [&](const std::string& name, std::uint64_t digest, std::int64_t time) {
    const auto known = digests_.find(name);
    const bool is_reload = known != digests_.end();
    if (is_reload && known->second == digest) return;
    news_.push_back({name, digest, time, is_reload});
    code_.latest_load = std::max(code_.latest_load, time);
    if (is_reload) {
      std::erase_if(code_.reloads, [&](const LoadedModule& older) { return older.name == name; });
      code_.reloads.push_back(news_.back());
    }
    digests_[name] = digest;
  };
  const NotedModule* const latest = latest_noted;
  std::set<std::string_view> names;  // No call was made with any but a name's latest version.
  for (const NotedModule* noted = latest; noted != latest_seen_; noted = noted->earlier) {
    if (names.insert(noted->name).second) add(noted->name, noted->digest, noted->time);
  }
  latest_seen_ = latest;
  const std::uint64_t libraries = os::count_library_loads();
  if (libraries == libraries_seen_) return;
  for (const auto& [path, digest] : os::opened_library_digests()) {
    if (path.starts_with("/proc/")) continue;  // That is another file in each process.
    if (!digests_.contains(path)) add(path, digest, wall_time());
  }
  libraries_seen_ = libraries;
}

}  // namespace gridcast::runtime

void gridcast::note_module(std::string_view name, std::string_view source) {
  auto* const noted = new runtime::NotedModule{std::string(name), base::checksum(source),
                                               runtime::wall_time(), nullptr};
  while (!runtime::latest_noted.compare_exchange_weak(noted->earlier, noted)) continue;
}

#include "runtime/code_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "base/checksum.hpp"
#include "gridcast/compared_run.hpp"
#include "os/program_digest.hpp"

namespace gridcast::runtime {
namespace {

constexpr std::uint64_t kCallToCome = 2;

std::uint64_t hash_of_call(engine::CommunicatorId communicator, Sequence sequence) {
  return base::checksum_of_numbers(communicator, sequence) | 1U;
}

// Such a path means another file in each process.
bool names_a_descriptor(std::string_view path) {
  return path.starts_with("/proc/") || path.starts_with("/dev/fd/");
}

}  // namespace

CodeWatch::CodeWatch(const config::Settings& settings) : compares_code_(!settings.programs_differ) {
  for (const std::filesystem::path& own : {settings.checkpoint_folder, settings.archive}) {
    if (!own.empty()) own_folders_.push_back(os::NotedLoad::spelling_of(own));
  }
}

bool CodeWatch::has_new_libraries() const {
  return compares_code_ && os::count_library_loads() != libraries_seen_;
}

std::vector<LoadedFile> CodeWatch::take_news() noexcept {
  try {
    if (os::latest_load() != latest_seen_ || has_new_libraries()) look();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the call has its number.
  }
  if (!news_.empty()) call_to_end_ = kCallToCome;
  return std::exchange(news_, {});
}

void CodeWatch::note_posted(const engine::CollectiveArgs& call) {
  if (!has_node_judged()) call_to_end_ = hash_of_call(call.communicator, call.sequence);
}

void CodeWatch::hear(const engine::Notice& notice) {
  if (const auto* const admitted = std::get_if<engine::Admitted>(&notice))
    is_founder_ = !admitted->job_was_running;
  const auto* const finished = std::get_if<engine::Finished>(&notice);
  if (finished == nullptr || has_node_judged()) return;
  std::uint64_t ended = hash_of_call(finished->communicator, finished->sequence);
  call_to_end_.compare_exchange_strong(ended, 0);
}

// A newcomer is later than any founder, whatever its clock says.
void CodeWatch::add(const os::NotedLoad& load, std::string complaint) {
  constexpr std::int64_t kOfNewcomers = std::int64_t{1} << 48;
  const auto known = digests_.find(load.source);
  const bool is_reload = known != digests_.end();
  if (is_reload && known->second == load.digest) return;
  const std::int64_t lateness = load.time.time_since_epoch() / std::chrono::milliseconds(1) +
                                (is_founder_ ? 0 : kOfNewcomers);
  news_.push_back({load.source, load.digest, lateness, is_reload, std::move(complaint)});
  digests_[load.source] = load.digest;
}

void CodeWatch::add_code(const os::NotedLoad& load) {
  if (!compares_code_ || names_a_descriptor(load.source)) return;
  add(load,
      fmt::format("it and the job have loaded different builds of `{}`. If that is on purpose, "
                  "give all of the job --programs-differ, or GRIDCAST_PROGRAMS_DIFFER=true",
                  load.name));
}

// A rank may look again for a newer one. A newcomer always finds one in its own job's folders.
void CodeWatch::add_checkpoint(const os::NotedLoad& load) {
  const auto holds_it = [&](const std::string& own) { return load.folder.starts_with(own); };
  if (!is_founder_ && std::ranges::any_of(own_folders_, holds_it)) return;
  if (digests_.contains(load.source)) return;
  add(load,
      fmt::format("it has opened {} as a run's newest, and another rank a different one. Give "
                  "all ranks one copy, or a checkpoint's name",
                  load.name));
}

void CodeWatch::look() {
  std::vector<const os::NotedLoad*> unseen;
  for (const os::NotedLoad* it = os::latest_load(); it != latest_seen_; it = it->earlier)
    unseen.push_back(it);
  for (const os::NotedLoad* load : unseen | std::views::reverse) {
    load->kind == os::NotedLoad::Kind::code ? add_code(*load) : add_checkpoint(*load);
    latest_seen_ = load;
  }
  if (!has_new_libraries()) return;
  const std::uint64_t loads = os::count_library_loads();
  for (const auto& [path, digest] : os::opened_library_builds()) {
    const auto place =
        places_.try_emplace(path, std::filesystem::absolute(path).lexically_normal());
    add_code({os::NotedLoad::Kind::code, place.first->second, path, digest});
  }
  libraries_seen_ = loads;
}

}  // namespace gridcast::runtime

void gridcast::note_module(std::string_view path, std::string_view name, std::string_view source) {
  os::note_load(
      {os::NotedLoad::Kind::code, std::string(path), std::string(name), base::checksum(source)});
}

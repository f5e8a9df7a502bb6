#include "observe/recording.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "observe/own_files.hpp"

namespace gridcast::observe {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFirstLine = "gridcast flight recording 6\n";
// How many of the last fields each version lacks. A zero byte stands for such a field, if empty.
constexpr std::pair<std::string_view, std::size_t> kFieldsLacking[] = {
    {kFirstLine, 0},
    {"gridcast flight recording 5\n", 1},
    {"gridcast flight recording 4\n", 2},
    {"gridcast flight recording 3\n", 4}};
constexpr std::string_view kExtension = ".flight";
constexpr std::size_t kMostRanksOnANode = 1024;
constexpr std::size_t kIncarnationsKept = 4;

void forget_old_incarnations(const fs::path& folder, std::size_t kept) {
  std::set<fs::path> files;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (file.extension() == kExtension) files.insert(file);
  }
  while (files.size() > kept) fs::remove(files.extract(files.begin()).value());
}

// The codec checks lengths. These are the values that readers go on to use as indices.
bool makes_sense(const Recording& recording) {
  const Shape& shape = recording.shape;
  const auto known_point = [](const TimedEvent& moment) {
    return static_cast<std::size_t>(moment.kind) < kEventNames.size();
  };
  const auto known_call = [&](const RecordedCall& call) {
    return call.slot < recording.ranks_per_node && call.collective <= Collective::begin_timestep &&
           call.outcome.error <= Error::stopped;
  };
  const auto known_link = [&](const Burst& burst) {
    return index(burst.direction) < kDirections.size() &&
           shape.neighbour(recording.node, burst.direction);
  };
  return shape.rows > 0 && shape.columns > 0 && shape.size() <= Shape::kMaxNodes &&
         index(recording.node) < shape.size() && recording.ranks_per_node > 0 &&
         recording.ranks_per_node <= kMostRanksOnANode &&
         std::ranges::all_of(recording.moments, known_point) &&
         std::ranges::all_of(recording.calls, known_call) &&
         std::ranges::all_of(recording.bursts, known_link);
}

std::optional<Recording> load(const fs::path& file) {
  std::ifstream in(file, std::ios::binary);
  std::string text(std::istreambuf_iterator<char>(in), {});
  const auto* version = std::ranges::find_if(
      kFieldsLacking, [&](const auto& known) { return text.starts_with(known.first); });
  if (version == std::end(kFieldsLacking)) return std::nullopt;
  text.append(version->second, '\0');
  auto recording =
      base::decode<Recording>(std::as_bytes(std::span(text)).subspan(kFirstLine.size()));
  return recording && makes_sense(*recording) ? std::move(recording) : std::nullopt;
}

}  // namespace

std::string Recording::name_of(engine::CommunicatorId communicator) const {
  const auto found = communicators.find(communicator);
  if (found != communicators.end()) return found->second;
  return fmt::format("communicator {:x}", static_cast<std::uint64_t>(communicator));
}

Duration first_start(std::span<const Recording> recordings) {
  Duration first = Duration::max();
  for (const Recording& one : recordings) first = std::min(first, one.since_1970(one.began));
  return first;
}

void save(const Recording& recording, const fs::path& node_folder) {
  fs::create_directories(node_folder);
  const std::string name = fmt::format("{:020}", recording.since_1970(recording.began).count());
  const base::Bytes bytes = base::encode(recording);
  std::string contents(kFirstLine);
  contents.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  replace_file((node_folder / name).concat(kExtension), node_folder / "flight.draft", contents);
  forget_old_incarnations(node_folder, recording.forgets_incidents ? 1 : kIncarnationsKept);
}

Recordings load_recordings(std::span<const fs::path> folders) {
  Recordings all;
  for (const fs::path& folder : folders) {
    for (const fs::path& file : fs::recursive_directory_iterator(folder)) {
      if (file.extension() != kExtension) continue;
      if (std::optional<Recording> recording = load(file)) {
        all.readable.push_back(std::move(*recording));
      } else {
        all.unreadable.push_back(file);
      }
    }
  }
  if (all.readable.empty()) return all;
  const auto run_of = [](const Recording& it) {
    return it.attempt ? std::tuple(it.attempt->run, std::string(), it.shape)
                      : std::tuple(std::uint64_t{0}, it.job_name, it.shape);
  };
  const auto latest = run_of(*std::ranges::max_element(
      all.readable, {}, [](const Recording& it) { return it.since_1970(it.began); }));
  all.of_earlier_runs =
      std::erase_if(all.readable, [&](const Recording& it) { return run_of(it) != latest; });
  std::ranges::sort(all.readable, {}, [](const Recording& recording) {
    return std::pair(recording.node, recording.since_1970(recording.began));
  });
  return all;
}

}  // namespace gridcast::observe

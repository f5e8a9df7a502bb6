#include "gridcast/stored_checkpoint.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/checksum.hpp"
#include "checkpoint/part_form.hpp"
#include "checkpoint/state_image.hpp"
#include "os/noted_loads.hpp"
#include "storage/found_checkpoints.hpp"
#include "storage/part_contents.hpp"

namespace gridcast {
namespace {

using storage::OpenStoredFile;
using storage::StoredBuffer;

template <class Parts>
const auto& part_named(std::string_view name, const Parts& parts, Rank rank) {
  const auto found = std::ranges::find(parts, name, &Parts::value_type::name);
  if (found != parts.end()) return *found;
  throw std::invalid_argument(fmt::format("rank {} has saved no `{}`", rank, name));
}

void require_fit(const RankState::Part& part, const StoredBuffer& saved) {
  auto traits = checkpoint::PartForm(part.name).difference(checkpoint::PartForm(saved.spelling));
  if (part.bytes.size() != saved.size)
    traits = {fmt::format("{} bytes", part.bytes.size()), fmt::format("{} bytes", saved.size)};
  if (!traits) return;
  throw std::invalid_argument(
      fmt::format("the state has `{0}` ({1}) where the checkpoint has `{0}` ({2})", saved.name,
                  traits->first, traits->second));
}

// Such a folder lacks some rank's own file, though it may have that rank's copy.
bool is_one_disks_share(const storage::FoundCheckpoint& found) {
  std::set<std::string> own_files;
  for (const storage::FoundCheckpoint::Place& place : found.places) {
    std::error_code is_gone;
    for (const auto& file : std::filesystem::directory_iterator(place.folder, is_gone)) {
      const std::string name = file.path().filename();
      if (name.starts_with("rank-") && !file.path().has_extension()) own_files.insert(name);
    }
  }
  return own_files.size() < found.description.ranks;
}

// Ranks must find the same newest in the same folders, and on the disks of one run. Whole copies of
// a run may have gone their own ways.
void note_choice(const storage::FoundCheckpoint& found,
                 const std::vector<std::filesystem::path>& folders) {
  std::string all;
  for (const std::filesystem::path& folder : folders) all += os::NotedLoad::spelling_of(folder);
  const auto note = [&](std::string source) {
    os::note_load({os::NotedLoad::Kind::newest_checkpoint, std::move(source), found.name(),
                   base::checksum(found.name()), all});
  };
  note("newest in " + all);
  if (is_one_disks_share(found)) note(fmt::format("newest of run {}", found.description.run));
}

}  // namespace

struct StoredCheckpoint::Found : storage::FoundCheckpoint {
  // Only one rank's files are open at a time, since every rank of a job may have this.
  void use_part(Rank rank, const std::function<void(const OpenStoredFile&)>& use) const {
    if (rank < 0 || static_cast<std::uint64_t>(rank) >= description.ranks) {
      throw std::invalid_argument(
          fmt::format("the checkpoint has {} ranks, and no rank {}", description.ranks, rank));
    }
    use_part_among(open_files_of(rank), rank, use);
  }
};

StoredCheckpoint::StoredCheckpoint(const std::string& folder, const std::string& name)
    : StoredCheckpoint(among({folder}, name)) {}

StoredCheckpoint StoredCheckpoint::among(const std::vector<std::string>& folders,
                                         const std::string& name) {
  std::vector<std::filesystem::path> paths;  // The program may change its working folder later.
  for (const std::string& folder : folders) {
    if (folder.empty()) throw std::invalid_argument("the checkpoint's folder has no name");
    paths.push_back(std::filesystem::absolute(folder));
  }
  StoredCheckpoint checkpoint;
  checkpoint.found_ = std::make_shared<Found>(Found{storage::choose_checkpoint(paths, name)});
  if (name.empty()) note_choice(*checkpoint.found_, paths);
  return checkpoint;
}

std::string StoredCheckpoint::name() const { return found_->name(); }

int StoredCheckpoint::ranks() const { return static_cast<int>(found_->description.ranks); }

// The list lies in the body, so only the body's checksum shows that it is as it was written.
std::vector<StoredCheckpoint::Part> StoredCheckpoint::parts(Rank rank) const {
  std::vector<Part> parts;
  found_->use_part(rank, [&](const OpenStoredFile& file) {
    file.read_body([](std::span<const std::byte> /*piece*/) {});
    for (const StoredBuffer& it : storage::buffers_in(file))
      parts.push_back({it.name, it.size, it.type, it.shape});
  });
  return parts;
}

std::size_t StoredCheckpoint::bytes_of(Rank rank, const std::string& part) const {
  return part_named(part, parts(rank), rank).bytes;
}

void StoredCheckpoint::read(Rank rank, const RankState& into) const {
  if (!into.refusal.empty()) throw std::invalid_argument(into.refusal);
  checkpoint::require_distinct_parts(into);
  found_->use_part(rank, [&](const OpenStoredFile& file) {
    base::Bytes body;
    body.reserve(file.body_size());
    file.read_body([&](auto piece) { body.insert(body.end(), piece.begin(), piece.end()); });
    const std::vector<StoredBuffer> saved = storage::buffers_in(file);
    const auto saved_as = [&](const RankState::Part& part) -> const StoredBuffer& {
      return part_named(checkpoint::bare_name(part.name), saved, rank);
    };
    for (const RankState::Part& part : into.parts) require_fit(part, saved_as(part));
    for (const RankState::Part& part : into.parts)
      std::ranges::copy(std::span(body).subspan(saved_as(part).offset, part.bytes.size()),
                        part.bytes.begin());
  });
}

}  // namespace gridcast

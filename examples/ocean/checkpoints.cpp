#include "checkpoints.hpp"

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <memory>

#include "whole_file.hpp"

namespace ocean {
namespace {

constexpr int kMostRanks = 1 << 16;

int slot_of(int step) { return step / Checkpoints::kInterval % 2; }

std::string file_name(int rank, int slot) {
  return "tile-" + std::to_string(rank) + "." + std::to_string(slot);
}

// With the shape in the digest, damage to the header cannot pass for another ocean.
std::uint64_t digest_of(const std::array<int, 3>& shape) {
  return digest(std::as_bytes(std::span(shape)));
}

// With the rank in it too, one tile cannot pass for another.
std::uint64_t digest_of(const std::array<int, 3>& shape, int rank) {
  const std::array all = {shape[0], shape[1], shape[2], rank};
  return digest(std::as_bytes(std::span(all)));
}

}  // namespace

// FNV-1a.
std::uint64_t digest(std::span<const std::byte> bytes) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const std::byte byte : bytes) hash = (hash ^ std::uint64_t(byte)) * 0x100000001b3;
  return hash;
}

Checkpoints::Checkpoints(std::filesystem::path folder, int rank, Basin basin, int tile_size)
    : folder_(std::move(folder)), rank_(rank), shape_{basin.rows, basin.columns, tile_size} {}

void Checkpoints::save(int step, std::span<const Cell> cells) const {
  const Header header{shape_, step, digest(std::as_bytes(cells)) ^ step ^ digest_of(shape_, rank_)};
  std::string bytes(reinterpret_cast<const char*>(&header), sizeof header);
  bytes.append(reinterpret_cast<const char*>(cells.data()), cells.size_bytes());
  write_whole_file(file(slot_of(step)), bytes, [&] {
    // A disk that was away at the survey may be back.
    const std::string objection = objection_to(slot_of(step), read(slot_of(step)), step);
    if (!objection.empty()) throw std::runtime_error(objection + ", so it is left as it is");
  });
}

std::string Checkpoints::objection_to(int slot, const Contents& contents, int last_step) const {
  const Header& header = contents.header;
  const std::string name = file(slot).string();
  const std::string holds = name + " holds step " + std::to_string(header.step);
  if (contents.error != 0) return name + " cannot be read (" + std::strerror(contents.error) + ")";
  if (contents.cells.empty()) return {};
  if (header.shape != shape_) return holds + " of another grid or tile";
  if (contents.rank != rank_) return holds + " of rank " + std::to_string(contents.rank);
  if (header.step > last_step)
    return holds + ", which is past the last that is to be saved (" + std::to_string(last_step) +
           ")";
  return {};
}

// Each file is read once, since an error that passes must not make a whole one look damaged.
Checkpoints::Survey Checkpoints::survey(int last_step) const {
  Survey found;
  for (const int slot : {0, 1}) {
    const Contents contents = read(slot);
    found.objection = objection_to(slot, contents, last_step);
    if (!found.objection.empty()) return found;
    found.steps.at(slot) = contents.header.step;
  }
  // A file in the other one's place would be overwritten too soon. A mere copy is no loss.
  for (const int slot : {0, 1}) {
    const int step = found.steps.at(slot);
    if (step <= 0 || slot_of(step) == slot) continue;
    if (found.steps.at(slot_of(step)) != step) {
      return {.objection = file(slot).string() + " holds step " + std::to_string(step) +
                           ", which belongs in " + file(slot_of(step)).string()};
    }
    found.steps.at(slot) = kMissing;
  }
  return found;
}

std::vector<Cell> Checkpoints::load(int step) const {
  Contents contents = read(slot_of(step));
  if (contents.header.step != step || contents.header.shape != shape_ || contents.rank != rank_)
    throw std::runtime_error(file(slot_of(step)).string() + " changed, or can no longer be read");
  return std::move(contents.cells);
}

std::filesystem::path Checkpoints::file(int slot) const { return folder_ / file_name(rank_, slot); }

Checkpoints::Contents Checkpoints::read(int slot) const {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> in(std::fopen(file(slot).c_str(), "rbe"),
                                                           std::fclose);
  if (!in) return {.error = errno == ENOENT ? 0 : errno};
  const auto not_whole = [&] {
    return Contents{.header = {.step = kDamaged}, .error = std::ferror(in.get()) != 0 ? errno : 0};
  };
  Header header;
  if (std::fread(&header, sizeof header, 1, in.get()) != 1) return not_whole();
  const int side = header.shape[2];
  if (side < 1 || side > kLargestTile) return not_whole();
  std::vector<Cell> cells(side * side);
  if (std::fread(cells.data(), sizeof(Cell), cells.size(), in.get()) != cells.size())
    return not_whole();
  const std::uint64_t rest = header.digest ^ digest(std::as_bytes(std::span(cells))) ^ header.step;
  // Earlier versions' files have no rank in their digest, or no shape either. They are not damaged.
  if (rest == 0 || rest == digest_of(header.shape)) return {header, std::move(cells), rank_};
  for (int rank = 0; rank < kMostRanks; ++rank) {
    if (rest == digest_of(header.shape, rank)) return {header, std::move(cells), rank};
  }
  return not_whole();
}

// No rank saves before all have saved the last one, so a kill leaves the ranks at most one
// checkpoint apart. The next save then writes the very bytes that the foremost ranks hold. From any
// earlier step, it would replace their work with older work. Nor does a kill damage a file, so with
// no whole checkpoint beside it, a damaged one may be all that is left of a long run.
StartingPoint starting_point(std::span<const int> steps) {
  const int ranks = static_cast<int>(steps.size() / 2);
  StartingPoint start;
  for (const int step : steps.first(2)) {
    if (std::ranges::count(steps, step) == ranks) start.step = std::max(start.step, step);
  }
  const int newest = std::ranges::max(steps);
  const bool is_behind = newest > start.step + Checkpoints::kInterval;
  if (!is_behind && start.step > 0) return start;

  constexpr int kMostNamed = 32;
  int count = 0;
  for (int i = 0; i < std::ssize(steps); ++i) {
    const int step = steps[i];
    const bool is_lacking =
        step == Checkpoints::kDamaged || (is_behind && i % 2 == slot_of(newest) && step != newest);
    if (!is_lacking || ++count > kMostNamed) continue;
    start.lacking += (count == 1 ? "" : ", ") + file_name(i / 2, i % 2);
    start.lacking += step == Checkpoints::kDamaged   ? " is damaged"
                     : step == Checkpoints::kMissing ? " is missing"
                                                     : " holds step " + std::to_string(step);
  }
  if (count > kMostNamed) start.lacking += ", and " + std::to_string(count - kMostNamed) + " more";
  if (is_behind) start.lacking.insert(0, "step " + std::to_string(newest) + " was saved, but ");
  return start;
}

}  // namespace ocean

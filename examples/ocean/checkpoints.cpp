#include "checkpoints.hpp"

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <memory>

#include "whole_file.hpp"

namespace ocean {
namespace {

constexpr int kMostRanks = 1 << 16;

int slot_of(int step) { return step / Checkpoints::kInterval % 2; }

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
    : folder_(std::move(folder)), rank_(rank), shape_{basin.rows, basin.columns, tile_size} {
  std::filesystem::create_directories(folder_);
}

void Checkpoints::save(int step, std::span<const Cell> cells) const {
  const Header header{shape_, step, digest(std::as_bytes(cells)) ^ step ^ digest_of(shape_, rank_)};
  std::string bytes(reinterpret_cast<const char*>(&header), sizeof header);
  bytes.append(reinterpret_cast<const char*>(cells.data()), cells.size_bytes());
  write_whole_file(file(slot_of(step)), bytes);
}

// Each file is read once, since an error that passes must not make a whole one look damaged.
Checkpoints::Survey Checkpoints::survey(int last_step) const {
  Survey found;
  for (const int slot : {0, 1}) {
    const Contents contents = read(slot);
    const Header& header = contents.header;
    const std::string name = file(slot).string();
    const std::string holds = name + " holds step " + std::to_string(header.step);
    if (contents.error != 0) {
      return {.objection = name + " cannot be read (" + std::strerror(contents.error) + ")"};
    }
    if (header.step == 0) continue;
    if (header.shape != shape_) return {.objection = holds + " of another grid or tile"};
    if (contents.rank != rank_)
      return {.objection = holds + " of rank " + std::to_string(contents.rank)};
    if (header.step > last_step)
      return {.objection = holds + ", which is past the last that was asked for"};
    found.steps.at(slot) = header.step;
  }
  // A file in the other one's place would be overwritten too soon. A mere copy is no loss.
  for (const int slot : {0, 1}) {
    const int step = found.steps.at(slot);
    if (step == 0 || slot_of(step) == slot) continue;
    if (found.steps.at(slot_of(step)) != step) {
      return {.objection = file(slot).string() + " holds step " + std::to_string(step) +
                           ", which belongs in " + file(slot_of(step)).string()};
    }
    found.steps.at(slot) = 0;
  }
  return found;
}

std::vector<Cell> Checkpoints::load(int step) const {
  Contents contents = read(slot_of(step));
  if (contents.header.step != step || contents.header.shape != shape_ || contents.rank != rank_)
    throw std::runtime_error(file(slot_of(step)).string() + " changed, or can no longer be read");
  return std::move(contents.cells);
}

std::filesystem::path Checkpoints::file(int slot) const {
  return folder_ / ("tile-" + std::to_string(rank_) + "." + std::to_string(slot));
}

Checkpoints::Contents Checkpoints::read(int slot) const {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> in(std::fopen(file(slot).c_str(), "rbe"),
                                                           std::fclose);
  if (!in) return {.error = errno == ENOENT ? 0 : errno};
  const auto cut_short = [&] { return Contents{.error = std::ferror(in.get()) != 0 ? errno : 0}; };
  Header header;
  if (std::fread(&header, sizeof header, 1, in.get()) != 1) return cut_short();
  const int side = header.shape[2];
  if (side < 1 || side > kLargestTile) return {};
  std::vector<Cell> cells(side * side);
  if (std::fread(cells.data(), sizeof(Cell), cells.size(), in.get()) != cells.size())
    return cut_short();
  const std::uint64_t rest = header.digest ^ digest(std::as_bytes(std::span(cells))) ^ header.step;
  // Earlier versions' files have no rank in their digest, or no shape either. They are not damaged.
  if (rest == 0 || rest == digest_of(header.shape)) return {header, std::move(cells), rank_};
  for (int rank = 0; rank < kMostRanks; ++rank) {
    if (rest == digest_of(header.shape, rank)) return {header, std::move(cells), rank};
  }
  return {};
}

}  // namespace ocean

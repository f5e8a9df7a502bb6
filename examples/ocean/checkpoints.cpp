#include "checkpoints.hpp"

#include <unistd.h>

#include <cstring>
#include <fstream>

#include "whole_file.hpp"

namespace ocean {
namespace {

int slot_of(int step) { return step / Checkpoints::kInterval % 2; }

// With the shape in the digest, damage to the header cannot pass for another ocean.
std::uint64_t digest_of(const std::array<int, 3>& shape) {
  return digest(std::as_bytes(std::span(shape)));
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
  const Header header{shape_, step, digest(std::as_bytes(cells)) ^ step ^ digest_of(shape_)};
  std::string bytes(reinterpret_cast<const char*>(&header), sizeof header);
  bytes.append(reinterpret_cast<const char*>(cells.data()), cells.size_bytes());
  write_whole_file(file(slot_of(step)), bytes);
}

std::array<int, 2> Checkpoints::steps() const { return {own_step(read(0)), own_step(read(1))}; }

std::vector<Cell> Checkpoints::load(int step) const {
  Contents contents = read(slot_of(step));
  if (own_step(contents) != step)
    throw std::runtime_error(file(slot_of(step)).string() + " changed");
  return std::move(contents.cells);
}

std::string Checkpoints::objection_to_running(int last_step) const {
  for (const int slot : {0, 1}) {
    const std::string name = file(slot).string();
    if (access(name.c_str(), R_OK) != 0 && errno != ENOENT) {
      const std::string reason = std::strerror(errno);
      return name + " cannot be read (" + reason + ")";
    }
    const Header header = read(slot).header;
    const std::string holds = name + " holds step " + std::to_string(header.step);
    if (header.step > 0 && header.shape != shape_) return holds + " of another grid or tile";
    if (header.step > last_step) return holds + ", which is past the last that was asked for";
  }
  return {};
}

std::filesystem::path Checkpoints::file(int slot) const {
  return folder_ / ("tile-" + std::to_string(rank_) + "." + std::to_string(slot));
}

Checkpoints::Contents Checkpoints::read(int slot) const {
  Header header;
  std::ifstream in(file(slot), std::ios::binary);
  in.read(reinterpret_cast<char*>(&header), sizeof header);
  const int side = header.shape[2];
  if (!in || side < 1 || side > kLargestTile) return {};
  std::vector<Cell> cells(side * side);
  const std::span<const std::byte> bytes = std::as_bytes(std::span(cells));
  in.read(reinterpret_cast<char*>(cells.data()), std::streamsize(bytes.size()));
  const std::uint64_t rest = header.digest ^ digest(bytes) ^ header.step;
  // An earlier version's files have no shape in their digest, and must not be taken for damaged.
  if (!in || (rest != digest_of(header.shape) && rest != 0)) return {};
  return {header, std::move(cells)};
}

int Checkpoints::own_step(const Contents& contents) const {
  return contents.header.shape == shape_ ? contents.header.step : 0;
}

}  // namespace ocean

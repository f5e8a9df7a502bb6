#include "checkpoints.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <system_error>

namespace ocean {
namespace {

int slot_of(int step) { return step / Checkpoints::kInterval % 2; }

void flush_to_disk(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY);
  const int error = descriptor < 0 || fsync(descriptor) != 0 ? errno : 0;
  close(descriptor);
  if (error != 0) throw std::system_error(error, std::generic_category(), path);
}

}  // namespace

// FNV-1a.
std::uint64_t digest(std::span<const std::byte> bytes) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const std::byte byte : bytes) hash = (hash ^ std::uint64_t(byte)) * 0x100000001b3;
  return hash;
}

Checkpoints::Checkpoints(std::filesystem::path folder, int rank, Basin basin, int tile_size)
    : folder_(std::move(folder)),
      rank_(rank),
      tile_size_(tile_size),
      shape_{basin.rows, basin.columns, tile_size} {
  std::filesystem::create_directories(folder_);
}

void Checkpoints::save(int step, std::span<const Cell> cells) const {
  const std::filesystem::path final = file(slot_of(step));
  const std::filesystem::path draft = final.string() + ".new";
  const Header header{shape_, step, digest(std::as_bytes(cells)) ^ step};
  std::ofstream out(draft, std::ios::binary);
  out.write(reinterpret_cast<const char*>(&header), sizeof header);
  out.write(reinterpret_cast<const char*>(cells.data()), std::streamsize(cells.size_bytes()));
  out.close();
  if (!out) throw std::system_error(errno, std::generic_category(), draft);
  flush_to_disk(draft);
  std::filesystem::rename(draft, final);
  flush_to_disk(folder_);
}

std::array<int, 2> Checkpoints::steps() const { return {read(0).step, read(1).step}; }

std::vector<Cell> Checkpoints::load(int step) const {
  Contents contents = read(slot_of(step));
  if (contents.step != step) throw std::runtime_error(file(slot_of(step)).string() + " changed");
  return std::move(contents.cells);
}

std::filesystem::path Checkpoints::file(int slot) const {
  return folder_ / ("tile-" + std::to_string(rank_) + "." + std::to_string(slot));
}

Checkpoints::Contents Checkpoints::read(int slot) const {
  Header header;
  std::vector<Cell> cells(tile_size_ * tile_size_);
  const std::span<const std::byte> bytes = std::as_bytes(std::span(cells));
  std::ifstream in(file(slot), std::ios::binary);
  in.read(reinterpret_cast<char*>(&header), sizeof header);
  in.read(reinterpret_cast<char*>(cells.data()), std::streamsize(bytes.size()));
  if (!in || header.shape != shape_ || header.digest != (digest(bytes) ^ header.step)) return {};
  return {header.step, std::move(cells)};
}

}  // namespace ocean

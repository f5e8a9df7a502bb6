#include "earlier_checkpoints.hpp"

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <iostream>
#include <memory>

#include "digest.hpp"

namespace ocean {
namespace {

constexpr int kMostRanks = 1 << 16;
constexpr int kInterval = 25;  // Steps.
constexpr int kLargestTile = 512;
// In place of a file's step.
constexpr int kMissing = 0;
constexpr int kDamaged = -1;
constexpr int kObjection = -2;

// Both versions had only square tiles, all alike. This gives their side, or else 0.
int side_of(const Tiling& tiling) {
  const int side = tiling.tiles().front().rows;
  const auto is_alike = [&](const Area& tile) { return tile.rows == side && tile.columns == side; };
  return std::ranges::all_of(tiling.tiles(), is_alike) ? side : 0;
}

// The basin's rows and columns, and a tile's side. Version 1 had no spares amid its tiles.
std::array<int, 3> shape_of(const Tiling& tiling) {
  const auto [rows, columns] = tiling.basin();
  const int side = side_of(tiling);
  const bool is_covered = std::ssize(tiling.tiles()) * side * side == std::int64_t{rows} * columns;
  return {rows, columns, is_covered ? side : 0};
}

int slot_of(int step) { return step / kInterval % 2; }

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

// One rank's two files.
class TileFiles {
 public:
  TileFiles(std::filesystem::path folder, int rank, const Tiling& tiling)
      : folder_(std::move(folder)), rank_(rank), shape_(shape_of(tiling)) {}

  struct Survey {
    // By file: the steps that can be loaded, each once, or else kMissing or kDamaged.
    std::array<int, 2> steps{};
    std::string objection = {};  // What a run up to `last_step` would pass over.
  };
  Survey survey(int last_step) const;
  std::vector<Cell> load(int step) const;

 private:
  struct Header {
    std::array<int, 3> shape{};  // The basin's rows and columns, and a tile's side.
    int step = 0;
    std::uint64_t digest = 0;
  };
  struct Contents {
    Header header = {};
    std::vector<Cell> cells = {};
    int rank = 0;
    int error = 0;  // The errno of a file that exists, and cannot be read.
  };

  std::filesystem::path file(int slot) const;
  // Of any ocean. It has no cells if its step is kMissing or kDamaged.
  Contents read(int slot) const;
  std::string objection_to(int slot, const Contents& contents, int last_step) const;

  std::filesystem::path folder_;
  int rank_;
  std::array<int, 3> shape_;
};

struct StartingPoint {
  int step = 0;  // The newest that all ranks hold, or 0.
  std::string lacking =
      {};  // If starting there would lose saved work: the files that are not whole.
};

std::string TileFiles::objection_to(int slot, const Contents& contents, int last_step) const {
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
TileFiles::Survey TileFiles::survey(int last_step) const {
  Survey found;
  for (const int slot : {0, 1}) {
    const Contents contents = read(slot);
    found.objection = objection_to(slot, contents, last_step);
    if (!found.objection.empty()) return found;
    found.steps.at(slot) = contents.header.step;
  }
  // A file in the other one's place has been moved by somebody. A mere copy is no loss.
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

std::vector<Cell> TileFiles::load(int step) const {
  Contents contents = read(slot_of(step));
  if (contents.header.step != step || contents.header.shape != shape_ || contents.rank != rank_)
    throw std::runtime_error(file(slot_of(step)).string() + " changed, or can no longer be read");
  return std::move(contents.cells);
}

std::filesystem::path TileFiles::file(int slot) const { return folder_ / file_name(rank_, slot); }

TileFiles::Contents TileFiles::read(int slot) const {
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

// No rank saved before all had saved the last one, so a kill left the ranks at most one checkpoint
// apart. Nor did a kill damage a file, so with no whole checkpoint beside it, a damaged one may be
// all that is left of a long run. `steps` holds every rank's Survey::steps, in rank order.
StartingPoint starting_point(std::span<const int> steps) {
  const int ranks = static_cast<int>(steps.size() / 2);
  StartingPoint start;
  for (const int step : steps.first(2)) {
    if (std::ranges::count(steps, step) == ranks) start.step = std::max(start.step, step);
  }
  const int newest = std::ranges::max(steps);
  const bool is_behind = newest > start.step + kInterval;
  if (!is_behind && start.step > 0) return start;

  constexpr int kMostNamed = 32;
  int count = 0;
  for (int i = 0; i < std::ssize(steps); ++i) {
    const int step = steps[i];
    const bool is_lacking =
        step == kDamaged || (is_behind && i % 2 == slot_of(newest) && step != newest);
    if (!is_lacking || ++count > kMostNamed) continue;
    start.lacking += (count == 1 ? "" : ", ") + file_name(i / 2, i % 2);
    start.lacking += step == kDamaged   ? " is damaged"
                     : step == kMissing ? " is missing"
                                        : " holds step " + std::to_string(step);
  }
  if (count > kMostNamed) start.lacking += ", and " + std::to_string(count - kMostNamed) + " more";
  if (is_behind) start.lacking.insert(0, "step " + std::to_string(newest) + " was saved, but ");
  return start;
}

void take_up(int step, const std::vector<Cell>& cells, const Area& tile, State& state) {
  auto next = cells.begin();
  tile.for_each_cell([&](int row, int column) { state.cells[tile.index(row, column)] = *next++; });
  state.step = step;
  state.basin.coast = Coast::islands;
}

// It aborts, since a rank that only failed would be restarted.
[[noreturn]] void stop(int code, const std::string& why) {
  std::cerr << "ocean_model: " + why + '\n';
  gridcast::abort(code);
}

}  // namespace

bool converts_version_2(gridcast::Communicator& world, const Tiling& tiling, State& state,
                        gridcast::Outcome& end) {
  using gridcast::Error;
  if (end.error() != Error::refused || end.collective() != gridcast::Collective::restore ||
      side_of(tiling) == 0) {
    return false;
  }
  const gridcast::Outcome restored = world.restore({{"step", state.step}, {"cells", state.cells}});
  if (restored.error() == Error::refused) return false;
  if (restored) state.basin.coast = Coast::islands;
  end = restored ? world.save(state.parts()) : restored;
  return end || end.error() == Error::restore_needed;
}

void load_version_1(gridcast::Communicator& world, const Tiling& tiling, const Options& options,
                    State& state) {
  world.set_deadline(std::nullopt);  // Every rank has a holder, and may take long to read.
  const TileFiles files(options.folder, world.rank(), tiling);
  const auto [steps, objection] = files.survey(options.steps);
  const std::array<int, 2> mine = objection.empty() ? steps : std::array{kObjection, kObjection};
  std::vector<int> all(mine.size() * world.size());
  // After a death no call succeeds until the job has started over, which these ranks then prevent.
  if (!world.allgather(mine, all)) {
    if (mine == std::array{kMissing, kMissing}) return;
    stop(1, "a node was lost before the tile files were taken up. Run the job again");
  }
  const auto first = std::ranges::find(all, kObjection);
  const auto [step, lacking] = starting_point(all);
  if (first == all.end() && lacking.empty()) {
    if (step > 0) take_up(step, files.load(step), tiling.tiles()[world.rank()], state);
    world.barrier().error();  // The wait for slow readers. The next call tells of any failure.
    return;
  }
  const std::string why = first == all.end()
                              ? lacking + ". Bring those files back, or choose another folder"
                              : objection + ". Mend or move it, or choose another folder";
  const auto speaker = first == all.end() ? 0 : (first - all.begin()) / std::ssize(mine);
  if (world.rank() == speaker) stop(2, why);
  world.barrier().error();  // The speaker's abort ends this wait.
  gridcast::abort(2);
}

}  // namespace ocean

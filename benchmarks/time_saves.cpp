// What checkpoints cost on real processes. Each timestep sweeps the state and sums it.
//
//   gridcast run --grid 2x2 --checkpoints memory --compress off -- build/time-saves MEGABYTES SAVES
//   [FOLDER]
//
// With `--checkpoints disk`, name its folder too, to compare a flush with a plain synced write.
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <gridcast/gridcast.hpp>

namespace {

constexpr int kTimestepsPerSave = 4;

void require(bool is_well) {
  if (!is_well) throw std::runtime_error("a call failed");
}

// Until the slowest rank has finished.
double seconds(gridcast::Communicator& world, const std::function<void()>& work) {
  require(bool(world.barrier()));
  const auto began = std::chrono::steady_clock::now();
  work();
  require(bool(world.barrier()));
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
}

// As many bytes as a rank writes for a checkpoint.
void write_twice(const std::string& name, std::span<const std::byte> bytes) {
  const int file = ::open(name.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600);
  for (int copy = 0; copy < 2; ++copy)
    require(::write(file, bytes.data(), bytes.size()) == std::ssize(bytes));
  require(::fsync(file) == 0 && ::close(file) == 0);
}

double median(std::vector<double> times) {
  std::ranges::sort(times);
  return times[times.size() / 2];
}

}  // namespace

int main(int count, char** arguments) try {
  if (count < 3) throw std::runtime_error("usage: time-saves MEGABYTES SAVES [FOLDER]");
  gridcast::Communicator world = gridcast::join();
  const int saves = std::max(1, std::stoi(arguments[2]));
  std::vector<double> field(std::stoul(arguments[1]) * 1'000'000 / sizeof(double), world.rank());
  std::vector<double> total(field.size() / 2);
  const gridcast::RankState state{{"field", field}};
  const auto save = [&] { require(bool(world.save(state))); };
  const auto timesteps = [&] {
    for (int step = 0; step < kTimestepsPerSave; ++step) {
      for (double& cell : field) cell = std::sqrt(cell + 1);
      require(
          bool(world.allreduce(std::span(field).first(total.size()), total, gridcast::Op::sum)));
    }
  };
  save();
  std::vector<double> save_times;
  const double all = seconds(world, [&] {
    for (int i = 0; i < saves; ++i) {
      timesteps();
      save_times.push_back(seconds(world, save));
    }
  });
  require(bool(world.flush()));
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  std::array peak{1024e-9 * static_cast<double>(usage.ru_maxrss)};
  require(bool(world.allreduce(peak, peak, gridcast::Op::max)));
  if (world.rank() == 0) {
    std::printf(
        "a save takes %.3f s, a timestep with its share of that %.4f s, and a rank %.2f GB\n",
        median(save_times), all / saves / kTimestepsPerSave, peak[0]);
  }
  for (int i = 0; count > 3 && i < 3; ++i) {
    const std::string name = arguments[3] + ("/plain-" + std::to_string(world.rank()));
    const double plain =
        seconds(world, [&] { write_twice(name, std::as_bytes(std::span(field))); });
    const double removal = seconds(world, [&] { ::unlink(name.c_str()); });
    save();
    const double flush = seconds(world, [&] { require(bool(world.flush())); });
    if (world.rank() != 0) continue;
    std::printf("a plain write takes %.3f s, its removal %.3f s, and a flush, with both, %.3f s\n",
                plain, removal, flush);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "time-saves: %s\n", error.what());
  return 1;
}

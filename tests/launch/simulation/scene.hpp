// A named run, and what befalls it. README.md has the text's format.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "launch/host/host.hpp"

namespace gridcast::launch::simulation {

enum class Blow : std::uint8_t {
  reboot,     // It loses power.
  shut_down,  // Its launcher gets SIGTERM first.
  pause,
  pause_launcher,  // Its ranks run on.
  cut,             // From all other machines.
  lack_port,       // No launcher can be made.
  hang_disk,
  fill_disk,
  break_disk,  // It cannot even be read.
  unmount_disk,
  // The rest take no time.
  replace_disk,
  crash,  // The program aborts.
  stop,
  stop_at_checkpoint,
  signal
};

struct TimedBlow {
  // It comes `delay` after the last event, or after any host has next entered this state.
  std::optional<HostState> when;
  Duration delay{};
  Blow blow{};
  std::vector<std::size_t> machines;
  std::optional<Duration> lasts;  // None: for ever.
};

struct Scene {
  std::uint64_t seed = 0;  // Of delays, and of what is lost.
  std::size_t hosts = 3;
  std::size_t standbys = 0;
  std::size_t spares = 0;  // The last places.
  bool shares_folder = false;
  Duration work = std::chrono::seconds(5);
  Duration latency = std::chrono::milliseconds(2);  // At most, of a message and of a disk's step.
  // The run has --mpi, and a --prepare that takes so long and at first fails so often.
  std::optional<Duration> prepare;
  std::size_t failed_prepares = 0;
  std::size_t attempts = NamedRun().most_fruitless_attempts;
  std::vector<TimedBlow> events;
  std::vector<std::string> expected;  // Each is in some line of the story, in this order.
  std::vector<std::string> never;     // These are in none.

  std::size_t machines() const { return hosts + standbys; }
  std::string text() const;
};

Scene read_scene(const std::string& text);  // Throws std::invalid_argument.
inline constexpr std::uint64_t kFirstMpiSeed = 1'000'000;
Scene draw_scene(std::uint64_t seed);

std::string_view name_of(HostState state);
std::string_view name_of(Blow blow);

}  // namespace gridcast::launch::simulation

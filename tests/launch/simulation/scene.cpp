#include "scene.hpp"

#include <fmt/format.h>

#include <random>

#include "config/quantities.hpp"

namespace gridcast::launch::simulation {
namespace {

using namespace std::chrono_literals;
using Words = std::vector<std::string_view>;

constexpr std::array<std::string_view, 16> kStates{
    "joining",  "waiting",   "unavailable", "opening", "gathering", "seeking",
    "claiming", "preparing", "running",     "leaving", "ending",    "closing",
    "closed",   "displaced", "telling",     "exited"};
constexpr std::array<std::string_view, 15> kBlows{
    "reboot",       "shut-down", "pause",     "pause-launcher",     "cut",
    "lack-port",    "hang-disk", "fill-disk", "break-disk",         "unmount-disk",
    "replace-disk", "crash",     "stop",      "stop-at-checkpoint", "signal"};

template <class Enum>
Enum named_by(std::string_view word, std::span<const std::string_view> names) {
  const auto found = std::ranges::find(names, word);
  if (found == names.end())
    throw std::invalid_argument(fmt::format("`{}` is none of {}", word, fmt::join(names, ", ")));
  return static_cast<Enum>(found - names.begin());
}

TimedBlow read_event(const Words& words, std::size_t machines) {
  TimedBlow event;
  std::size_t at = 1;
  if (words[0] == "when") event.when = named_by<HostState>(words.at(at++), kStates);
  event.delay = config::parse_time(words.at(at++));
  event.blow = named_by<Blow>(words.at(at++), kBlows);
  const std::string_view targets = words.at(at++);
  for (std::size_t machine = 0; machine < machines; ++machine) {
    if (targets == "all" ||
        std::ranges::count(config::words(targets, ","), fmt::format("h{}", machine)) > 0)
      event.machines.push_back(machine);
  }
  if (event.machines.empty()) throw std::invalid_argument(fmt::format("no machine is {}", targets));
  if (event.blow < Blow::replace_disk && words.at(at + 1) != "ever")
    event.lasts = config::parse_time(words.at(at + 1));
  return event;
}

void read_line(std::string_view line, Scene& scene) {
  const Words words = config::words(line, " ");
  if (words.empty() || line.starts_with('#')) return;
  const std::string_view key = words[0];
  if (key == "after" || key == "when")
    return scene.events.push_back(read_event(words, scene.machines()));
  if (key == "expect" || key == "never") {
    (key == "never" ? scene.never : scene.expected)
        .emplace_back(line.substr(line.find(words.at(1), key.size())));
  } else if (key == "seed" || key == "hosts") {
    (key == "seed" ? scene.seed : scene.hosts) = config::parse_count(words.at(1));
  } else if (key == "standbys" || key == "spares") {
    (key == "spares" ? scene.spares : scene.standbys) = config::parse_count(words.at(1));
  } else if (key == "work" || key == "latency") {
    (key == "work" ? scene.work : scene.latency) = config::parse_time(words.at(1));
  } else if (key == "prepare") {
    scene.prepare = config::parse_time(words.at(1));
  } else if (key == "failed-prepares" || key == "attempts") {
    (key == "attempts" ? scene.attempts : scene.failed_prepares) = config::parse_count(words.at(1));
  } else if (key == "shared-folder") {
    scene.shares_folder = true;
  } else {
    throw std::invalid_argument(fmt::format("`{}` begins no line of a scene", key));
  }
}

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(seed) {}

  std::size_t below(std::size_t limit) { return random_() % limit; }
  template <class T>
  T of(std::initializer_list<T> choices) {
    return *(choices.begin() + below(choices.size()));
  }
  Duration up_to(std::initializer_list<Duration> limits) {
    return 1ms * (1 + below(of(limits) / 1ms));
  }

 private:
  std::mt19937_64 random_;
};

// Most blows are aimed at the short states, in which the races are.
TimedBlow draw_event(Dice& dice, const Scene& scene) {
  using enum Blow;
  using State = HostState;
  TimedBlow event{.delay = dice.up_to({100ms, 1s, 6s})};
  if (dice.below(3) > 0) {
    event.when =
        dice.of({State::seeking, State::claiming, State::claiming, State::running, State::running,
                 State::running, State::leaving, State::ending, State::ending, State::closing});
    event.delay =
        event.when == State::running ? dice.up_to({300ms, 4s}) : dice.up_to({50ms, 400ms});
  }
  if (scene.prepare && event.when == State::claiming) event.when = State::preparing;
  event.blow = dice.of({reboot,
                        reboot,
                        reboot,
                        shut_down,
                        pause,
                        pause,
                        pause_launcher,
                        cut,
                        cut,
                        cut,
                        lack_port,
                        hang_disk,
                        fill_disk,
                        break_disk,
                        unmount_disk,
                        replace_disk,
                        crash,
                        stop,
                        stop_at_checkpoint,
                        signal});
  const bool is_of_one = event.blow >= replace_disk || dice.below(2) == 0;
  const bool is_of_all = !is_of_one && event.blow != cut && dice.below(2) == 0;
  const std::size_t one = dice.below(scene.machines());
  for (std::size_t machine = 0; machine < scene.machines(); ++machine) {
    if (machine == one || is_of_all || (!is_of_one && dice.below(2) == 0))
      event.machines.push_back(machine);
  }
  if (event.blow < replace_disk) event.lasts = dice.up_to({1s, 6s, 12s, 25s});
  return event;
}

}  // namespace

std::string_view name_of(HostState state) { return kStates.at(static_cast<std::size_t>(state)); }
std::string_view name_of(Blow blow) { return kBlows.at(static_cast<std::size_t>(blow)); }

Scene read_scene(const std::string& text) {
  Scene scene;
  for (const std::string_view line : config::words(text, "\n")) {
    try {
      read_line(line, scene);
    } catch (const std::out_of_range&) {
      throw std::invalid_argument(fmt::format("`{}` lacks a word", line));
    }
  }
  return scene;
}

std::string Scene::text() const {
  std::string text = fmt::format(
      "seed {}\nhosts {}\nstandbys {}\nspares {}\n{}work {}ms\nlatency {}ms\n", seed, hosts,
      standbys, spares, shares_folder ? "shared-folder\n" : "", work / 1ms, latency / 1ms);
  if (prepare)
    text += fmt::format("prepare {}ms\nfailed-prepares {}\nattempts {}\n", *prepare / 1ms,
                        failed_prepares, attempts);
  for (const TimedBlow& event : events) {
    text += event.when ? fmt::format("when {}", name_of(*event.when)) : "after";
    text += fmt::format(" {}ms {} h{}", event.delay / 1ms, name_of(event.blow),
                        fmt::join(event.machines, ",h"));
    if (event.blow < Blow::replace_disk)
      text += event.lasts ? fmt::format(" for {}ms", *event.lasts / 1ms) : " for ever";
    text += '\n';
  }
  return text;
}

Scene draw_scene(std::uint64_t seed) {
  Dice dice(seed);
  Scene scene{.seed = seed, .hosts = dice.of<std::size_t>({1, 2, 2, 3, 3, 3, 3, 4, 5, 5})};
  scene.standbys = scene.hosts > 1 ? dice.of<std::size_t>({0, 0, 0, 1, 1, 2}) : 0;
  scene.spares = dice.below((scene.hosts + 1) / 2);
  scene.shares_folder = dice.below(5) == 0;
  scene.work = 1s + dice.up_to({3s, 8s});
  scene.latency = dice.of<Duration>({1ms, 2ms, 20ms, 120ms});
  // Beyond five machines, each no longer calls or is called by all the others.
  const bool is_heavy = dice.below(4) == 0;
  if (is_heavy) {
    scene.hosts += dice.below(4);
    scene.work *= 3;
  }
  if (seed >= kFirstMpiSeed) {
    scene.prepare = dice.up_to({200ms, 3s});
    scene.failed_prepares = dice.of<std::size_t>({0, 0, 0, 1});
  }
  bool has_lost_a_disk = false;
  for (std::size_t events = is_heavy ? 5 + dice.below(8) : 1 + dice.below(5);
       scene.events.size() < events;) {
    TimedBlow event = draw_event(dice, scene);
    const bool is_for_ever = event.blow == Blow::reboot && event.machines.size() == 1 &&
                             scene.spares + scene.standbys > 0 && dice.below(3) == 0;
    if (is_for_ever) event.lasts.reset();
    // No run need outlive two disks, or one of two.
    if ((is_for_ever || event.blow == Blow::replace_disk) &&
        (scene.hosts < 3 || (scene.shares_folder && !is_for_ever) ||
         std::exchange(has_lost_a_disk, true)))
      continue;
    scene.events.push_back(event);
  }
  return scene;
}

}  // namespace gridcast::launch::simulation

// The seeded clock, the machines' power and cables, and the story of what happened.
#pragma once

#include <queue>
#include <random>

#include "scene.hpp"

namespace gridcast::launch::simulation {

class World {
 public:
  explicit World(const Scene& scene)
      : scene(scene), lasting_(scene.machines()), random_(scene.seed) {}

  const Scene& scene;
  Time now() const { return now_; }
  std::uint64_t draw() { return random_() | 1; }
  bool one_in(std::uint64_t cases) { return random_() % cases == 0; }
  Duration up_to(Duration most) { return Duration(1 + random_() % most.count()); }

  void after(Duration delay, std::function<void()> action);
  // Returns whether it `is_done` within that time.
  bool run(Duration longest, const std::function<bool()>& is_done);

  // Blows that last may overlap.
  void begin(const TimedBlow& event);
  void end(const TimedBlow& event);
  bool has(std::size_t machine, Blow blow) const {
    return lasting_[machine][static_cast<int>(blow)] > 0;
  }
  bool is_down(std::size_t machine) const { return has(machine, Blow::reboot); }
  bool is_launcher_paused(std::size_t machine) const {
    return has(machine, Blow::pause) || has(machine, Blow::pause_launcher);
  }
  bool is_gone(std::size_t machine) const { return gone_.contains(machine); }  // For ever.
  bool is_any_gone() const { return !gone_.empty(); }
  bool are_connected(std::size_t one, std::size_t other) const;

  void tell(std::string_view line);
  void tell(std::size_t machine, std::string_view line);
  void complain(const std::string& broken_promise);

  Time changed_at;  // When a blow last began or ended.
  std::vector<std::string> story;
  std::vector<std::string> complaints;
  std::map<std::string, std::uint64_t> tally;

 private:
  static constexpr Time kBeginning = Time(std::chrono::hours(1));
  using Due = std::tuple<Time, std::uint64_t, std::size_t>;  // The last is a place in `actions_`.

  Time now_ = kBeginning;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
  std::vector<std::function<void()>> actions_;
  std::vector<std::size_t> free_;
  std::uint64_t scheduled_ = 0;
  std::vector<std::array<int, static_cast<int>(Blow::replace_disk)>> lasting_;  // By machine.
  std::set<const TimedBlow*> cuts_;
  std::set<std::size_t> gone_;
  std::mt19937_64 random_;
};

}  // namespace gridcast::launch::simulation

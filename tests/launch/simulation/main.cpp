// launcher-schedules FIRST COUNT   plays seeded schedules, with a line of JSON for each
// launcher-schedules SEED          prints that schedule as a scene, and its story
// launcher-schedules FILE          likewise for a scene
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "play.hpp"

int main(int count, char** words) try {
  using namespace gridcast::launch::simulation;
  if (count == 3) {
    const std::uint64_t first = std::stoull(words[1]);
    for (std::uint64_t seed = first; seed < first + std::stoull(words[2]); ++seed) {
      const Played played = play(draw_scene(seed));
      fmt::print("{}\n",
                 nlohmann::json{{"complaints", played.complaints}, {"tally", played.tally}}.dump());
      std::fflush(stdout);
    }
    return 0;
  }
  if (count != 2)
    throw std::invalid_argument("usage: launcher-schedules FIRST COUNT | SEED | FILE");
  const std::ifstream file(words[1]);
  std::ostringstream text;
  text << file.rdbuf();
  const Scene scene = file.is_open() ? read_scene(text.str()) : draw_scene(std::stoull(words[1]));
  const Played played = play(scene);
  fmt::print("{}\n{}\n", scene.text(), fmt::join(played.story, "\n"));
  for (const std::string& complaint : played.complaints) fmt::print("FAILED: {}\n", complaint);
  return played.complaints.empty() ? 0 : 1;
} catch (const std::invalid_argument& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}

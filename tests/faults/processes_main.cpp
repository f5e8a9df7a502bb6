#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "config/placement_text.hpp"
#include "config/quantities.hpp"
#include "config/settings.hpp"
#include "config/spares_text.hpp"
#include "placements.hpp"
#include "real_trial.hpp"

int main(int count, char** arguments) {
  using namespace gridcast;
  faults::RealTrial trial{.faults = 20, .judges_links = true};
  std::string grid = "4x4";
  bool mesh = false;
  std::string spares;
  int gap = 500;
  std::string kinds = "outages";
  std::vector<std::pair<std::string, std::string>> settings;

  CLI::App command("Strikes random faults at real processes under load, and checks their history.");
  command.add_option("--grid", grid)->check([](const std::string& text) {
    return Shape::parse(text, true) ? "" : "not like 4x4";
  });
  command.add_flag("--mesh", mesh);
  command.add_option("--ranks-per-node", trial.ranks_per_node);
  command.add_option("--spares", spares);
  command.add_option("--set", settings, "A setting's name and value");
  command.add_option("--most-bytes", trial.most_bytes, "In one call");
  command.add_option("--faults", trial.faults, "Not counting their repairs");
  command.add_option("--gap", gap, "Mean milliseconds between faults");
  command
      .add_option("--kinds", kinds, "`links` are cuts and troubles, and never change the members")
      ->check(CLI::IsMember({"outages", "links", "all"}));
  command.add_flag("--exchanges", trial.exchanges, "Most calls are exchanges and all-to-alls");
  command.add_flag("--batches", trial.batches, "Most calls are in batches");
  command.add_flag("--messages", trial.messages, "Ranks trade messages too");
  command.add_option("--seed", trial.mix.seed);
  command.add_option("--history", trial.history, "A file to keep the history in");
  CLI11_PARSE(command, count, arguments);
  trial.shape = Shape::parse(grid, !mesh).value_or(Shape());
  trial.spares = config::parse_spares(spares, trial.shape);
  trial.settings = {settings.begin(), settings.end()};
  if (!trial.settings.contains("placement")) {
    config::SettingTexts texts = config::grid_texts(Map(trial.shape), trial.ranks_per_node);
    texts.insert(settings.begin(), settings.end());
    const LinkSpeed speed = config::read_settings(texts).speed;
    const Placement drawn = faults::draw_placement(trial.mix.seed, trial.shape, speed);
    trial.settings["placement"] = config::placement_text(drawn, trial.shape);
    trial.settings.emplace("machine-bandwidth", config::rate_text(drawn.bytes_per_second(speed)));
    fmt::print("placement {}\n", trial.settings["placement"]);
  }
  trial.mix.mean_gap = std::chrono::milliseconds(gap);
  if (kinds == "outages") trial.mix.kinds = faults::kOutages;
  if (kinds == "links") {
    trial.mix.kinds = faults::kLinkTroubles;
    trial.mix.kinds.push_back(launch::FaultKind::cut);
  }
  if (trial.settings.contains("emulate") && trial.settings["emulate"] == "false") {
    std::erase(trial.mix.kinds, launch::FaultKind::slow);
  }

  const faults::Verdict verdict = run(trial);
  for (const auto& [what, times] : verdict.tally) fmt::print("{:>8} {}\n", times, what);
  for (const std::string& complaint : verdict.complaints) fmt::print("{}\n", complaint);
  fmt::print("{} complaints\n", verdict.complaints.size());
  return verdict.complaints.empty() ? 0 : 1;
}

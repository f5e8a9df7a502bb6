#include <fmt/format.h>

#include "check/check_report.hpp"
#include "check/check_run.hpp"
#include "check/probe.hpp"
#include "cli/commands.hpp"
#include "cli/job_options.hpp"
#include "cli/output_file.hpp"
#include "config/quantities.hpp"

namespace gridcast::cli {
namespace {

constexpr Duration kShortestLoad = std::chrono::milliseconds(100);

struct CheckOptions {
  std::filesystem::path file;
  std::size_t scale = 1;
  launch::JobSpec job;
  Duration load_time = std::chrono::milliseconds(600);
  std::string json;
};

int run_check(CheckOptions options) {
  if (options.load_time < kShortestLoad) throw std::invalid_argument("--load-time is under 100ms");
  check_writable("--json", options.json);
  config::SettingTexts& texts = options.job.settings;
  if (!options.job.cluster.wiring.empty()) texts.emplace("emulate", "false");
  std::optional<workload::Workload> workload;
  if (!options.file.empty()) {
    workload = workload::read_workload(options.file, {.scale = options.scale, .settings = texts});
    texts.merge(config::grid_texts(workload->map, workload->ranks_per_node));
    texts.emplace("ports", std::to_string(ports_of(workload->forwarding)));
  }
  const config::Settings settings = config::read_settings(texts);
  options.job.map = settings.first_map();
  options.job.map.set_holders({});  // Spares are measured like any other node.

  check::CheckRun survey = check::take_survey(options.job, options.load_time);
  if (survey.signal != 0) return kBySignal + survey.signal;
  if (workload) workload->placement = workload->placement.with_machines_of(survey.placement);
  survey.measurements.ports = ports_of(settings.forwarding);
  const check::CheckReport verdict(std::move(survey.measurements), settings, workload);
  if (survey.reports) fmt::print("{}", verdict.text());
  if (survey.reports && !options.json.empty()) {
    write_file(options.json, [&](std::ostream& out) { out << verdict.json() << '\n'; });
  }
  return verdict.passed() ? 0 : 1;
}

}  // namespace

Action define_check(CLI::App& command) {
  const auto options = std::make_shared<CheckOptions>();
  CLI::Option* file =
      command.add_option("workload", options->file, "Say whether this one can meet its window.");
  command.add_option("--scale", options->scale, "Divide its sizes and its bandwidth.")
      ->check(CLI::PositiveNumber)
      ->needs(file);
  add_time(command, "--load-time", options->load_time, "How long each link is loaded.");
  command.add_option("--json", options->json, "Write every figure here.")->type_name("FILE");
  add_wrapper_option(command, options->job);
  add_grid_options(command, options->job);
  add_job_options(command, options->job);
  return [options] { return run_check(*options); };
}

Action define_check_probe(CLI::App& command) {
  const auto place = std::make_shared<check::Place>();
  const auto load_time = std::make_shared<std::string>();
  command.add_option("machine", place->machine)->required();
  command.add_option("nodes", place->nodes)->required();
  command.add_option("cores", place->cores)->required()->check(CLI::PositiveNumber);
  command.add_option("load-time", *load_time)->required();
  return [place, load_time] {
    check::run_probe(*place, config::parse_time(*load_time));
    return 0;
  };
}

}  // namespace gridcast::cli

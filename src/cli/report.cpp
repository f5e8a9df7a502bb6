#include <fmt/core.h>

#include "cli/commands.hpp"
#include "cli/output_file.hpp"
#include "report/page.hpp"

namespace gridcast::cli {

Action define_report(CLI::App& command) {
  struct Options {
    std::vector<std::filesystem::path> results;
    std::filesystem::path page = "report.html";
  };
  const auto options = std::make_shared<Options>();
  command.add_option("results", options->results, "One from bench --json, or two to compare.")
      ->required()
      ->expected(1, 2);
  command.add_option("-o,--output", options->page, "The page to write.")->capture_default_str();
  return [options] {
    const std::string page = report::make_page(options->results);
    write_file(options->page, [&](std::ostream& out) { out << page; });
    fmt::print("The report is at file://{}\n", absolute(options->page).lexically_normal().string());
    return 0;
  };
}

}  // namespace gridcast::cli

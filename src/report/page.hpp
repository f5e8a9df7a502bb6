// One page of HTML that shows results side by side, and needs nothing else.
#pragma once

#include <filesystem>
#include <span>
#include <string>

namespace gridcast::report {

// Throws std::invalid_argument for a file that `gridcast bench --json` did not write.
std::string make_page(std::span<const std::filesystem::path> results);

// page/report.html with its scripts and styles, and a marker in place of the data.
std::string_view page_template();

}  // namespace gridcast::report

// Sizes, rates and times as people write them. What cannot be read throws std::invalid_argument,
// whose message quotes the text and shows a right one.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "grid/shape.hpp"

namespace gridcast::config {

std::size_t parse_size(std::string_view text);  // "256MB", "64KiB" or "8"
double parse_rate(std::string_view text);       // "1Gbit/s", as bytes a second
Duration parse_time(std::string_view text);     // "20us", "1.5s"
std::size_t parse_count(std::string_view text);
bool parse_switch(std::string_view text);

// Texts that read back as exactly the same value.
std::string rate_text(double bytes_per_second);
std::string time_text(Duration time);

// The parts between any of `separators`, less the empty ones.
std::vector<std::string_view> words(std::string_view text, std::string_view separators);

}  // namespace gridcast::config

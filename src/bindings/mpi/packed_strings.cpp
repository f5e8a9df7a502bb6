// A run is "kept at the front,kept at the back,the new middle,how many:", in hexadecimal. In the
// middle, any byte but a letter or a digit is a percent sign and two digits.
#include "packed_strings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>

namespace gridcast::mpi {
namespace {

std::string escaped(std::string_view text) {
  std::string word;
  for (const char c : text) {
    const bool is_plain =
        (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z');
    word += is_plain ? std::string(1, c) : fmt::format("%{:02x}", static_cast<std::uint8_t>(c));
  }
  return word;
}

std::size_t number_in(std::string_view digits) {
  return std::stoul(std::string(digits), nullptr, 16);
}

std::string unescaped(std::string_view word) {
  std::string text;
  for (std::size_t at = 0; at < word.size(); at += word[at] == '%' ? 3 : 1)
    text += word[at] == '%' ? static_cast<char>(number_in(word.substr(at + 1, 2))) : word[at];
  return text;
}

std::string_view take_until(char end, std::string_view& word) {
  const std::string_view field = word.substr(0, word.find(end));
  word = word.substr(field.size() + 1);  // Throws if the word was cut short.
  return field;
}

}  // namespace

std::string pack_strings(const std::vector<std::string>& strings) {
  std::string word;
  std::string_view last;
  for (auto run = strings.begin(); run != strings.end();) {
    const auto end = std::find_if(run, strings.end(), [&](const auto& one) { return one != *run; });
    std::string_view middle = *run;
    const auto front = std::ranges::mismatch(middle, last).in1 - middle.begin();
    middle.remove_prefix(front);
    last.remove_prefix(front);
    const auto back =
        std::mismatch(middle.rbegin(), middle.rend(), last.rbegin(), last.rend()).first -
        middle.rbegin();
    middle.remove_suffix(back);
    word += fmt::format("{:x},{:x},{},{:x}:", front, back, escaped(middle), end - run);
    last = *run;
    run = end;
  }
  return word;
}

std::vector<std::string> unpack_strings(std::string_view word) {
  std::vector<std::string> strings;
  for (std::string last; !word.empty();) {
    const std::size_t front = number_in(take_until(',', word));
    const std::size_t back = number_in(take_until(',', word));
    last.replace(front, last.size() - front - back, unescaped(take_until(',', word)));
    strings.insert(strings.end(), number_in(take_until(':', word)), last);
  }
  return strings;
}

}  // namespace gridcast::mpi

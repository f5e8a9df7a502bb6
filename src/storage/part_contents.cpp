#include "storage/part_contents.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

namespace gridcast::storage {
namespace {

constexpr std::string_view kModules = "gridcast:modules";
constexpr std::string_view kResult = "gridcast:result:";
constexpr std::size_t kLongestLabel = 60;

// Takes the text up to the next zero byte off the front.
std::string take_text(std::string_view& texts) {
  const std::string_view text = texts.substr(0, texts.find('\0'));
  texts.remove_prefix(std::min(texts.size(), text.size() + 1));
  return std::string(text);
}

template <class T>
T number_at(const OpenStoredFile& part, std::size_t offset) {
  T number{};
  std::memcpy(&number, part.peek(offset, sizeof number).data(), sizeof number);
  return number;
}

// Empty unless it is one number.
std::string number_in(const OpenStoredFile& part, const StoredBuffer& buffer) {
  const auto is = [&](std::string_view type, std::size_t size) {
    return buffer.type.starts_with(type) && buffer.size == size;
  };
  if (is("<i4", 4) || is("<u4", 4) || is("<i8", 8) || is("<u8", 8)) {
    const bool is_signed = buffer.type[1] == 'i';
    if (buffer.size == 4 && is_signed)
      return std::to_string(number_at<std::int32_t>(part, buffer.offset));
    if (buffer.size == 4) return std::to_string(number_at<std::uint32_t>(part, buffer.offset));
    if (is_signed) return std::to_string(number_at<std::int64_t>(part, buffer.offset));
    return std::to_string(number_at<std::uint64_t>(part, buffer.offset));
  }
  if (is("<f4", 4)) return fmt::format("{:g}", number_at<float>(part, buffer.offset));
  if (is("<f8", 8)) return fmt::format("{:g}", number_at<double>(part, buffer.offset));
  return "";
}

std::string printable(std::string text) {
  text.resize(std::min({text.size(), text.find('\0'), kLongestLabel}));
  std::ranges::replace_if(
      text, [](char it) { return it < ' ' || it > '~'; }, '?');
  text.erase(text.find_last_not_of(' ') + 1);
  return text;
}

}  // namespace

std::vector<StoredBuffer> buffers_in(const OpenStoredFile& part) {
  const auto length = number_at<std::uint64_t>(part, 0);
  using Contents = std::vector<std::pair<std::string, std::size_t>>;
  const std::optional<Contents> contents = base::decode<Contents>(part.peek(sizeof length, length));
  if (!contents) throw std::runtime_error("is damaged");
  std::vector<StoredBuffer> buffers;
  std::size_t offset = sizeof length + length;
  for (const auto& [spelling, size] : *contents) {
    if (size > part.body_size() - offset) throw std::runtime_error("is damaged");
    std::string_view texts = spelling;
    StoredBuffer buffer{take_text(texts), take_text(texts), take_text(texts), offset, size,
                        spelling};
    if (buffer.name != kModules && !buffer.name.starts_with(kResult))
      buffers.push_back(std::move(buffer));
    offset += size;
  }
  return buffers;
}

std::string label_of(const OpenStoredFile& part) {
  constexpr int kMostNumbers = 3;
  std::string label;
  int numbers = 0;
  for (const StoredBuffer& buffer : buffers_in(part)) {
    const std::string number = number_in(part, buffer);
    if (buffer.name == "label" && number.empty()) {
      const base::Bytes text = part.peek(buffer.offset, std::min(buffer.size, kLongestLabel));
      return printable({reinterpret_cast<const char*>(text.data()), text.size()});
    }
    if (number.empty() || ++numbers > kMostNumbers) continue;
    label += fmt::format("{}{}={}", label.empty() ? "" : " ", buffer.name, number);
  }
  return printable(label);
}

}  // namespace gridcast::storage

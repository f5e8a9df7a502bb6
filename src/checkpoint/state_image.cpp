#include "checkpoint/state_image.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <ranges>
#include <set>
#include <stdexcept>

#include "checkpoint/part_form.hpp"

namespace gridcast::checkpoint {
namespace {

using Contents = std::vector<std::pair<std::string, std::size_t>>;

// An image begins with the length of its encoded Contents.
constexpr std::size_t kLengthBytes = sizeof(std::size_t);
// Each part has at least this, so that its type and shape can change while the image's size stays.
constexpr std::size_t kRoomForAForm = 48;
// Python puts this part before the program's. Other languages and earlier releases do not, so
// either the image or the state may lack it.
constexpr std::string_view kModules = "gridcast:modules";
constexpr std::string_view kResult = "gridcast:result:";  // Its key follows.
constexpr const char* kNoSense = "the checkpoint makes no sense";

Contents contents_of(const RankState& state, const ResultViews& results = {}) {
  Contents contents;
  for (const RankState::Part& part : state.parts) {
    std::string& name = contents.emplace_back(part.name, part.bytes.size()).first;
    name.resize(std::max(name.size(), bare_name(name).size() + kRoomForAForm));
  }
  for (const auto& result : results)
    contents.emplace_back(fmt::format("{}{:016x}", kResult, result->key), result->bytes().size());
  return contents;
}

std::size_t length_of_contents(std::span<const std::byte> image, ImageMemory& memory) {
  std::size_t length = 0;
  memory.copy(image.first(kLengthBytes), reinterpret_cast<std::byte*>(&length));
  return length;
}

Contents contents_of(std::span<const std::byte> image, ImageMemory& memory) {
  if (image.size() >= kLengthBytes) {
    const std::size_t length = length_of_contents(image, memory);
    base::Bytes encoded(std::min(length, image.size() - kLengthBytes));
    memory.copy(image.subspan(kLengthBytes, encoded.size()), encoded.data());
    std::optional<Contents> saved = base::decode<Contents>(encoded);
    if (saved && length == base::encode(*saved).size()) return std::move(*saved);
  }
  throw std::invalid_argument(kNoSense);
}

// Returns the size of what it has removed.
std::size_t remove_modules(Contents& contents) {
  if (contents.empty() || bare_name(contents.front().first) != kModules) return 0;
  const std::size_t size = contents.front().second;
  contents.erase(contents.begin());
  return size;
}

// Likewise. They may have `most` bytes together.
std::size_t remove_results(Contents& contents, std::size_t most) {
  std::size_t size = 0;
  for (; !contents.empty() && contents.back().first.starts_with(kResult); contents.pop_back()) {
    if (contents.back().second == 0 || contents.back().second > most - size)
      throw std::invalid_argument(kNoSense);
    size += contents.back().second;
  }
  return size;
}

bool has_name_and_size(const Contents::value_type& given, const Contents::value_type& saved) {
  return bare_name(given.first) == bare_name(saved.first) && given.second == saved.second;
}

std::string describe(Contents::const_iterator part, const Contents& contents) {
  if (part == contents.end()) return "nothing more";
  return fmt::format("`{}` of {} bytes", bare_name(part->first), part->second);
}

}  // namespace

std::vector<ResultInImage> results_in(std::span<const std::byte> image, ImageMemory& memory) {
  const Contents all = contents_of(image, memory);
  Contents programs = all;
  remove_results(programs, image.size());
  std::vector<ResultInImage> results;
  for (const auto& [name, size] : std::span(all).subspan(programs.size())) {
    ResultInImage& result = results.emplace_back(ResultInImage{.size = size});
    std::from_chars(name.data() + kResult.size(), name.data() + name.size(), result.key, 16);
  }
  return results;
}

// A restore would write two parts into such bytes, or part what the saved run had joined.
void require_distinct_parts(const RankState& state) {
  std::set<std::string_view> names;
  std::vector<const RankState::Part*> by_place;
  for (const RankState::Part& part : state.parts) {
    if (const std::string_view name = bare_name(part.name); !names.insert(name).second)
      throw std::invalid_argument(fmt::format("the state has two parts named `{}`", name));
    if (!part.bytes.empty()) by_place.push_back(&part);
  }
  const auto start = [](const RankState::Part* it) {
    return reinterpret_cast<std::uintptr_t>(it->bytes.data());
  };
  std::ranges::stable_sort(by_place, {}, start);
  const auto first = std::ranges::adjacent_find(by_place, [&](const auto* one, const auto* next) {
    return start(next) - start(one) < one->bytes.size();
  });
  if (first == by_place.end()) return;
  throw std::invalid_argument(
      fmt::format("`{}` and `{}` of the state lie in the same memory: give each its own array",
                  bare_name(first[0]->name), bare_name(first[1]->name)));
}

StateImage::StateImage(const RankState& state, ImageMemory& memory, ResultViews results)
    : state_(state), memory_(memory), results_(std::move(results)) {
  if (!state.refusal.empty()) throw std::invalid_argument(state.refusal);
  begin_with(base::encode(contents_of(state, results_)));
  require_distinct_parts(state);
}

void StateImage::give_forms_as_in(std::span<const std::byte> last) {
  const Contents saved = contents_of(last, memory_);
  Contents given = contents_of(state_, results_);
  for (std::size_t part = 0; part < std::min(state_.parts.size(), saved.size()); ++part) {
    std::string& name = given[part].first;
    const std::size_t room = saved[part].first.size() - bare_name(saved[part].first).size();
    name = std::string(bare_name(name)) + PartForm(name).spelled_in(room);
  }
  begin_with(base::encode(given));
}

void StateImage::begin_with(base::Bytes contents) {
  contents_ = std::move(contents);
  size_ = kLengthBytes + contents_.size();
  ends_.clear();
  for (const RankState::Part& part : state_.parts) {
    if (part.bytes.size() > PTRDIFF_MAX - size_)
      throw std::invalid_argument(
          fmt::format("`{}` is too large for any memory", bare_name(part.name)));
    ends_.push_back(size_ += part.bytes.size());
  }
  for (const auto& result : results_) ends_.push_back(size_ += result->bytes().size());
}

std::span<const std::byte> StateImage::bytes_of(std::size_t part) const {
  const std::size_t parts = state_.parts.size();
  return part < parts ? state_.parts[part].bytes : results_[part - parts]->bytes();
}

void StateImage::pack(std::span<std::byte> piece, std::size_t offset) const {
  const auto add = [&](std::span<const std::byte> bytes) {
    const std::size_t skipped = std::min(offset, bytes.size());
    offset -= skipped;
    bytes = bytes.subspan(skipped, std::min(bytes.size() - skipped, piece.size()));
    memory_.copy(bytes, piece.data());
    piece = piece.subspan(bytes.size());
  };
  const std::size_t length = contents_.size();
  add(std::as_bytes(std::span(&length, 1)));
  add(contents_);
  const std::size_t from = kLengthBytes + length + offset;
  for (auto end = std::ranges::upper_bound(ends_, from); end != ends_.end() && !piece.empty();
       ++end) {
    const std::span<const std::byte> bytes = bytes_of(end - ends_.begin());
    offset = bytes.size() - std::min(bytes.size(), *end - from);
    add(bytes);
  }
}

void StateImage::require_fit(std::span<const std::byte> image) const {
  Contents saved = contents_of(image, memory_);
  Contents given = contents_of(state_);
  std::size_t bytes_after_list = image.size() - kLengthBytes - length_of_contents(image, memory_);
  bytes_after_list -= remove_results(saved, bytes_after_list);
  const std::size_t saved_modules = remove_modules(saved);
  const std::size_t programs_bytes = bytes_of_parts() - remove_modules(given);
  const auto [mine, its] = std::ranges::mismatch(given, saved, has_name_and_size);
  if (mine != given.end() || its != saved.end()) {
    throw std::invalid_argument(fmt::format("the state has {} where the checkpoint has {}",
                                            describe(mine, given), describe(its, saved)));
  }
  for (std::size_t part = 0; part < given.size(); ++part) {
    const std::string& name = given[part].first;
    if (const auto traits = PartForm(name).difference(PartForm(saved[part].first))) {
      throw std::invalid_argument(
          fmt::format("the state has `{0}` ({1}) where the checkpoint has `{0}` ({2})",
                      bare_name(name), traits->first, traits->second));
    }
  }
  if (saved_modules > bytes_after_list || bytes_after_list - saved_modules != programs_bytes)
    throw std::invalid_argument(kNoSense);
}

std::size_t StateImage::bytes_of_parts() const {
  return state_.parts.empty() ? 0
                              : ends_[state_.parts.size() - 1] - kLengthBytes - contents_.size();
}

void StateImage::unpack(std::span<const std::byte> image) const {
  std::span<const RankState::Part> parts = state_.parts;
  if (!parts.empty() && parts.front().name == kModules &&
      image.size() != kLengthBytes + length_of_contents(image, memory_) + bytes_of_parts()) {
    parts = parts.subspan(1);
  }
  std::size_t next = image.size();
  for (const RankState::Part& part : parts) next -= part.bytes.size();
  for (const RankState::Part& part : parts) {
    memory_.copy(image.subspan(next, part.bytes.size()), part.bytes.data());
    next += part.bytes.size();
  }
}

bool StateImage::is_held_by(std::span<const std::byte> image) const {
  std::size_t end = image.size();
  for (const ResultInImage& result : results_in(image, memory_)) end -= result.size;
  return std::ranges::all_of(state_.parts | std::views::reverse, [&](const RankState::Part& part) {
    if (part.name == kModules && &part == state_.parts.data()) return true;
    end -= part.bytes.size();
    return memory_.is_copy_of(part.bytes, image.data() + end);
  });
}

}  // namespace gridcast::checkpoint

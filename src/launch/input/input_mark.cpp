#include "launch/input/input_mark.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>
#include <sstream>

#include "os/descriptor.hpp"
#include "storage/checkpoint_folder.hpp"
#include "storage/stored_file.hpp"

namespace gridcast::launch {
namespace {

namespace fs = std::filesystem;
using State = InputFacts::State;

constexpr std::string_view kMark = storage::CheckpointFolder::kReadsInput;

std::string name_of(const InputFacts& facts) {
  return fmt::format("{}-{:x}-{:x}-{:x}-{:x}-{:d}-{:x}", kMark, facts.since,
                     static_cast<unsigned>(facts.state), facts.head_size, facts.head, facts.is_all,
                     facts.file);
}

std::optional<InputFacts> facts_in(const std::string& name) {
  if (name == kMark) return InputFacts{.state = State::read};  // The mark's first form.
  std::istringstream text(name);
  InputFacts facts;
  unsigned state = 0;
  char dash = 0;
  text.ignore(kMark.size()) >> std::hex >> dash >> facts.since >> dash >> state >> dash >>
      facts.head_size >> dash >> facts.head >> dash >> facts.is_all >> dash >> facts.file;
  facts.state = static_cast<State>(state);
  return name == name_of(facts) ? std::optional(facts) : std::nullopt;
}

std::map<fs::path, InputFacts> marks_in(const fs::path& folder) {
  std::map<fs::path, InputFacts> marks;
  if (!is_directory(folder)) return marks;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (const auto facts = facts_in(entry.path().filename())) marks[entry.path()] = *facts;
  }
  return marks;
}

}  // namespace

InputFacts InputMark::read(const fs::path& folder) {
  InputFacts most;
  for (const auto& [file, facts] : marks_in(folder)) most.add(facts);
  // A pipe that was never read binds no later launcher. Its mark only takes an `empty` back.
  const bool binds = most.state == State::read || most.state == State::empty;
  return binds ? most : InputFacts{most.since};
}

void InputMark::write(const fs::path& folder, const InputFacts& facts) {
  const std::map<fs::path, InputFacts> marks = marks_in(folder);
  const fs::path mark = folder / name_of(facts);
  if (marks.contains(mark)) return;
  const os::Descriptor made(
      os::checked(::open(mark.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666), mark.c_str()));
  storage::sync_folder(folder);
  for (const auto& [file, earlier] : marks) {
    if (facts.tells_more_than(earlier)) remove(file);
  }
}

// Again and again, since the disk may be full, or be replaced.
void InputMark::tend(const InputFacts& known) {
  const Time now = Time::clock::now();
  if (known == InputFacts() || (known == tended_for_ && now < next_try_) || !thread_.wait({}))
    return;
  tended_for_ = known;
  next_try_ = now + std::chrono::seconds(5);
  thread_.post([known, folder = folder_] { write(folder, known); });
}

}  // namespace gridcast::launch
